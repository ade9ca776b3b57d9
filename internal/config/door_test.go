package config

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/tune"
	"tidewater/protocol"
)

func TestACoreWithDoorsNamesWhatIsMissing(t *testing.T) {
	for text, cause := range map[string]string{
		`client_listen = "off"`: "no client could reach",
		`door_keys = "x"`:       "door_listen is not",
		`door_listen = ":7104"`: "tidewater keygen door.key >>",
		"door_listen = \":7104\"\ndoor_keys = \"operator.key\"": "line 1 does not start with a public key",
		`memory = "4"`: "memory:",
	} {
		_, err := resolve(t, "http", text, Settings{})
		wantError(t, err, cause)
	}
}

// A retired key that stays on disk can help to forge a handover.
func TestTheUnitLetsAnOperatorEraseItsRetiredKey(t *testing.T) {
	settings, err := Load("../../deploy/tidewater.toml", Settings{})
	must(t, err)
	unit, err := ReadText("../../deploy/tidewater.service")
	must(t, err)
	folder := strings.Replace(filepath.Dir(settings.Key), "../../deploy", "/etc/tidewater", 1)
	if !strings.Contains(string(unit), "\nReadWritePaths=-"+folder+"\n") {
		t.Errorf("the unit cannot write in %s", folder)
	}
}

func TestABadLineOrALostFileKeepsNoOldKey(t *testing.T) {
	keys := filepath.Join(t.TempDir(), "keys")
	if read, err := ReadPublicKeys(keys); err == nil || read == nil || len(read) > 0 {
		t.Errorf("no file gives %v, %v", read, err)
	}
	must(t, WriteNew(keys, []byte("STOLEN "+testKey(8).Public().String()+"\n"+testKey(9).Public().String()), 0o644))
	read, err := ReadPublicKeys(keys)
	if wantError(t, err, "line 1"); len(read) != 1 || read[0] != testKey(9).Public() {
		t.Errorf("a bad line leaves %v", read)
	}
	if read, err := ReadPublicKeys(filepath.Dir(keys)); err == nil || read != nil {
		t.Errorf("a failed read gives %v, %v", read, err)
	}
}

func TestACoreLeavesMemoryForItsDoors(t *testing.T) {
	keys := filepath.Join(t.TempDir(), "keys")
	must(t, WriteNew(keys, []byte("# ours\n\n"+testKey(9).Public().String()+" the first\r\n"), 0o644))
	if read, err := ReadPublicKeys(keys); err != nil || len(read) != 1 || read[0] != testKey(9).Public() {
		t.Errorf("%v, %v", read, err)
	}
	for settings, want := range map[Settings]int64{
		{ClientListen: ":1"}: 4 << 30, {ClientListen: ":1", Memory: "300MiB"}: 300 << 20, {ClientListen: ":1", Memory: "1PB"}: 1e15,
		{ClientListen: Off, DoorListen: ":7104", DoorKeys: keys}: 3 << 30,
	} {
		o, err := resolve(t, "https", "", settings)
		must(t, err)
		if o.Memory != min(want, tune.Available()) || (o.ClientListen == "") != (settings.ClientListen == Off) {
			t.Errorf("%+v gave %+v", settings, o)
		}
	}
}

func TestADoorsSettingsAreChecked(t *testing.T) {
	dir := t.TempDir()
	g, err := Assemble(testCards(t, "http"), nil, protocol.Params{})
	must(t, err)
	path := func(name string) string { return filepath.Join(dir, name) }
	must(t, WriteJSON(path("genesis.json"), g))
	must(t, WriteKey(path("operator.key"), testKey(1)))
	must(t, WriteKey(path("door.key"), testKey(9)))
	must(t, WriteNew(path("nobody"), nil, 0o644))
	must(t, WriteNew(path("door.toml"), []byte("operator = \"b\"\ncore = \"core.example:7104\"\nurl = \"http://door.example:7101/\""), 0o644))
	resolve := func(overrides DoorSettings) (*Door, error) {
		settings, err := LoadDoor(path("door.toml"), overrides)
		must(t, err)
		return settings.Resolve(io.Discard)
	}
	d, err := resolve(DoorSettings{})
	must(t, err)
	if d.Operator != 1 || d.URL != "http://door.example:7101" || d.ClientListen != ":7101" || d.ReservedFor != nil || d.Memory > 512<<20 {
		t.Errorf("%+v", d)
	}
	for cause, overrides := range map[string]DoorSettings{
		"must stay with its core": {Key: path("operator.key")},
		`has the name "z"`:        {Operator: "z"},
		"core:":                   {Core: ":7104"},
		"url:":                    {URL: "door.example"},
		"set tls_cert":            {URL: "https://door.example"},
		"names no account":        {ReservedFor: path("nobody")},
		"at least 128MiB":         {Memory: "1MiB"},
		"also that of":            {AdminListen: ":7101"},
	} {
		_, err := resolve(overrides)
		wantError(t, err, cause)
	}
	_, err = LoadDoor("../../deploy/door.toml", DoorSettings{})
	must(t, err)
}
