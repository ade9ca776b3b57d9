// Package config reads the files that a person hands to tidewater: the TOML
// settings of one operator, private keys and the genesis.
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
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Settings are an operator's settings as typed. An empty field is not set.
// The tags serve both the TOML file and the command line.
type Settings struct {
	Genesis      string `toml:"genesis,omitempty" env:"TIDEWATER_GENESIS" placeholder:"FILE" help:"The genesis file (default genesis.json)."`
	Key          string `toml:"key,omitempty" env:"TIDEWATER_OPERATOR_KEY" placeholder:"FILE" help:"This operator's private key (default operator.key)."`
	DataDir      string `toml:"data_dir,omitempty" env:"TIDEWATER_DATA_DIR" placeholder:"DIR" help:"Where the log is kept (default data)."`
	PeerListen   string `toml:"peer_listen,omitempty" env:"TIDEWATER_PEER_LISTEN" placeholder:"HOST:PORT" help:"Where other operators connect (default: the port in the genesis)."`
	ClientListen string `toml:"client_listen,omitempty" env:"TIDEWATER_CLIENT_LISTEN" placeholder:"HOST:PORT" help:"Where clients connect (default: the port in the genesis)."`
	AdminListen  string `toml:"admin_listen,omitempty" env:"TIDEWATER_ADMIN_LISTEN" placeholder:"HOST:PORT" help:"Metrics and profiles, without authentication (default 127.0.0.1:7102)."`
	TLSCert      string `toml:"tls_cert,omitempty" env:"TIDEWATER_TLS_CERT" placeholder:"FILE" help:"PEM certificate chain for clients."`
	TLSKey       string `toml:"tls_key,omitempty" env:"TIDEWATER_TLS_KEY" placeholder:"FILE" help:"PEM private key of that certificate."`
	Retain       string `toml:"retain,omitempty" env:"TIDEWATER_RETAIN" placeholder:"SIZE" help:"Delete the oldest history beyond this size, such as 2TB (default all: delete nothing)."`
	LogLevel     string `toml:"log_level,omitempty" env:"TIDEWATER_LOG_LEVEL" placeholder:"LEVEL" help:"debug, info, warn or error (default info)."`
	LogFormat    string `toml:"log_format,omitempty" env:"TIDEWATER_LOG_FORMAT" placeholder:"FORMAT" help:"json or text (default json)."`
}

// Load reads the settings in path, if it is not empty, lays overrides on top
// and fills in the defaults that do not depend on the genesis. Relative paths
// in the file, and default paths, start at the file's folder.
func Load(path string, overrides Settings) (Settings, error) {
	var file Settings
	if path != "" {
		text, err := ReadText(path)
		if err != nil {
			return Settings{}, err
		}
		if file, err = parse(text); err != nil {
			return Settings{}, fmt.Errorf("%s: %w", path, err)
		}
	}
	beside := func(name string) string {
		if name == "" || filepath.IsAbs(name) {
			return name
		}
		return filepath.Join(filepath.Dir(path), name)
	}
	return Settings{
		Genesis:      cmp.Or(overrides.Genesis, beside(file.Genesis), beside("genesis.json")),
		Key:          cmp.Or(overrides.Key, beside(file.Key), beside("operator.key")),
		DataDir:      cmp.Or(overrides.DataDir, beside(file.DataDir), beside("data")),
		PeerListen:   cmp.Or(overrides.PeerListen, file.PeerListen),
		ClientListen: cmp.Or(overrides.ClientListen, file.ClientListen),
		AdminListen:  cmp.Or(overrides.AdminListen, file.AdminListen, "127.0.0.1:7102"),
		TLSCert:      cmp.Or(overrides.TLSCert, beside(file.TLSCert)),
		TLSKey:       cmp.Or(overrides.TLSKey, beside(file.TLSKey)),
		Retain:       cmp.Or(overrides.Retain, file.Retain, "all"),
		LogLevel:     cmp.Or(overrides.LogLevel, file.LogLevel, "info"),
		LogFormat:    cmp.Or(overrides.LogFormat, file.LogFormat, "json"),
	}, nil
}

// TOML returns the settings as the text of a config file.
func (s Settings) TOML() ([]byte, error) { return toml.Marshal(s) }

func parse(text []byte) (Settings, error) {
	var settings Settings
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&settings)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var names []string
		for _, e := range unknown.Errors {
			line, _ := e.Position()
			names = append(names, fmt.Sprintf("line %d: unknown key %q", line, strings.Join(e.Key(), ".")))
		}
		return Settings{}, fmt.Errorf("%s (see tidewater start --help; agreed parameters belong in the genesis)", strings.Join(names, "; "))
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := syntax.Position()
		if key := syntax.Key(); len(key) > 0 {
			return Settings{}, fmt.Errorf("line %d: %s must be given once, as a quoted string: %w", line, strings.Join(key, "."), err)
		}
		return Settings{}, fmt.Errorf("line %d: %w", line, err)
	}
	return settings, err
}
