// Package config reads the files that a person hands to tidewater: the TOML
// settings of one operator or door, private keys and the genesis.
//
// Settings are local to one machine. Whatever operators must agree on lives in
// the genesis alone. A flag beats the environment, which beats the file, which
// beats the default. Every error names the setting or file at fault.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// Settings are an operator's settings as typed. An empty field is not set.
// The tags serve both the TOML file and the command line.
type Settings struct {
	Genesis       string `toml:"genesis,omitempty" env:"TIDEWATER_GENESIS" placeholder:"FILE" help:"The genesis file (default genesis.json)."`
	Key           string `toml:"key,omitempty" env:"TIDEWATER_OPERATOR_KEY" placeholder:"FILE" help:"This operator's private key (default operator.key)."`
	NotesDir      string `toml:"notes_dir,omitempty" env:"TIDEWATER_NOTES_DIR" placeholder:"DIR" help:"A lasting, writable folder apart from the data, for the notes that expose an old or unmounted disk (default: the key's folder)."`
	DataDir       string `toml:"data_dir,omitempty" env:"TIDEWATER_DATA_DIR" placeholder:"DIR" help:"Where the log is kept (default data)."`
	PeerListen    string `toml:"peer_listen,omitempty" env:"TIDEWATER_PEER_LISTEN" placeholder:"HOST:PORT" help:"Where other operators connect (default: the port in the genesis)."`
	ClientListen  string `toml:"client_listen,omitempty" env:"TIDEWATER_CLIENT_LISTEN" placeholder:"HOST:PORT" help:"Where clients connect (default: the port in the genesis), or off if they use only separate doors."`
	DoorListen    string `toml:"door_listen,omitempty" env:"TIDEWATER_DOOR_LISTEN" placeholder:"HOST:PORT" help:"Where this operator's separate doors connect (default: it has none)."`
	DoorKeys      string `toml:"door_keys,omitempty" env:"TIDEWATER_DOOR_KEYS" placeholder:"FILE" help:"Those doors' public keys, one on a line (default doors.txt). A change needs no restart."`
	AdminListen   string `toml:"admin_listen,omitempty" env:"TIDEWATER_ADMIN_LISTEN" placeholder:"HOST:PORT" help:"Metrics and profiles, without authentication (default 127.0.0.1:7102)."`
	TLSCert       string `toml:"tls_cert,omitempty" env:"TIDEWATER_TLS_CERT" placeholder:"FILE" help:"PEM certificate chain for clients."`
	TLSKey        string `toml:"tls_key,omitempty" env:"TIDEWATER_TLS_KEY" placeholder:"FILE" help:"PEM private key of that certificate."`
	Retain        string `toml:"retain,omitempty" env:"TIDEWATER_RETAIN" placeholder:"SIZE" help:"Delete the oldest history beyond this size, such as 2TB (default all: delete nothing)."`
	ReservedRates string `toml:"reserved_rates,omitempty" env:"TIDEWATER_RESERVED_RATES" placeholder:"FILE" help:"Accounts, each with the transactions a second that it keeps in an overload."`
	Issuers       string `toml:"issuers,omitempty" env:"TIDEWATER_ISSUERS" placeholder:"FILE" help:"Whose passes calls need, and what may be sent without one (default issuers.toml, if there is one). A change needs no restart."`
	Memory        string `toml:"memory,omitempty" env:"TIDEWATER_MEMORY" placeholder:"SIZE" help:"The most memory to use (default 4GiB, or 3GiB with door_listen, and never over the container's limit)."`
	LogLevel      string `toml:"log_level,omitempty" env:"TIDEWATER_LOG_LEVEL" placeholder:"LEVEL" help:"debug, info, warn or error (default info)."`
	LogFormat     string `toml:"log_format,omitempty" env:"TIDEWATER_LOG_FORMAT" placeholder:"FORMAT" help:"json or text (default json)."`

	TrustedProxies string `toml:"trusted_proxies,omitempty" env:"TIDEWATER_TRUSTED_PROXIES" placeholder:"CIDR,..." help:"Your proxies, which are believed when they name a caller (default: none)."`

	BucketSettings

	usualIssuers string // stands in for Issuers, and need not exist
}

