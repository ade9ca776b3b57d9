package config

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"tidewater/protocol"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("want an error that says %q, got: %v", cause, err)
	}
}

func testKey(i int) *protocol.PrivateKey { return protocol.KeyFromSeed([32]byte{byte(i)}) }

func testCards(t testing.TB, scheme string) []Card {
	cards := make([]Card, 5)
	for i := range cards {
		var err error
		name := string(rune('a' + i))
		cards[i], err = NewCard("venue", protocol.Operator{Name: name, PeerAddress: name + ".example:7100", ClientURL: scheme + "://" + name + ".example:7101"}, testKey(i))
		must(t, err)
	}
	return cards
}

// resolve resolves a config file that lies beside a genesis and operator 1's key.
func resolve(t *testing.T, scheme, text string, overrides Settings) (*Operator, error) {
	dir := t.TempDir()
	g, err := Assemble(testCards(t, scheme), nil, protocol.Params{})
	must(t, err)
	must(t, WriteJSON(filepath.Join(dir, "genesis.json"), g))
	must(t, WriteKey(filepath.Join(dir, "operator.key"), testKey(1)))
	must(t, WriteKey(filepath.Join(dir, "stranger.key"), testKey(9)))
	must(t, WriteNew(filepath.Join(dir, "tidewater.toml"), []byte(text), 0o644))
	settings, err := Load(filepath.Join(dir, "tidewater.toml"), overrides)
	if err != nil {
		return nil, err
	}
	return settings.Resolve(io.Discard)
}

func TestOnlyPlainHTTPAcrossANetworkIsExposed(t *testing.T) {
	for address, exposed := range map[string]bool{
		"http://a.example:7101": true, "http://10.0.0.1": true, "https://a.example": false,
		"http://127.0.0.1:7101": false, "http://localhost:7101": false, "http://[::1]:7101": false,
	} {
		if risk := Exposure(address); (risk != "") != exposed {
			t.Errorf("%s: %q", address, risk)
		}
	}
}

func TestDefaultsAreSafe(t *testing.T) {
	o, err := resolve(t, "http", "", Settings{})
	must(t, err)
	if o.Number != 1 || o.PeerListen != ":7100" || o.ClientListen != ":7101" || o.AdminListen != "127.0.0.1:7102" || o.RetainBytes != 0 || !filepath.IsAbs(o.DataDir) {
		t.Errorf("%+v", o)
	}
}

func TestOverridesBeatTheFile(t *testing.T) {
	o, err := resolve(t, "http", "\ufeffretain = '2 TB'\r\ndata_dir = '/a'\r\n", Settings{DataDir: "b"})
	must(t, err)
	if o.DataDir != "b" || o.RetainBytes != 2e12 {
		t.Errorf("%+v", o)
	}
}

func TestImpossibleSettingsAreRefusedByName(t *testing.T) {
	for text, cause := range map[string]string{
		"\ndatadir = 'x'":                `line 2: unknown key "datadir"`,
		"[params]\ntick_ms = 5":          `unknown key "params"`,
		"retain = 5":                     "retain",
		"retain = '5'":                   "retain",
		"retain = '1,5TB'":               "retain",
		"retain = '-1TB'":                "retain",
		"key = 'a'\nkey = 'b'":           "key",
		"retain = 'all'\nRetain = '1TB'": `unknown key "Retain"`,
		"data_dir = '~/data'":            "~ is not expanded",
		"log_level = 'loud'":             "log_level",
		"log_format = 'xml'":             "log_format",
		"peer_listen = '7100'":           "peer_listen",
		"client_listen = ':70000'":       "client_listen",
		"admin_listen = 'host:7100'":     "admin_listen: port 7100 is also that of peer_listen",
		"tls_cert = 'x'":                 "tls_key",
		"key = 'stranger.key'":           "is no operator's",
		"genesis = 'nowhere'":            "no genesis file",
	} {
		_, err := resolve(t, "http", text, Settings{})
		wantError(t, err, cause)
	}
	for _, scheme := range []string{"https", "HTTPS"} {
		_, err := resolve(t, scheme, "", Settings{})
		wantError(t, err, "set tls_cert and tls_key")
	}
}

const foreignGroup = 54321

func TestAGroupThatOtherUsersShareKeepsNoSecret(t *testing.T) {
	etc := fstest.MapFS{
		"passwd": {Data: []byte("root:x:0:0::/:\ntidewater:x:900:900::/:\npostgres:x:901:901::/:\nann:x:1000:100::/:\nbob:x:1001:100::/:\n")},
		"group":  {Data: []byte("root:x:0:\nstaff:x:20:root\nusers:x:100:\nssl-cert:x:110:postgres,tidewater\nops:x:120:bob,tidewater\ntidewater:x:900:\n")},
	}
	for name, c := range map[string]struct {
		group, owner, reader, keptFrom int
		shared                         bool
	}{
		"everyone's first group":         {100, 1000, 1000, people, true},
		"a group with another member":    {120, 0, 900, people, true},
		"a group that a directory fills": {20, 501, 501, people, true},
		"a group shared with a service":  {110, 0, 900, allAccounts, true},
		"the same, for a TLS key":        {110, 0, 900, people, false},
		"the user's own group":           {900, 900, 900, allAccounts, false},
		"the same, on root's file":       {900, 0, 900, allAccounts, false},
		"a secret of Kubernetes":         {2000, 0, 65532, allAccounts, false},
	} {
		if isShared(etc, c.group, c.owner, c.reader, c.keptFrom) != c.shared {
			t.Errorf("%s is misjudged", name)
		}
	}
}

func TestKeyFileIsPrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	must(t, WriteKey(path, testKey(1)))
	wantError(t, WriteKey(path, testKey(2)), "already exists")
	key, err := ReadKey(path)
	must(t, err)
	if key.Public() != testKey(1).Public() {
		t.Error("another key came back")
	}
	for _, mode := range []os.FileMode{0o644, 0o604, 0o620, 0o660, 0o610} {
		must(t, os.Chmod(path, mode))
		_, err = ReadKey(path)
		wantError(t, err, "chmod 600")
	}
	if must(t, os.Chmod(path, 0o440)); os.Geteuid() == 0 { // For another user it depends on the machine's groups.
		_, err = ReadKey(path)
		must(t, err)
		must(t, os.Chown(path, -1, foreignGroup))
		_, err = ReadKey(path)
		wantError(t, err, "chmod 600")
	}
	must(t, os.Chmod(path, 0o600))
	must(t, os.WriteFile(path, []byte("hunter2"), 0o600))
	if _, err = ReadKey(path); err == nil || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("got %v", err)
	}
}

func TestChangedCardIsRefused(t *testing.T) {
	text, err := json.Marshal(testCards(t, "https")[0])
	must(t, err)
	_, err = parseCard(text)
	must(t, err)
	for from, to := range map[string]string{
		"venue": "other", `"a"`: `"z"`, "7100": "7200", "7101": "7201", testKey(0).Public().String(): testKey(1).Public().String(),
	} {
		_, err := parseCard([]byte(strings.Replace(string(text), from, to, 1)))
		wantError(t, err, "signature does not match")
	}
	for operator, cause := range map[protocol.Operator]string{
		{Name: "a b", PeerAddress: "a:1", ClientURL: "http://a"}:       "name",
		{Name: "a", PeerAddress: "0.0.0.0:1", ClientURL: "http://a"}:   "peer address",
		{Name: "a", PeerAddress: "a", ClientURL: "http://a"}:           "peer address",
		{Name: "a", PeerAddress: "a:1", ClientURL: "a:2"}:              "client URL",
		{Name: "a", PeerAddress: "\x1b[2Ka:1", ClientURL: "https://a"}: "peer address",
	} {
		_, err := NewCard("venue", operator, testKey(0))
		wantError(t, err, cause)
	}
}

func TestJSONErrorNamesItsLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "genesis.json")
	must(t, os.WriteFile(path, []byte("{\n  \"version\": 1,\n}\n"), 0o644))
	_, err := ReadGenesis(path)
	wantError(t, err, "line 3")
}

func TestAGenesisCannotSteerTheTerminal(t *testing.T) {
	g, err := Assemble(testCards(t, "https"), nil, protocol.Params{})
	must(t, err)
	text, err := json.Marshal(g)
	must(t, err)
	for old, changed := range map[string]string{
		`"venue"`:          `"venue\ngenesis hash 00\u001b[8m"`,
		`"name":"b"`:       `"name":"b\u202e"`,
		`c.example:7100`:   `c.example:7100\r`,
		`//d.example:7101`: `//d.example:7101\u009b2J`,
	} {
		path := filepath.Join(t.TempDir(), "genesis.json")
		must(t, os.WriteFile(path, []byte(strings.Replace(string(text), old, changed, 1)), 0o644))
		_, err := ReadGenesis(path)
		wantError(t, err, "control character")
	}
}

func TestAssembly(t *testing.T) {
	cards := testCards(t, "https")
	g, err := Assemble(cards, []string{"d", "b"}, protocol.Params{})
	must(t, err)
	slices.Reverse(cards)
	same, err := Assemble(cards, []string{"d", "b"}, protocol.Params{})
	must(t, err)
	if GenesisHash(g) != GenesisHash(same) || fmt.Sprint(g.Leaders) != "[3 1 0 2 4]" {
		t.Errorf("the order of the cards matters, or the leaders are %v", g.Leaders)
	}
	if same.Operators[0].ClientURL = "https://thief.example"; GenesisHash(g) == GenesisHash(same) {
		t.Error("the genesis hash does not cover addresses")
	}

	_, err = Assemble(cards[:4], nil, protocol.Params{})
	wantError(t, err, "4f+1")
	_, err = Assemble(append(cards[:4:4], cards[0]), nil, protocol.Params{})
	wantError(t, err, "same name")
	_, err = Assemble(cards, []string{"z"}, protocol.Params{})
	wantError(t, err, `leader "z"`)
	cards[2].Network = "other"
	_, err = Assemble(cards, nil, protocol.Params{})
	wantError(t, err, `"other"`)
}

func FuzzFiles(f *testing.F) {
	card, _ := json.Marshal(testCards(f, "https")[0])
	f.Add(card)
	f.Add([]byte("retain = '2TB'"))
	f.Add([]byte("-----BEGIN PRIVATE KEY-----\nAAAA\n-----END PRIVATE KEY-----\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		_, _ = protocol.KeyFromPEM(text)
		if size, err := ParseRetain(string(text)); err == nil && size < minRetain && string(text) != "all" {
			t.Errorf("%q is %d bytes", text, size)
		}
		if card, err := parseCard(text); err == nil && card.Operator != testCards(t, "https")[0].Operator {
			t.Errorf("a forged card passed: %+v", card)
		}
		if settings, err := parse[Settings](text, "start"); err == nil {
			written, err := settings.TOML()
			must(t, err)
			if again, err := parse[Settings](written, "start"); err != nil || again != settings {
				t.Errorf("%+v came back as %+v, %v", settings, again, err)
			}
		}
	})
}
