package config

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"tidewater/protocol"
)

// DoorSettings are a separate door's settings as typed, in the manner of Settings.
type DoorSettings struct {
	Genesis      string `toml:"genesis,omitempty" env:"TIDEWATER_GENESIS" placeholder:"FILE" help:"The genesis file (default genesis.json)."`
	Key          string `toml:"key,omitempty" env:"TIDEWATER_DOOR_KEY" placeholder:"FILE" help:"A door key that the core accepts, never the operator's key (default door.key)."`
	Operator     string `toml:"operator,omitempty" env:"TIDEWATER_OPERATOR" placeholder:"NAME" help:"The name of this door's operator in the genesis."`
	Core         string `toml:"core,omitempty" env:"TIDEWATER_CORE" placeholder:"HOST:PORT" help:"Where that operator's door_listen is reached."`
	URL          string `toml:"url,omitempty" env:"TIDEWATER_URL" placeholder:"URL" help:"Where clients reach this door."`
	ClientListen string `toml:"client_listen,omitempty" env:"TIDEWATER_CLIENT_LISTEN" placeholder:"HOST:PORT" help:"Where clients connect (default: the port in url)."`
	AdminListen  string `toml:"admin_listen,omitempty" env:"TIDEWATER_ADMIN_LISTEN" placeholder:"HOST:PORT" help:"Metrics and profiles, without authentication (default 127.0.0.1:7105)."`
	TLSCert      string `toml:"tls_cert,omitempty" env:"TIDEWATER_TLS_CERT" placeholder:"FILE" help:"PEM certificate chain for clients."`
	TLSKey       string `toml:"tls_key,omitempty" env:"TIDEWATER_TLS_KEY" placeholder:"FILE" help:"PEM private key of that certificate."`
	ReservedFor  string `toml:"reserved_for,omitempty" env:"TIDEWATER_RESERVED_FOR" placeholder:"FILE" help:"Take transactions only from the accounts in this file, one on a line, and keep the door off the public list."`
	Memory       string `toml:"memory,omitempty" env:"TIDEWATER_MEMORY" placeholder:"SIZE" help:"The most memory to use (default 512MiB, and never over the container's limit)."`
	LogLevel     string `toml:"log_level,omitempty" env:"TIDEWATER_LOG_LEVEL" placeholder:"LEVEL" help:"debug, info, warn or error (default info)."`
	LogFormat    string `toml:"log_format,omitempty" env:"TIDEWATER_LOG_FORMAT" placeholder:"FORMAT" help:"json or text (default json)."`

	TrustedProxies string `toml:"trusted_proxies,omitempty" env:"TIDEWATER_TRUSTED_PROXIES" placeholder:"CIDR,..." help:"Your proxies, which are believed when they name a caller (default: none)."`
}

// LoadDoor is Load for a door.
func LoadDoor(path string, overrides DoorSettings) (DoorSettings, error) {
	file, err := load[DoorSettings](path, "door")
	if err != nil {
		return DoorSettings{}, err
	}
	home := &fileFolder{file: path}
	beside := home.resolve
	settings := DoorSettings{
		Genesis:      cmp.Or(overrides.Genesis, beside(file.Genesis), beside("genesis.json")),
		Key:          cmp.Or(overrides.Key, beside(file.Key), beside("door.key")),
		Operator:     cmp.Or(overrides.Operator, file.Operator),
		Core:         cmp.Or(overrides.Core, file.Core),
		URL:          cmp.Or(overrides.URL, file.URL),
		ClientListen: cmp.Or(overrides.ClientListen, file.ClientListen),
		AdminListen:  cmp.Or(overrides.AdminListen, file.AdminListen, "127.0.0.1:7105"),
		TLSCert:      cmp.Or(overrides.TLSCert, beside(file.TLSCert)),
		TLSKey:       cmp.Or(overrides.TLSKey, beside(file.TLSKey)),
		ReservedFor:  cmp.Or(overrides.ReservedFor, beside(file.ReservedFor)),
		Memory:       cmp.Or(overrides.Memory, file.Memory),
		LogLevel:     cmp.Or(overrides.LogLevel, file.LogLevel, "info"),
		LogFormat:    cmp.Or(overrides.LogFormat, file.LogFormat, "json"),

		TrustedProxies: cmp.Or(overrides.TrustedProxies, file.TrustedProxies),
	}
	return settings, home.err
}

// TOML returns the settings as the text of a config file.
func (s DoorSettings) TOML() ([]byte, error) { return toml.Marshal(s) }

// Door is a door's settings, checked, with the files that they name.
type Door struct {
	Genesis      *protocol.Genesis
	Key          *protocol.PrivateKey
	Operator     int
	URL          string
	ClientListen string
	TLS          *Certificate         // nil for plain HTTP
	ReservedFor  []protocol.PublicKey // nil if it is open to all
	Memory       int64
	Logger       *slog.Logger

	TrustedProxies []net.IPNet
}

// Resolve checks settings that came from LoadDoor and reads the files that they
// name. Logs go to logs.
func (s DoorSettings) Resolve(logs io.Writer) (*Door, error) {
	d := &Door{URL: strings.TrimSuffix(s.URL, "/")}
	var errs [9]error
	d.Genesis, errs[0] = ReadGenesis(s.Genesis)
	if d.Key, errs[1] = ReadKey(s.Key); errs[1] != nil {
		errs[1] = fmt.Errorf("key: %w", errs[1])
	}
	if host, port, err := splitAddress(s.Core); err != nil || host == "" || port == 0 {
		errs[2] = fmt.Errorf("core: %q is not the HOST:PORT of the operator's door_listen", s.Core)
	}
	if _, err := urlAddress(s.URL); err != nil {
		errs[3] = fmt.Errorf("url: %w", err)
	}
	d.TLS, errs[4] = ReadCertificate(s.TLSCert, s.TLSKey)
	d.ReservedFor, errs[5] = readReserved(s.ReservedFor)
	d.Memory, errs[6] = parseMemory(s.Memory, doorMemory, minDoorMemory)
	d.Logger, errs[7] = NewLogger(logs, s.LogLevel, s.LogFormat)
	d.TrustedProxies, errs[8] = ParseProxies(s.TrustedProxies)
	err := errors.Join(errs[:]...)
	if err != nil {
		return nil, err
	}
	if _, votes := d.Genesis.Seat(d.Key.Public()); votes {
		return nil, fmt.Errorf("key: %s is an operator's key, which must stay with its core; make a door key with tidewater keygen", s.Key)
	}
	if d.Operator = slices.IndexFunc(d.Genesis.Latest().Operators, func(o protocol.Operator) bool { return o.Name == s.Operator }); d.Operator < 0 {
		return nil, fmt.Errorf("operator: no operator in %s has the name %q", s.Genesis, s.Operator)
	}
	if d.ClientListen, err = clientListen(s.ClientListen, d.URL, d.TLS != nil); err != nil {
		return nil, err
	}
	return d, checkListeners([][2]string{{"client_listen", d.ClientListen}, {"admin_listen", s.AdminListen}})
}

func readReserved(path string) ([]protocol.PublicKey, error) {
	if path == "" {
		return nil, nil
	}
	accounts, err := ReadPublicKeys(path)
	if err != nil {
		return nil, fmt.Errorf("reserved_for: %w", err)
	}
	if len(accounts) == 0 {
		return nil, fmt.Errorf("reserved_for: %s names no account", path)
	}
	return accounts, nil
}
