package advice

import (
	"time"

	"tidewater/protocol"
)

// These are how far ahead of its allowance a client may be as it sends. So copies go before new calls, and a light account's before a busy one's. Urgent
// bundles always go, and what they take is made up for within MaxDebt.
const (
	CallBurst   = 250 * time.Millisecond
	LightBurst  = 3 * CallBurst / 2
	ResendBurst = 2 * CallBurst
	MaxDebt     = 2 * time.Second
)

// Bucket holds a client to its allowance, in weight a second. The zero value has no limit.
// Times are on one monotonic clock. A Bucket is for one goroutine at a time.
type Bucket struct {
	rate    float64
	debt    float64 // the weight that the rate has yet to pay for
	settled time.Duration
	// offered has, by the first byte of a key, when a light part of the rate will have covered what its account has offered.
	offered *[256]time.Duration
}

// Rate returns the allowance, or zero if there is no limit.
func (b *Bucket) Rate() float64 { return b.rate }

// SetRate gives the allowance from now on. Zero lifts the limit.
func (b *Bucket) SetRate(now time.Duration, rate float64) {
	b.settle(now)
	if b.rate > 0 { // a fall makes a long debt at most twice as long, as at a door
		b.debt = min(b.debt, rate*max(MaxDebt.Seconds(), 2*b.debt/b.rate))
	}
	b.rate = rate
}

// Take charges for calls, unless the client is over burst ahead. So calls of any weight can go together.
func (b *Bucket) Take(now time.Duration, weight float64, burst time.Duration) bool {
	if b.settle(now); b.debt > b.rate*burst.Seconds() {
		return false
	}
	if b.rate > 0 {
		b.debt += weight
	}
	return true
}

// An account is light while it offers at most lightPart of the allowance.
const lightPart = 1.0 / 8

// BurstOf notes an account's new calls, whether or not they will be sent, and returns the burst to Take them with. It needs a rate.
func (b *Bucket) BurstOf(now time.Duration, account protocol.PublicKey, weight float64) time.Duration {
	if b.offered == nil {
		b.offered = new([256]time.Duration)
	}
	covered := &b.offered[account[0]]
	ahead := max(*covered-now, 0)
	*covered = now + time.Duration(min(ahead.Seconds()+weight/(lightPart*b.rate), MaxDebt.Seconds())*float64(time.Second))
	if ahead > CallBurst {
		return CallBurst
	}
	return LightBurst
}

// Force charges for calls that go in any case.
func (b *Bucket) Force(now time.Duration, weight float64) {
	b.settle(now)
	b.debt = max(b.debt, min(b.debt+weight, b.rate*MaxDebt.Seconds()))
}

func (b *Bucket) settle(now time.Duration) {
	b.debt, b.settled = max(b.debt-b.rate*max(now-b.settled, 0).Seconds(), 0), now
}
