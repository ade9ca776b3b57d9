package gateway

import (
	"context"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// A transaction that has its hash waits for as long as no pass covers it. So that it does not
// shut its account out, the wallet may give its nonce to one that can be carried, at any price.

// yields reports whether old may give its nonce to tx. The caller holds the user's lock.
func (g *Gateway) yields(old *submission, tx *types.Transaction) bool {
	return old != nil && old.queued && !old.ended() && !g.covered(old.tx) && g.covered(tx)
}

// wouldReplace reports whether tx needs no room in its account, which the nonces behind the old one may have filled.
func (g *Gateway) wouldReplace(from common.Address, tx *types.Transaction) bool {
	u := g.userAt(from)
	if u == nil {
		return false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return g.yields(u.sent[tx.Nonce()], tx)
}

// recall reports whether s may take the place of old, of which no copy may be on its way.
// The caller holds the user's lock, which it lets go while it waits for a copy's outcome.
func (g *Gateway) recall(old, s *submission) bool {
	u, nonce := s.user, s.tx.Nonce()
	allowed := func() bool { return !s.ended() && g.yields(old, s.tx) }
	if allowed() && u.lost[nonce] == nil && old.recalled == nil {
		waiting, cancel := context.WithTimeout(g.running, longestWait)
		defer cancel()
		old.recalled = cancel
		u.mu.Unlock()
		select {
		case <-waiting.Done():
		case <-old.done:
		}
		u.mu.Lock()
		old.recalled = nil
	}
	return allowed() && u.lost[nonce] != nil
}

// replace gives s the nonce of old, and its place in the queue. So a crash leaves one of the two. The caller holds the user's lock.
func (g *Gateway) replace(old, s *submission) error {
	if err := g.Behind(); err != nil {
		return err
	}
	if err := g.checkBesideSent(s); err != nil {
		return err
	}
	if err := g.queue.Put(s.from, s.tx); err != nil {
		return err
	}
	_ = g.queue.Sync() // before a wallet that sends old again is refused. A failure stays, and the next Sync reports it
	u, nonce := s.user, s.tx.Nonce()
	u.sent[nonce], s.adopted, s.queued, old.queued = s, true, true, false
	g.endLocked(old, &failure{Status: u.lost[nonce].Status, Reason: fmt.Sprint("it was replaced by ", s.tx.Hash()), unqueued: sync.OnceValue(g.queue.Sync)})
	u.lost[nonce] = &failure{Status: "not sent", Reason: "a lower nonce is missing"}
	_ = g.resend(u, s.from) // what is not sent stays lost
	return nil
}
