package admit

import (
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/protocol"
)

// A cancel names no order that has its position, so it looks like the start of a chain. It may lack the urgent mark, or be
// beyond what its Purse hurries. Each call that wins a lot therefore lets one such call of its account through, although that loses.

const (
	// A stream keeps count for the maxServed accounts that won last, in 2,304 bytes.
	maxServed = 64
	// An account can save up for one full bundle.
	maxCancels = protocol.MaxBundleCalls
)

// cancels is what a stream's accounts may still send without winning. The latest winner is last.
type cancels []allowance

type allowance struct {
	account protocol.PublicKey
	calls   float32
}

func (c *cancels) index(account protocol.PublicKey) int {
	return slices.IndexFunc(*c, func(a allowance) bool { return a.account == account })
}

func (c *cancels) earn(account protocol.PublicKey, calls float32) {
	if at := c.index(account); at >= 0 {
		calls += (*c)[at].calls
		*c = slices.Delete(*c, at, at+1)
	} else if len(*c) == maxServed {
		*c = slices.Delete(*c, 0, 1)
	}
	*c = append(*c, allowance{account, min(calls, maxCancels)})
}

func (c *cancels) left(account protocol.PublicKey) float32 {
	if at := c.index(account); at >= 0 {
		return (*c)[at].calls
	}
	return 0
}

func (c *cancels) spend(account protocol.PublicKey, calls float32) {
	if at := c.index(account); at >= 0 {
		(*c)[at].calls = max((*c)[at].calls-calls, 0)
	}
}

// servedBuckets of cancels take up to 2.3 MiB, and only in an overload.
const servedBuckets = 1 << 10

// served is a second count, for all of a door's streams. It serves an account that has reconnected, or that shares
// its stream with many others. Anyone can spend it by a forgery, so it cannot replace a stream's own.
type served struct {
	secret  uint64
	used    atomic.Bool
	mu      sync.Mutex
	buckets [servedBuckets]cancels
}

func (s *served) of(account protocol.PublicKey) *cancels {
	return &s.buckets[mix(s.secret, 0, (*protocol.ID)(&account))%servedBuckets]
}

// earn counts a bundle that has won, here and for its own stream.
func (s *served) earn(own *cancels, bundle protocol.Bundle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used.Store(true)
	for account, calls := range accountsOf(bundle) {
		own.earn(account, calls)
		s.of(account).earn(account, calls)
	}
}

// cover reports whether every account of a bundle has enough left in either count.
func (s *served) cover(own *cancels, bundle protocol.Bundle) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for account, calls := range accountsOf(bundle) {
		if own.left(account) < calls && s.of(account).left(account) < calls {
			return false
		}
	}
	return true
}

// spend takes a bundle that they cover from both.
func (s *served) spend(own *cancels, bundle protocol.Bundle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for account, calls := range accountsOf(bundle) {
		own.spend(account, calls)
		s.of(account).spend(account, calls)
	}
}

// forget is for the end of an overload.
func (s *served) forget() {
	if s.used.Load() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.used.Store(false)
		clear(s.buckets[:])
	}
}