// Load reads the settings in path, if it is not empty, lays overrides on top
// and fills in the defaults that do not depend on the genesis. Relative paths
// in the file, and default paths, start at the file's folder.
func Load(path string, overrides Settings) (Settings, error) {
	file, err := load[Settings](path, "start")
	if err != nil {
		return Settings{}, err
	}
	home := &fileFolder{file: path}
	beside := home.resolve
	doorListen, doorKeys := cmp.Or(overrides.DoorListen, file.DoorListen), cmp.Or(overrides.DoorKeys, beside(file.DoorKeys))
	if doorListen != "" {
		doorKeys = cmp.Or(doorKeys, beside("doors.txt"))
	}
	settings := Settings{
		Genesis:       cmp.Or(overrides.Genesis, beside(file.Genesis), beside("genesis.json")),
		Key:           cmp.Or(overrides.Key, beside(file.Key), beside("operator.key")),
		NotesDir:      cmp.Or(overrides.NotesDir, beside(file.NotesDir)),
		DataDir:       cmp.Or(overrides.DataDir, beside(file.DataDir), UsualDataDir(path)),
		PeerListen:    cmp.Or(overrides.PeerListen, file.PeerListen),
		ClientListen:  cmp.Or(overrides.ClientListen, file.ClientListen),
		DoorListen:    doorListen,
		DoorKeys:      doorKeys,
		Memory:        cmp.Or(overrides.Memory, file.Memory),
		AdminListen:   cmp.Or(overrides.AdminListen, file.AdminListen, "127.0.0.1:7102"),
		TLSCert:       cmp.Or(overrides.TLSCert, beside(file.TLSCert)),
		TLSKey:        cmp.Or(overrides.TLSKey, beside(file.TLSKey)),
		Retain:        cmp.Or(overrides.Retain, file.Retain, "all"),
		ReservedRates: cmp.Or(overrides.ReservedRates, beside(file.ReservedRates)),
		Issuers:       cmp.Or(overrides.Issuers, beside(file.Issuers)),
		usualIssuers:  beside("issuers.toml"),
		LogLevel:      cmp.Or(overrides.LogLevel, file.LogLevel, "info"),
		LogFormat:     cmp.Or(overrides.LogFormat, file.LogFormat, "json"),

		TrustedProxies: cmp.Or(overrides.TrustedProxies, file.TrustedProxies),
		BucketSettings: BucketSettings{
			Bucket:       cmp.Or(overrides.Bucket, file.Bucket),
			BucketKey:    cmp.Or(overrides.BucketKey, beside(file.BucketKey)),
			BucketRegion: cmp.Or(overrides.BucketRegion, file.BucketRegion),
		},
	}
	return settings, home.err
}

// UsualDataDir is the default data_dir for the config file at path, which may be empty.
func UsualDataDir(path string) string { return filepath.Join(filepath.Dir(path), "data") }

// TOML returns the settings as the text of a config file.
func (s Settings) TOML() ([]byte, error) { return toml.Marshal(s) }

// load reads the config file of a command, if path is not empty.
func load[T any](path, command string) (file T, err error) {
	if path == "" {
		return file, nil
	}
	text, err := ReadText(path)
	if err != nil {
		return file, err
	}
	if file, err = parse[T](text, command); err != nil {
		return file, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func parse[T any](text []byte, command string) (T, error) {
	return parseTOML[T](text, fmt.Sprintf("see tidewater %s --help; agreed parameters belong in the genesis", command), func(string) string { return "a quoted string" })
}

// parseTOML gives help with an unknown key. formOf says how a key's value is written.
func parseTOML[T any](text []byte, help string, formOf func(key string) string) (T, error) {
	var settings, none T
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&settings)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var names []string
		for _, e := range unknown.Errors {
			line, _ := e.Position()
			names = append(names, fmt.Sprintf("line %d: unknown key %q", line, strings.Join(e.Key(), ".")))
		}
		return none, fmt.Errorf("%s (%s)", strings.Join(names, "; "), help)
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := syntax.Position()
		// The library shows only the first byte of a pasted quotation mark or space.
		if lines := bytes.Split(text, []byte("\n")); line >= 1 && line <= len(lines) && column >= 1 && column <= len(lines[line-1]) {
			if r, size := utf8.DecodeRune(lines[line-1][column-1:]); size > 1 {
				return none, fmt.Errorf("line %d has %U, which is not ASCII; type its spaces and quotation marks again", line, r)
			}
		}
		if key := syntax.Key(); len(key) > 0 {
			return none, fmt.Errorf("line %d: %s must be given once, as %s: %w", line, strings.Join(key, "."), formOf(key[len(key)-1]), err)
		}
		return none, fmt.Errorf("line %d: %w", line, err)
	}
	if err != nil {
		return none, err
	}
	return settings, checkCase(text)
}

// checkCase is needed since the library ignores case, so that a second "Retain" would override "retain".
func checkCase(text []byte) error {
	var values map[string]any
	if err := toml.Unmarshal(text, &values); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if lower := strings.ToLower(key); key != lower {
			return fmt.Errorf("unknown key %q; write it as %s, and only once", key, lower)
		}
	}
	return nil
}
