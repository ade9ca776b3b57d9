package order

import (
	"slices"

	"tidewater/protocol"
)

// longestPatience ends the wait for edges of any strength. It leaves promise 4 two seconds for agreement.
// Like the deadline, it must be under protocol.LongestLag, or a block would never end.
const longestPatience = 3 * protocol.Second

// LongestWait is how far the watermark can pass a key that is still pending.
func LongestWait(deadline Stamp) Stamp { return max(deadline, longestPatience) }

// outlasts reports whether every edge of the path is too strong to break, for a root that has waited so long.
//
// A slow relay gives a thief strong edges for free, so an edge lasts n-1 times its strength. Relays that
// slow would let a ring of single dissents be as strong, which no rule withstands. See journal/patient-edges.md.
func (o *Order) outlasts(waited Stamp) bool {
	if o.hasty || waited >= longestPatience {
		return false
	}
	breakable := Strength{Lead: waited, Dissenters: 1, Weight: o.n - 1}
	return !slices.ContainsFunc(o.path, func(s step) bool { return s.strength.compare(breakable) <= 0 })
}

// SetHasty says whether, in the next blocks, the deadline breaks an edge of any strength, as it did up to edition 7.
func (o *Order) SetHasty(hasty bool) { o.hasty = hasty }
