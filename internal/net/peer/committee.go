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
	// forHandovers, in place of a greeting's class, opens an exchange of package
	// handover. No TLS follows.
	forHandovers Class = 255
	// A peer that is not connected is asked within askEvery, and then ever less often.
	askEvery, maxAskGap = 400 * time.Millisecond, 2 * time.Second
	// After a rotation of keys, the mesh replaces the old keys' connections, one
	// class at a time. It spreads each class over spreadPerKey for every new key,
	// so that a quorum stays connected throughout.
	spreadPerKey = 250 * time.Millisecond
	leastSpread  = time.Second
	// renewalTime is how long the last replacements get for their handshakes.
	renewalTime = 2 * time.Second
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

// AskHandovers swaps handovers with every peer that is not connected, until ctx
// ends. An operator that missed a seam may know none of the current keys, and
// so be unable to connect.
func (m *Mesh) AskHandovers(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	m.eachLink(func(l *link) {
		if l.class == Urgent {
			group.Go(func() {
				for backoff := (wait.Backoff{Least: askEvery, Most: maxAskGap}); backoff.Sleep(ctx); {
					if l.session.Load() != nil {
						backoff.Reset()
					} else {
						l.askHandovers(ctx)
					}
				}
			})
		}
	})
}

// askHandovers ignores errors, because the link already logs why a peer is
// unreachable.
func (l *link) askHandovers(ctx context.Context) {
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

// retire replaces a session, at the time that grace gives, if either end has a
// new key. If the peer's key is retired and no replacement comes in time,
// retire ends the session. Until then a thief of the old key could answer for
// the seat, but could not vote or report.
func (s *session) retire() {
	m, seat := s.link.mesh, s.link.peer
	latest := m.config.Genesis.Latest()
	if latest.Term() == 0 {
		return
	}
	key, _ := mutual.Key(s.secure.ConnectionState())
	retired := key != latest.Operators[seat].Key
	if !retired && s.certificate == m.certificate.Load() {
		return
	}
	now := time.Now()
	if s.retireAt.IsZero() {
		renew, limit := grace(latest, seat, s.link.class)
		s.renewAt, s.retireAt = now.Add(renew), now.Add(limit)
	}
	if retired && !now.Before(s.retireAt) {
		s.fail(errRetired)
	} else if s.link.leads() && !now.Before(s.renewAt) {
		s.startRenewal()
	}
}

// renew makes the next connection while this one still works. Ending this one
// first would take the link down for a handshake, and a few such links at once
// can depose a leader.
func (s *session) renew() (began bool) {
	if <-s.renewal.Done(); s.ended.Err() != nil {
		return false
	}
	s.successor = s.link.redial(s.ended)
	s.fail(errRetired)
	return true
}

// grace returns when to replace a connection and when to end it. Both are zero
// if the operator was replaced, because its successor is waiting for the link.
func grace(committee *protocol.Genesis, seat int, class Class) (renew, limit time.Duration) {
	if last, _ := committee.At(committee.Term() - 1); last.Operators[seat].Name != committee.Operators[seat].Name {
		return 0, 0
	}
	spread := leastSpread
	for other := range committee.N() {
		if committee.KeyTerm(other) == committee.Term() {
			spread += spreadPerKey
		}
	}
	first := leastSpread + time.Duration(class)*spread
	return first + rand.N(spread), first + spread + renewalTime
}
