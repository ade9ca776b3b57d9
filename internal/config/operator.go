package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/url"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"tidewater/protocol"
)

// minRetain keeps a slip of the unit from deleting nearly all history.
const minRetain = 256 << 20

// Operator is an operator's settings, checked, with the files that they name.
type Operator struct {
	Genesis      *protocol.Genesis
	Key          *protocol.PrivateKey
	Number       int
	DataDir      string
	PeerListen   string
	ClientListen string
	AdminListen  string
	TLS          *tls.Config // nil for plain HTTP
	RetainBytes  int64       // zero keeps everything
	Logger       *slog.Logger
}

// Resolve checks settings that came from Load and reads the files that they
// name. Logs go to logs.
func (s Settings) Resolve(logs io.Writer) (*Operator, error) {
	o := &Operator{DataDir: s.DataDir, PeerListen: s.PeerListen, ClientListen: s.ClientListen, AdminListen: s.AdminListen}
	var genesisErr, keyErr, tlsErr, retainErr, logErr error
	o.Genesis, genesisErr = ReadGenesis(s.Genesis)
	if o.Key, keyErr = ReadKey(s.Key); keyErr != nil {
		keyErr = fmt.Errorf("key: %w", keyErr)
	}
	o.TLS, tlsErr = ServerTLS(s.TLSCert, s.TLSKey)
	o.RetainBytes, retainErr = ParseRetain(s.Retain)
	o.Logger, logErr = NewLogger(logs, s.LogLevel, s.LogFormat)
	if err := errors.Join(genesisErr, keyErr, tlsErr, retainErr, logErr); err != nil {
		return nil, err
	}

	var member bool
	if o.Number, member = o.Genesis.Index(o.Key.Public()); !member {
		return nil, fmt.Errorf("key: %s holds the key %s, which is no operator's in %s", s.Key, o.Key.Public(), s.Genesis)
	}
	self := o.Genesis.Operators[o.Number]
	if o.PeerListen == "" {
		o.PeerListen = listenFor(self.PeerAddress)
	}
	secure := strings.HasPrefix(self.ClientURL, "https:")
	if o.ClientListen == "" {
		// With its own client_listen the node may be behind a proxy that ends TLS.
		address, err := urlAddress(self.ClientURL)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", s.Genesis, err)
		}
		if secure && o.TLS == nil {
			return nil, fmt.Errorf("tls_cert: clients are told to use %s, so set tls_cert and tls_key, or client_listen if a proxy ends TLS", self.ClientURL)
		}
		o.ClientListen = listenFor(address)
	}
	if !secure && o.TLS != nil {
		return nil, fmt.Errorf("tls_cert: it is set, but clients are told to use %s, without TLS", self.ClientURL)
	}
	return o, checkListeners([][2]string{{"peer_listen", o.PeerListen}, {"client_listen", o.ClientListen}, {"admin_listen", o.AdminListen}})
}

// listenFor returns where to listen so as to be reached at address: on every
// interface, since the public one may be translated, unless it is loopback.
func listenFor(address string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil || loopback(host) {
		return address
	}
	return ":" + port
}

func loopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// Exposure says what is at risk if a client URL crosses a network without TLS,
// and is empty otherwise.
func Exposure(clientURL string) string {
	if parsed, err := url.Parse(clientURL); err != nil || parsed.Scheme != "http" || loopback(parsed.Hostname()) {
		return ""
	}
	return clientURL + " has no TLS, so anyone on the path can read a transaction before it is ordered"
}

func checkListeners(listeners [][2]string) error {
	for i, listener := range listeners {
		name, address := listener[0], listener[1]
		host, port, err := splitAddress(address)
		if err != nil {
			return fmt.Errorf("%s: %q is not HOST:PORT or :PORT with a port up to 65535", name, address)
		}
		for _, earlier := range listeners[:i] {
			otherHost, otherPort, _ := splitAddress(earlier[1])
			if port != 0 && port == otherPort && (host == otherHost || host == "" || otherHost == "") {
				return fmt.Errorf("%s: port %d is also that of %s", name, port, earlier[0])
			}
		}
	}
	return nil
}

// ServerTLS loads the certificate that clients see. With neither file it
// returns nil.
func ServerTLS(certPath, keyPath string) (*tls.Config, error) {
	if certPath == "" && keyPath == "" {
		return nil, nil
	}
	if certPath == "" || keyPath == "" {
		return nil, errors.New("tls_cert and tls_key: set both or neither")
	}
	chain, err := ReadText(certPath)
	if err != nil {
		return nil, fmt.Errorf("tls_cert: %w", err)
	}
	key, err := readSecret(keyPath)
	if err != nil {
		return nil, fmt.Errorf("tls_key: %w", err)
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, fmt.Errorf("tls_cert and tls_key: %w", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}, nil
}

// ParseRetain reads a size such as "2TB" or "512 GiB", or "all", which is zero.
func ParseRetain(text string) (int64, error) {
	if text == "all" {
		return 0, nil
	}
	size, err := humanize.ParseBytes(text)
	// The library drops commas, and would read "1,5TB" as 15 TB.
	if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") {
		return 0, fmt.Errorf(`retain: %s is neither "all" nor a size such as "2TB" or "1.5TiB"`, strconv.Quote(text))
	}
	if size < minRetain {
		return 0, fmt.Errorf(`retain: %q is below the least size, %s; "all" keeps everything`, text, humanize.IBytes(minRetain))
	}
	return int64(size), nil
}

// NewLogger returns a structured logger.
func NewLogger(to io.Writer, level, format string) (*slog.Logger, error) {
	var least slog.Level
	if least.UnmarshalText([]byte(level)) != nil {
		return nil, fmt.Errorf("log_level: %q is not debug, info, warn or error", level)
	}
	options := &slog.HandlerOptions{Level: least}
	switch format {
	case "json":
		return slog.New(slog.NewJSONHandler(to, options)), nil
	case "text":
		return slog.New(slog.NewTextHandler(to, options)), nil
	}
	return nil, fmt.Errorf("log_format: %q is not json or text", format)
}
