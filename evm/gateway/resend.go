package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater/internal/wait"
)

// A wallet that has been given a hash only polls for the receipt, and can be told of no failure. So the gateway sends
// such a transaction again whenever its copy is lost, as Ethereum's pools do. It gives up only if a lower nonce stays missing.
const resendEvery, longestGap = time.Second, 10 * time.Minute

// What no pass covers may still get in by a reserved rate. But operators hold back a client whose bundles they refuse, and
// with it every wallet. So once such a copy is lost, the whole gateway sends one each probeEvery, until one is executed.
const probeEvery = 30 * time.Second

// Queue is what a gateway needs of a rollup.Queue. All that is in it holds room, so it has at most roomBytes/copiesKept.
type Queue interface {
	Put(from common.Address, tx *types.Transaction) error
	Delete(from common.Address, nonce uint64) error
	Sync() error
	Each(visit func(from common.Address, tx *types.Transaction)) error
}

// enqueue returns nil once s is executed, or will be sent until it has an outcome, even after a crash.
func (g *Gateway) enqueue(s *submission) error {
	err := g.putWithLower(s)
	if err == nil {
		err = g.queue.Sync()
	}
	switch {
	case s.ended():
		return s.err
	case err != nil:
		return unknownBecause(fmt.Errorf("the gateway cannot keep it: %w", err))
	}
	return nil
}

func unknownBecause(cause error) *failure {
	return unordered(fmt.Errorf("it has no outcome yet, and %w", cause))
}

// putWithLower also puts the sender's lower nonces in the queue, without which s cannot execute.
func (g *Gateway) putWithLower(s *submission) error {
	u := s.user
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.sent[s.tx.Nonce()] != s {
		return core.ErrNonceTooHigh
	}
	var unqueued []*submission
	for nonce, lower := range u.sent {
		if nonce > s.tx.Nonce() || lower.queued {
			continue
		}
		if !g.covered(lower.tx) {
			return fmt.Errorf("nonce %d is too large for the free part, and the gateway has no valid pass that covers it", nonce)
		}
		unqueued = append(unqueued, lower)
	}
	for _, lower := range unqueued {
		if err := g.queue.Put(s.from, lower.tx); err != nil {
			return err
		}
		lower.adopted, lower.queued = true, true
	}
	return nil
}

func (g *Gateway) covered(tx *types.Transaction) bool {
	return g.covers == nil || g.covers(g.carriers.leastBundle(tx))
}

// takeUp opens a submission for a transaction that was in the queue at the start.
func (g *Gateway) takeUp(from common.Address, tx *types.Transaction) {
	g.mu.Lock()
	s := g.add(tx, from, g.callers.reclaim(roomOf(tx)))
	g.mu.Unlock()
	s.user.mu.Lock()
	s.user.sent[tx.Nonce()], s.adopted, s.queued = s, true, true
	s.user.mu.Unlock()
	g.lose(s, &failure{Status: "unknown", Reason: "the gateway has restarted, and a lower nonce is missing"})
}

// adoptAll makes the gateway resend all that a user has on its way.
func (u *user) adoptAll() {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range u.sent {
		s.adopted = true
	}
}

// adoptWithPrevious makes the gateway resend s if it resends the nonce before.
func (s *submission) adoptWithPrevious() {
	s.user.mu.Lock()
	defer s.user.mu.Unlock()
	if previous := s.user.sent[s.tx.Nonce()-1]; previous != nil && previous.adopted {
		s.adopted = true
	}
}

// lose is told that a copy of s came to nothing, although another may succeed.
func (g *Gateway) lose(s *submission, why *failure) {
	u := s.user
	u.mu.Lock()
	defer u.mu.Unlock()
	if s.ended() || !s.adopted || !s.queued && !g.covered(s.tx) {
		g.endLocked(s, why)
		return
	}
	if !g.covered(s.tx) {
		g.probing.Store(true)
	}
	if s.recalled != nil {
		s.recalled()
	}
	if u.lost[s.tx.Nonce()] = why; !u.resending {
		u.resending = true
		go g.keepResending(u, s.from)
	}
}

func (g *Gateway) keepResending(u *user, from common.Address) {
	for again := true; again && wait.Sleep(g.running, resendEvery); {
		u.mu.Lock()
		_ = g.resend(u, from) // what is not sent stays lost
		again = len(u.lost) > 0
		u.resending = again
		u.mu.Unlock()
	}
}

// resend sends a user's lost transactions in the order of their nonces, up to any gap. It sends nothing while
// the gateway is behind, when they may be in a block already. The caller holds the user's lock.
func (g *Gateway) resend(u *user, from common.Address) error {
	if len(u.lost) == 0 {
		return nil
	}
	if err := g.Behind(); err != nil {
		return err
	}
	unused, err := g.nextNonce(from, nil)
	gap := unused
	for u.sent[gap] != nil {
		gap++
	}
	withheld := false // the nonces behind one that is would only be skipped
	for _, nonce := range slices.Sorted(maps.Keys(u.lost)) {
		switch s := u.sent[nonce]; {
		case err != nil || s.recalled != nil:
		case nonce < unused:
			err = g.endUsed(s)
		case nonce < gap:
			s.gapFrom = time.Time{}
			if withheld = withheld || g.probing.Load() && !g.covered(s.tx) && !g.probes.Allow(); !withheld {
				err = g.send(s)
			}
		default:
			s.gapFrom = cmp.Or(s.gapFrom, time.Now())
			if time.Since(s.gapFrom) > longestGap {
				g.endLocked(s, u.lost[nonce])
			}
		}
	}
	return err
}

// endUsed ends a submission whose nonce is in a block. The caller holds the user's lock.
func (g *Gateway) endUsed(s *submission) error {
	switch header, err := g.chain.HeaderOfTransaction(s.tx.Hash()); {
	case err != nil:
		return err
	case header != nil:
		g.endLocked(s, nil)
	default:
		g.endLocked(s, &failure{Status: "skipped", Reason: fmt.Sprintf("%v: another transaction has used it", core.ErrNonceTooLow)})
	}
	return nil
}
