package pool

import (
	"math/bits"
	"sync/atomic"
)

// Verdict says whether a transaction is well formed and correctly signed.
// It is a function of the reference alone, so it never changes once known.
type Verdict uint32

// The verdicts.
const (
	Unknown Verdict = iota
	Valid
	Invalid
)

const (
	verdictMask = 3
	doubtedFlag = 4
)

// Set is a set of numbers below 128, such as operators.
type Set [2]uint64

// Add puts a number in the set.
func (s *Set) Add(i int) { s[i>>6&1] |= 1 << (i & 63) }

// Has reports whether a number is in the set.
func (s Set) Has(i int) bool { return s[i>>6&1]>>(i&63)&1 != 0 }

// Len counts the set.
func (s Set) Len() int { return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) }

// And returns the numbers that are in both sets.
func (s Set) And(t Set) Set { return Set{s[0] & t[0], s[1] & t[1]} }

// Without returns the numbers that are in s and not in t.
func (s Set) Without(t Set) Set { return Set{s[0] &^ t[0], s[1] &^ t[1]} }

// Verdicts is what this node knows of one transaction's validity. The zero
// value knows nothing. Its methods are safe from any goroutine.
type Verdicts struct {
	// Words is nil until a run that has the transaction is tallied, and Since says
	// when that was. Only the goroutine that tallies vouches may use them.
	Words *Words
	Since uint32
	state atomic.Uint32
}

// Verdict returns the settled verdict, or Unknown.
func (v *Verdicts) Verdict() Verdict { return Verdict(v.state.Load() & verdictMask) }

// Settle records a verdict, and reports whether it was the first.
func (v *Verdicts) Settle(verdict Verdict) bool {
	for {
		state := v.state.Load()
		if state&verdictMask != 0 {
			return false
		}
		if v.state.CompareAndSwap(state, state|uint32(verdict)) {
			return true
		}
	}
}

// Doubt marks a transaction that no established client connection answers for,
// such as one fetched from a peer. Doubted transactions are checked in batches
// of their own, because one bad signature triples the cost of its batch.
func (v *Verdicts) Doubt() { v.state.Or(doubtedFlag) }

// Doubted reports whether Doubt was called.
func (v *Verdicts) Doubted() bool { return v.state.Load()&doubtedFlag != 0 }

// Words are the operators that vouched for and against one transaction.
type Words struct{ For, Against Set }

// Of returns those that vouched for a verdict, Valid or Invalid.
func (w *Words) Of(verdict Verdict) *Set {
	if verdict == Invalid {
		return &w.Against
	}
	return &w.For
}

// Tally lets vouches for a run be counted without a visit to each transaction.
// Only the goroutine that tallies vouches may use it.
type Tally struct {
	// Classes has the class of each transaction. It is nil until the first count.
	Classes []uint8
	// Words holds what each transaction's Check.Words points at. It is nil if some
	// were first counted in another run.
	Words []Words
}
