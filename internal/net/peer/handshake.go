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

// Versions are those of the peer protocol that this release speaks. They must include the newest
// of the release before, so that operators can upgrade one at a time. See Stats.Version.
var Versions = mutual.Versions{Oldest: 5, Newest: 6}

const (
	greetingMagic = "TWPR"
	greetingHead  = len(greetingMagic) + 1
	greetingSize  = greetingHead + len(protocol.Hash{}) + 3
)

// A greeting is the first thing that each end sends, in the clear, so that a
// mismatch gets a clear error and costs no cryptography. TLS then vouches for
// it: the operator by its key, and the rest as the negotiated protocol name.
// No later version may change its layout.
type greeting struct {
	versions mutual.Versions
	network  protocol.Hash
	operator int
	class    Class
}

func (g greeting) encode() []byte {
	b := append([]byte(greetingMagic), g.versions.Newest)
	return append(append(b, g.network[:]...), byte(g.operator), byte(g.class), g.versions.Oldest)
}

// readGreeting reads a greeting and checks it against the genesis file and this end's versions.
func readGreeting(r io.Reader, genesis *protocol.Genesis, own mutual.Versions) (greeting, error) {
	var b [greetingSize]byte
	// The head is judged first, since greetings before version 5 are shorter.
	switch _, err := io.ReadFull(r, b[:greetingHead]); {
	case err != nil:
		return greeting{}, fmt.Errorf("read greeting: %w", err)
	case string(b[:4]) != greetingMagic:
		return greeting{}, errors.New("the other end is not a Tidewater operator")
	case b[4] < own.Oldest:
		return greeting{}, fmt.Errorf("the other end needs an upgrade: it speaks the peer protocol up to version %d, and this one %v", b[4], own)
	}
	if _, err := io.ReadFull(r, b[greetingHead:]); err != nil {
		return greeting{}, fmt.Errorf("read greeting: %w", err)
	}
	g := greeting{versions: mutual.Versions{Oldest: b[39], Newest: b[4]}, network: protocol.Hash(b[5:37]), operator: int(b[37]), class: Class(b[38])}
	switch {
	case g.versions.Oldest > own.Newest:
		return greeting{}, fmt.Errorf("this end needs an upgrade: it speaks the peer protocol up to version %d, and the other %v", own.Newest, g.versions)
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
	_, err := conn.Write(greeting{m.config.Versions, m.config.Genesis.Network(), m.self, class}.encode())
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
		g, err := readGreeting(w.input, m.config.Genesis, m.config.Versions)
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
	g, err := readGreeting(conn, m.config.Genesis, m.config.Versions)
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
	names := l.mesh.config.Versions.Protocols("tidewater", fmt.Sprintf("%x/%s", [32]byte(genesis.Network()), l.class))
	return mutual.Config(*certificate, names, func(key protocol.PublicKey) error {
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
