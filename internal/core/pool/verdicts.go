package pool

import "sync/atomic"

// Verdict says whether a transaction is well formed and correctly signed.
// It is a function of the reference alone, so it never changes once known. A bundle is never Invalid.
type Verdict uint32

// The verdicts.
const (
	Unknown Verdict = iota
	Valid
	Invalid
)

// Verdicts is what this node knows of one transaction's validity. The zero
// value knows nothing. Its methods are safe from any goroutine.
type Verdicts struct{ state atomic.Uint32 }

// Verdict returns the settled verdict, or Unknown.
func (v *Verdicts) Verdict() Verdict { return Verdict(v.state.Load()) }

// Settle records a verdict, and reports whether it was the first.
func (v *Verdicts) Settle(verdict Verdict) bool {
	return v.Verdict() == Unknown && v.state.CompareAndSwap(uint32(Unknown), uint32(verdict))
}
