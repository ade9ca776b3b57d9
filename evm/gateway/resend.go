package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"tidewater/protocol"
)

// A wallet that has been given a hash only polls for the receipt, and can be told of no failure. So
// the gateway sends such a transaction again whenever its copy is lost, as Ethereum's pools do.
const resendEvery, resendFor = time.Second, 10 * time.Minute

// adopt makes the gateway resend s from now on. If s has just ended, it returns the outcome.
func (s *submission) adopt() error {
	s.user.mu.Lock()
	defer s.user.mu.Unlock()
	s.resendUntil = time.Now().Add(resendFor)
	return s.err
}

// adoptAll makes the gateway resend all that a user has on its way. It extends the time of none.
func (u *user) adoptAll() {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range u.sent {
		s.resendUntil = cmp.Or(s.resendUntil, time.Now().Add(resendFor))
	}
}

// adoptWithPrevious makes the gateway resend s for as long as the nonce before it, unless s has a time of its own.
func (s *submission) adoptWithPrevious() {
	s.user.mu.Lock()
	defer s.user.mu.Unlock()
	if previous := s.previous(); previous != nil {
		s.resendUntil = cmp.Or(s.resendUntil, previous.resendUntil)
	}
}

// previous returns the submission of the nonce before, if that has no outcome yet. The caller holds the user's lock.
func (s *submission) previous() *submission { return s.user.sent[s.tx.Nonce()-1] }

// Amid junk, each copy of a user's first transaction has one draw: see rollup.ErrUnchecked.
const moreCopies, maxCopiesBytes = 8, protocol.MaxBundleSize * 7 / 8

// nextCopies returns how many copies of s to send now. Only the lowest nonce needs several, since
// it earns credit for the rest. The caller holds the user's lock.
func (s *submission) nextCopies(parts int) int {
	if why := s.user.lost[s.tx.Nonce()]; why == nil || !why.unchecked || s.previous() != nil {
		return 1
	}
	return max(1, min(moreCopies*s.copies, maxCopiesBytes/int(s.tx.Size()), protocol.MaxBundleCalls/parts))
}

// lose is told that a copy of s came to nothing, although another may succeed.
func (g *Gateway) lose(s *submission, why *failure) {
	u := s.user
	u.mu.Lock()
	defer u.mu.Unlock()
	if s.ended() || time.Now().After(s.resendUntil) {
		g.endLocked(s, why)
		return
	}
	if u.lost[s.tx.Nonce()] = why; !u.resending {
		u.resending = true
		go g.keepResending(u, s.from)
	}
}

func (g *Gateway) keepResending(u *user, from common.Address) {
	for again := true; again; {
		time.Sleep(resendEvery)
		u.mu.Lock()
		_ = g.resend(u, from) // what is not sent stays lost
		again = len(u.lost) > 0
		u.resending = again
		u.mu.Unlock()
	}
}

// resend sends a user's lost transactions in the order of their nonces, up to any
// gap, and ends those whose time is up. The caller holds the user's lock.
func (g *Gateway) resend(u *user, from common.Address) error {
	for nonce, why := range u.lost {
		if s := u.sent[nonce]; time.Now().After(s.resendUntil) {
			g.endLocked(s, why)
		}
	}
	if len(u.lost) == 0 {
		return nil
	}
	gap, err := g.nextNonce(from, u.sent)
	for _, nonce := range slices.Sorted(maps.Keys(u.lost)) {
		if err == nil && nonce < gap {
			err = g.send(u.sent[nonce])
		}
	}
	return err
}
