package config

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/bucket"
	"tidewater/protocol"
)

// minRetain keeps a slip of the unit from deleting nearly all history.
const minRetain = archive.LeastRetainBytes

// Off is the client_listen of an operator that no client can reach but through its doors.
const Off = "off"

// Operator is an operator's settings, checked, with the files that they name.
type Operator struct {
	Genesis       *protocol.Genesis
	Key           *protocol.PrivateKey
	Number        int
	Self          protocol.Operator // its name and addresses
	DataDir       string
	PeerListen    string
	ClientListen  string // empty if the operator's own door is off
	DoorListen    string // empty if it has no other
	DoorKeys      string // a file for ReadPublicKeys
	AdminListen   string
	TLS           *Certificate // nil for plain HTTP
	ReservedRates map[protocol.PublicKey]float32
	Issuers       *IssuersFile
	RetainBytes   int64        // zero keeps everything
	Bucket        bucket.Place // nil if it has none
	Memory        int64
	Logger        *slog.Logger

	TrustedProxies []net.IPNet
}

// Resolve checks settings that came from Load and reads the files that they
// name. Logs go to logs.
func (s Settings) Resolve(logs io.Writer) (*Operator, error) {
	o := &Operator{DataDir: s.DataDir, PeerListen: s.PeerListen, ClientListen: s.ClientListen, AdminListen: s.AdminListen,
		DoorListen: s.DoorListen, DoorKeys: s.DoorKeys}
	var genesisErr, keyErr, tlsErr, retainErr, bucketErr, ratesErr, memoryErr, logErr, proxiesErr error
	o.Genesis, genesisErr = ReadGenesis(s.Genesis)
	if o.Key, keyErr = ReadKey(s.Key); keyErr != nil {
		keyErr = fmt.Errorf("key: %w", keyErr)
	}
	o.TLS, tlsErr = ReadCertificate(s.TLSCert, s.TLSKey)
	o.TrustedProxies, proxiesErr = ParseProxies(s.TrustedProxies)
	o.ReservedRates, ratesErr = readRates(s.ReservedRates)
	o.Issuers = &IssuersFile{path: cmp.Or(s.Issuers, s.usualIssuers), named: s.Issuers != ""}
	_, issuersErr := o.Issuers.read()
	o.RetainBytes, retainErr = ParseRetain(s.Retain)
	o.Logger, logErr = NewLogger(logs, s.LogLevel, s.LogFormat)
	usual := int64(operatorMemory)
	if s.DoorListen != "" {
		usual = coreMemory
	}
	o.Memory, memoryErr = parseMemory(s.Memory, usual, minOperatorMemory)
	o.Bucket, bucketErr = s.Place(o.Memory)
	if err := errors.Join(genesisErr, keyErr, tlsErr, retainErr, bucketErr, ratesErr, issuersErr, memoryErr, logErr, proxiesErr, s.checkDoors()); err != nil {
		return nil, err
	}

	if err := s.seat(o); err != nil {
		return nil, err
	}
	if err := o.Issuers.recall(s.note(o.Owner(), ".issuers")); err != nil {
		return nil, fmt.Errorf("notes_dir: %w", err)
	}
	if o.PeerListen == "" {
		o.PeerListen = listenFor(o.Self.PeerAddress)
	}
	var err error
	if s.ClientListen == Off {
		o.ClientListen, o.TLS = "", nil
	} else if o.ClientListen, err = clientListen(s.ClientListen, o.Self.ClientURL, o.TLS != nil); err != nil {
		return nil, err
	}
	return o, checkListeners([][2]string{
		{"peer_listen", o.PeerListen}, {"client_listen", o.ClientListen}, {"door_listen", o.DoorListen}, {"admin_listen", o.AdminListen},
	})
}

func (s Settings) checkDoors() error {
	switch {
	case s.DoorListen != "":
		if _, err := ReadPublicKeys(s.DoorKeys); err != nil {
			return fmt.Errorf("door_keys: %w; add a door's key with: tidewater keygen door.key >> %s", err, s.DoorKeys)
		}
	case s.DoorKeys != "":
		return errors.New("door_keys: it is set, but door_listen is not")
	case s.ClientListen == Off:
		return errors.New("client_listen: it is off and door_listen is not set, so no client could reach this operator")
	}
	return nil
}

// clientListen returns where to listen for clients that are told to use clientURL,
// unless given says so.
func clientListen(given, clientURL string, hasCertificate bool) (string, error) {
	secure := strings.HasPrefix(strings.ToLower(clientURL), "https:")
	if !secure && hasCertificate {
		return "", fmt.Errorf("tls_cert: it is set, but clients are told to use %s, without TLS", clientURL)
	}
	if given != "" {
		return given, nil // a proxy may end TLS
	}
	address, err := urlAddress(clientURL)
	if err == nil && secure && !hasCertificate {
		err = fmt.Errorf("tls_cert: clients are told to use %s, so set tls_cert and tls_key, or client_listen if a proxy ends TLS", clientURL)
	}
	return listenFor(address), err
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
	listeners = slices.DeleteFunc(listeners, func(listener [2]string) bool { return listener[1] == "" })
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

// ParseRetain reads a size such as "2TB" or "512 GiB", or "all", which is zero.
func ParseRetain(text string) (int64, error) {
	if text == "all" {
		return 0, nil
	}
	size, ok := parseSize(text)
	if !ok {
		return 0, fmt.Errorf(`retain: %s is neither "all" nor a size such as "2TB" or "1.5TiB"`, strconv.Quote(text))
	}
	if size < minRetain {
		return 0, fmt.Errorf(`retain: %q is below the least size, %s; "all" keeps everything`, text, humanize.IBytes(minRetain))
	}
	return size, nil
}

func parseSize(text string) (size int64, ok bool) {
	bytes, err := humanize.ParseBytes(text)
	// The library drops commas, and would read "1,5TB" as 15 TB.
	return int64(bytes), err == nil && bytes <= math.MaxInt64 && !strings.Contains(text, ",")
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
		return slog.New(limitLog(slog.NewJSONHandler(to, options))), nil
	case "text":
		return slog.New(limitLog(slog.NewTextHandler(to, options))), nil
	}
	return nil, fmt.Errorf("log_format: %q is not json or text", format)
}
