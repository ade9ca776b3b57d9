package admit

import (
	"slices"

	"tidewater/protocol"
)

// A cancel names no order that has its position, so a door cannot tell it from the start of a chain. Each call
// that wins a lot therefore lets one such call of its account through, on the same stream, although that loses.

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

// earn counts a bundle that has won.
func (c *cancels) earn(bundle protocol.Bundle) {
	for account, calls := range accountsOf(bundle) {
		if at := c.index(account); at >= 0 {
			calls += (*c)[at].calls
			*c = slices.Delete(*c, at, at+1)
		} else if len(*c) == maxServed {
			*c = slices.Delete(*c, 0, 1)
		}
		*c = append(*c, allowance{account, min(calls, maxCancels)})
	}
}

// cover reports whether every account of a bundle has enough left.
func (c *cancels) cover(bundle protocol.Bundle) bool {
	if len(*c) == 0 {
		return false
	}
	for account, calls := range accountsOf(bundle) {
		if at := c.index(account); at < 0 || (*c)[at].calls < calls {
			return false
		}
	}
	return true
}

// spend counts a bundle that they cover.
func (c *cancels) spend(bundle protocol.Bundle) {
	for account, calls := range accountsOf(bundle) {
		(*c)[c.index(account)].calls -= calls
	}
}
