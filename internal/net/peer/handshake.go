package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"

	"tidewater/internal/net/handover"
	"tidewater/internal/net/mutual"
	"tidewater/protocol"
	"tidewater/protocol/tcp"
)

// Version is the version of the peer protocol. Both ends must speak the same.
const Version = 5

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
	case g.class >= Classes && g.class != forHandovers:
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
	ctx, cancel := mutual.Attempt(ctx, m.config.DeadAfter)
	defer cancel()
	conn, err := m.config.Dial(ctx, l.peer, m.member(l.peer).PeerAddress)
	if err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	w := newWire(m.prepare(conn, l.peer), l)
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

// strangers is how many handshakes may be in progress besides those of the operators.
const strangers = 64

func (m *Mesh) handshakeLimit() int { return strangers + Classes*m.config.Genesis.N() }

func (m *Mesh) accept(ctx context.Context) {
	mutual.Accept(ctx, m.config.Listener, m.handshakeLimit(), m.config.DeadAfter, func(attempt context.Context, conn net.Conn) func() {
		s, err := m.answer(attempt, conn)
		if s != nil {
			s.link.adopt(attempt, s)
		} else if err != nil && ctx.Err() == nil {
			m.strangerWarning.Do(func() {
				m.config.Logger.Warn("peer connection refused", "address", conn.RemoteAddr().String(), "cause", err)
			})
		}
		return nil
	}, func(err error) {
		m.strangerWarning.Do(func() { m.config.Logger.Warn("cannot accept peers", "cause", err) })
	})
}

// answer authenticates an accepted connection, or closes it. One that only asks for handovers gives no session.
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
	if g.class == forHandovers {
		wrapped := m.config.Wrap(conn, g.operator)
		defer wrapped.Close()
		defer context.AfterFunc(ctx, func() { wrapped.Close() })()
		handover.Answer(wrapped, m.config.Genesis)
		return nil, nil
	}
	l := m.links[g.operator][g.class]
	return l.handshake(ctx, newWire(m.prepare(conn, l.peer), l), tls.Server)
}

// handshake greets the peer and runs TLS in the given role, or closes w.
func (l *link) handshake(ctx context.Context, w *wire, role func(net.Conn, *tls.Config) *tls.Conn) (*session, error) {
	stop := context.AfterFunc(ctx, func() { w.Close() })
	certificate := l.mesh.certificate.Load()
	secure := role(w, l.tlsConfig(certificate))
	err := l.mesh.greet(w, l.class)
	if err == nil {
		err = secure.Handshake()
	}
	if !stop() {
		return nil, fmt.Errorf("handshake with operator %d: %w", l.peer, context.Cause(ctx))
	}
	var s *session
	if err == nil {
		s, err = newSession(l, w, secure, certificate)
	}
	if err != nil {
		w.Close()
		return nil, fmt.Errorf("handshake with operator %d: %w", l.peer, err)
	}
	return s, nil
}

func (l *link) tlsConfig(certificate *tls.Certificate) *tls.Config {
	genesis := l.mesh.config.Genesis
	pinned := l.mesh.member(l.peer).Key
	name := fmt.Sprintf("tidewater/%d/%x/%s", Version, [32]byte(genesis.Network()), l.class)
	return mutual.Config(*certificate, []string{name}, func(key protocol.PublicKey) error {
		if key != pinned {
			return errors.New("its key is not the one in the genesis file")
		}
		return nil
	})
}

func (m *Mesh) prepare(conn net.Conn, peer int) net.Conn {
	if err := tcp.Tune(conn, m.config.Congestion); err != nil {
		m.congestionWarning.Do(func() {
			m.config.Logger.Warn("TCP congestion controller refused; using the system's (see net.ipv4.tcp_allowed_congestion_control)",
				"controller", m.config.Congestion, "cause", err)
		})
	}
	return m.config.Wrap(tcp.Steered(conn), peer)
}
