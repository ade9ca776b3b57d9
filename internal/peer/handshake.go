package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"slices"
	"time"

	"tidewater/internal/tune"
	"tidewater/protocol"
)

// Version is the version of the peer protocol. Both ends must speak the same.
const Version = 1

const (
	greetingMagic = "TWPR"
	greetingSize  = len(greetingMagic) + 1 + len(protocol.Hash{}) + 2
)

// A greeting is the first thing that each end sends, in the clear, so that a
// mismatch gets a clear error and costs no cryptography. TLS then vouches for
// it: the operator by its key, and the rest as the negotiated protocol name.
type greeting struct {
	network  protocol.Hash
	operator int
	class    Class
}

func (g greeting) encode() []byte {
	b := append([]byte(greetingMagic), Version)
	return append(append(b, g.network[:]...), byte(g.operator), byte(g.class))
}

// readGreeting reads a greeting and checks it against the genesis file.
func readGreeting(r io.Reader, genesis *protocol.Genesis) (greeting, error) {
	var b [greetingSize]byte
	if _, err := io.ReadFull(r, b[:]); err != nil {
		return greeting{}, fmt.Errorf("read greeting: %w", err)
	}
	g := greeting{network: protocol.Hash(b[5:37]), operator: int(b[37]), class: Class(b[38])}
	switch {
	case string(b[:4]) != greetingMagic:
		return greeting{}, errors.New("the other end is not a Tidewater operator")
	case b[4] != Version:
		return greeting{}, fmt.Errorf("the other end speaks peer protocol version %d, this one %d", b[4], Version)
	case g.network != genesis.Network():
		return greeting{}, fmt.Errorf("the other end has another genesis file: its network is %x, this one %x", b[5:37], [32]byte(genesis.Network()))
	case g.operator >= genesis.N():
		return greeting{}, fmt.Errorf("no operator has number %d", g.operator)
	case g.class >= Classes:
		return greeting{}, fmt.Errorf("unknown traffic class %d", b[38])
	}
	return g, nil
}

func (m *Mesh) greet(conn net.Conn, class Class) error {
	_, err := conn.Write(greeting{m.config.Genesis.Network(), m.self, class}.encode())
	return err
}

func (l *link) dial(ctx context.Context) (*session, error) {
	m := l.mesh
	ctx, cancel := context.WithTimeout(ctx, m.config.DeadAfter)
	defer cancel()
	conn, err := m.config.Dial(ctx, l.peer, m.config.Genesis.Operators[l.peer].PeerAddress)
	if err != nil {
		return nil, err
	}
	m.tune(conn)
	w := newWire(m.config.Wrap(conn, l.peer), l)
	// The answering greeting is read only once the TLS hello is on its way,
	// which saves a round trip.
	w.beforeRead = func() error {
		g, err := readGreeting(w.input, m.config.Genesis)
		if err == nil && g.operator != l.peer {
			err = fmt.Errorf("operator %d answers at this address", g.operator)
		}
		return err
	}
	return l.handshake(ctx, w, tls.Client)
}

// answer authenticates an accepted connection, or closes it.
func (m *Mesh) answer(ctx context.Context, conn net.Conn) (*session, error) {
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	defer stop()
	g, err := readGreeting(conn, m.config.Genesis)
	if err == nil && g.operator == m.self {
		err = fmt.Errorf("the caller claims to be this operator, %d", m.self)
	}
	if err != nil {
		// Tell the caller who is here, and let it hang up first: closing with
		// its hello unread would reset the connection and lose the answer.
		_ = m.greet(conn, Urgent)
		_, _ = io.CopyN(io.Discard, conn, recordSize)
		conn.Close()
		return nil, err
	}
	m.tune(conn)
	l := m.links[g.operator][g.class]
	return l.handshake(ctx, newWire(m.config.Wrap(conn, l.peer), l), tls.Server)
}

// handshake greets the peer and runs TLS in the given role, or closes w.
func (l *link) handshake(ctx context.Context, w *wire, role func(net.Conn, *tls.Config) *tls.Conn) (*session, error) {
	stop := context.AfterFunc(ctx, func() { w.Close() })
	secure := role(w, l.tlsConfig())
	err := l.mesh.greet(w, l.class)
	if err == nil {
		err = secure.Handshake()
	}
	if !stop() {
		return nil, fmt.Errorf("handshake with operator %d: %w", l.peer, context.Cause(ctx))
	}
	if err != nil {
		w.Close()
		return nil, fmt.Errorf("handshake with operator %d: %w", l.peer, err)
	}
	return newSession(l, w, secure), nil
}

func (l *link) tlsConfig() *tls.Config {
	genesis := l.mesh.config.Genesis
	pinned := genesis.Operators[l.peer].Key
	name := fmt.Sprintf("tidewater/%d/%x/%s", Version, [32]byte(genesis.Network()), l.class)
	names := []string{name}
	if l.class == Bulk {
		names = []string{name + copiesSuffix, name}
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{l.mesh.certificate},
		ClientAuth:                  tls.RequireAnyClientCert,
		NextProtos:                  names,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// There is no authority and no host name to check. TLS still proves that
		// the peer holds its certificate's key, and that key is compared below.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !slices.Contains(names, state.NegotiatedProtocol) {
				return fmt.Errorf("protocol %q was not negotiated", name)
			}
			if len(state.PeerCertificates) == 0 || !ed25519.PublicKey(pinned[:]).Equal(state.PeerCertificates[0].PublicKey) {
				return errors.New("its key is not the one in the genesis file")
			}
			return nil
		},
	}
}

// selfSigned wraps a key in the certificate that TLS needs to carry it. Its
// dates are never checked, so a wrong clock cannot cut an operator off.
func selfSigned(key *protocol.PrivateKey) (tls.Certificate, error) {
	private := key.Std()
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}, err
}

func (m *Mesh) tune(conn net.Conn) {
	if err := tune.Socket(conn, m.config.Congestion); err != nil {
		m.congestionWarning.Do(func() {
			m.config.Logger.Warn("TCP congestion controller refused; using the system's (see net.ipv4.tcp_allowed_congestion_control)",
				"controller", m.config.Congestion, "cause", err)
		})
	}
}
