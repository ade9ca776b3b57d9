package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater/internal/net/handover"
	"tidewater/internal/net/mutual"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	// forHandovers, in place of a class, greets for package handover. No TLS follows.
	forHandovers Class = 255
	askEvery           = 400 * time.Millisecond
	// A rotation of keys ends the connections that the old ones made, one class after another.
	// Each takes spreadPerKey for every new key, so that a quorum stays connected throughout.
	spreadPerKey = 250 * time.Millisecond
	leastSpread  = time.Second
)

var errRetired = errors.New("its key has been retired")

// member returns a seat's holder in the latest committee.
func (m *Mesh) member(seat int) protocol.Operator { return m.config.Genesis.Latest().Operators[seat] }

// SetKey makes new connections use the key that this operator has in a new committee.
func (m *Mesh) SetKey(key *protocol.PrivateKey) error {
	certificate, err := mutual.Certificate(key)
	if err == nil {
		m.certificate.Store(&certificate)
	}
	return err
}

// AskHandovers asks every peer that is not connected for its handovers, until ctx ends.
// An operator that missed a seam may pin no key that is still in use.
func (m *Mesh) AskHandovers(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	m.eachLink(func(l *link) {
		if l.class == Urgent {
			group.Go(func() { wait.Every(ctx, askEvery, func() { l.askHandovers(ctx) }) })
		}
	})
}

// askHandovers leaves it to the link to say why a peer cannot be reached.
func (l *link) askHandovers(ctx context.Context) {
	if l.session.Load() != nil {
		return
	}
	m := l.mesh
	ctx, cancel := mutual.Attempt(ctx, m.config.DeadAfter)
	defer cancel()
	conn, err := m.config.Dial(ctx, l.peer, m.member(l.peer).PeerAddress)
	if err != nil {
		return
	}
	conn = m.config.Wrap(conn, l.peer)
	context.AfterFunc(ctx, func() { conn.Close() })
	if m.greet(conn, forHandovers) == nil {
		_ = handover.Ask(conn, m.config.Genesis)
	}
}

// retire ends a session, in its turn, if the other end proved a key that its seat no longer has.
// Meanwhile a thief could still answer for the seat, but not vote or report.
func (s *session) retire() {
	m, seat := s.link.mesh, s.link.peer
	latest := m.config.Genesis.Latest()
	if latest.Term() == 0 {
		return
	}
	if key, _ := mutual.Key(s.secure.ConnectionState()); key == latest.Operators[seat].Key {
		return
	}
	if s.retireAt.IsZero() {
		s.retireAt = time.Now().Add(grace(latest, seat, s.link.class))
	}
	if !time.Now().Before(s.retireAt) {
		s.fail(errRetired)
	}
}

// grace is zero for a leaver, whose successor waits for the link.
func grace(committee *protocol.Genesis, seat int, class Class) time.Duration {
	if last, _ := committee.At(committee.Term() - 1); last.Operators[seat].Name != committee.Operators[seat].Name {
		return 0
	}
	spread := leastSpread
	for other := range committee.N() {
		if committee.KeyTerm(other) == committee.Term() {
			spread += spreadPerKey
		}
	}
	return leastSpread + time.Duration(class)*spread + rand.N(spread)
}
