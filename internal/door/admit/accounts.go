package admit

import (
	"math"
	"time"

	"tidewater/protocol/advice"
)

// slack is how many times its root an account's rate may be above the usual, for the noise in a small count.
const slack = 3

// accounts holds the rates of the busiest accounts, in fixed memory. A newcomer
// takes the place of the lightest in its bucket, so a flood of fresh keys only
// displaces itself.
type accounts struct {
	buckets []bucket
	// Sending fades over a second, and the history over advice.Memory.
	sending, history fading
	last             time.Duration
	// perCount turns a count of the history into a rate, even while the history is short.
	perCount float32
}

// leastHistory is just over one transaction.
const leastHistory = 1.05

const ways = 4

// A bucket is one cache line.
type bucket struct {
	sendingEpoch, historyEpoch uint32
	tags                       [ways]uint16
	tallies                    [ways]tally
}

// tally holds one account's counts, each in the unit of its fading.
type tally struct{ offered, admitted, ordered float32 }

// fading lets counts decay without being visited: the unit grows instead. It
// starts again at each epoch, and a bucket catches up when it is next used.
type fading struct {
	age           float64 // in periods
	epoch         uint32
	unit, perUnit float32
}

const periodsInEpoch = 16 // keeps the unit well inside a float32

func (f *fading) advance(periods float64) {
	f.age += periods
	f.epoch = uint32(f.age / periodsInEpoch)
	f.unit = float32(math.Exp(f.age - float64(f.epoch)*periodsInEpoch))
	f.perUnit = 1 / f.unit
}

// since returns what turns the counts of an earlier epoch into this one's.
func (f *fading) since(epoch uint32) float32 {
	return float32(math.Exp(-periodsInEpoch * float64(f.epoch-epoch)))
}

// newAccounts takes a power of two.
func newAccounts(buckets int) *accounts {
	a := &accounts{buckets: make([]bucket, buckets)}
	a.advance(0, true)
	return a
}

// advance moves the time on. The history stands still unless it is calm, or a
// flood would earn protection by what it gets through.
func (a *accounts) advance(now time.Duration, calm bool) {
	elapsed := max(now-a.last, 0).Seconds()
	a.last = max(a.last, now)
	if a.sending.advance(elapsed); calm {
		a.history.advance(elapsed / advice.Memory.Seconds())
		a.perCount = float32(1 / max(-advice.Memory.Seconds()*math.Expm1(-a.history.age), 1))
	}
}

// refresh brings an account's bucket up to date. Call it before find.
func (a *accounts) refresh(hash uint64) {
	if b := a.bucket(hash); b.sendingEpoch != a.sending.epoch || b.historyEpoch != a.history.epoch {
		sending, history := a.sending.since(b.sendingEpoch), a.history.since(b.historyEpoch)
		b.sendingEpoch, b.historyEpoch = a.sending.epoch, a.history.epoch
		for i, t := range b.tallies {
			b.tallies[i] = tally{t.offered * sending, t.admitted * sending, t.ordered * history}
		}
	}
}

func (a *accounts) bucket(hash uint64) *bucket { return &a.buckets[hash&uint64(len(a.buckets)-1)] }

func tagOf(hash uint64) uint16 { return uint16(hash >> 48) }

// markOf is as much of an account's hash as every table keeps: the low bits of its bucket's number, and its tag.
func markOf(bucket uint64, tag uint16) uint32 { return uint32(bucket%leastLines)<<16 | uint32(tag) }

// known returns the marks of the accounts that have a usual rate.
func (a *accounts) known() (marks []uint32) {
	for i := range a.buckets {
		b := &a.buckets[i]
		for way, tag := range b.tags {
			if b.tallies[way].ordered == 0 {
				continue
			}
			if a.refresh(uint64(i)); a.usual(&b.tallies[way]) > 0 {
				marks = append(marks, markOf(uint64(i), tag))
			}
		}
	}
	return marks
}

// find returns an account's tally, making room for it if need be.
func (a *accounts) find(hash uint64) *tally {
	b, tag := a.bucket(hash), tagOf(hash)
	for i := range b.tags {
		if b.tags[i] == tag {
			return &b.tallies[i]
		}
	}
	lightest, least := 0, float32(math.MaxFloat32)
	for i, t := range b.tallies {
		if count := t.offered*a.sending.perUnit + t.ordered*a.history.perUnit; count < least {
			lightest, least = i, count
		}
	}
	b.tags[lightest], b.tallies[lightest] = tag, tally{}
	return &b.tallies[lightest]
}

// usual returns the most that an account can send and still keep to its usual rate.
// One transaction earns nothing, since a fresh key has that too.
func (a *accounts) usual(t *tally) float32 {
	count := t.ordered * a.history.perUnit
	if count < leastHistory {
		return 0
	}
	mean := count * a.perCount
	return advice.Headroom*mean + min(count-1, slack*float32(math.Sqrt(float64(1+mean))))
}
