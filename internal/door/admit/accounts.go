package admit

import (
	"cmp"
	"math"
	"time"

	"tidewater/protocol"
)

const (
	// An account's usual rate is margin times its mean over about memory, and noise times its root for the noise in a small count.
	margin = 1.25
	memory = 15 * time.Second
	noise  = 3
	// warmup is the history that a node needs before it knows usual rates.
	warmup = time.Second
	// A gap in the feed counts as at most maxGap, so that no outage erases them.
	maxGap = protocol.Second / 2
)

// accounts holds the rates of the busiest accounts, in fixed memory. A newcomer
// takes the place of the lightest in its bucket, so a flood of fresh keys only
// displaces itself.
type accounts struct {
	buckets []bucket
	// Sending fades over a second, and the history over memory.
	sending, history fading
	last             time.Duration
	fed              protocol.Stamp // the feed's time
	all              float64        // the history's count of all accounts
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
	a.advance(0)
	a.remember(0, true)
	return a
}

// advance moves the time of sending on.
func (a *accounts) advance(now time.Duration) {
	a.sending.advance(max(now-a.last, 0).Seconds())
	a.last = max(a.last, now)
}

// remember moves the feed's time on, and the history with it unless that is to stand still.
func (a *accounts) remember(at protocol.Stamp, learning bool) {
	periods := min(max(at-cmp.Or(a.fed, at), 0), maxGap).Duration().Seconds() / memory.Seconds()
	if a.fed = max(a.fed, at); learning {
		a.history.advance(periods)
		a.all, a.perCount = a.all*math.Exp(-periods), float32(1/max(-memory.Seconds()*math.Expm1(-a.history.age), 1))
	}
}

func (a *accounts) young() bool { return a.history.age < warmup.Seconds()/memory.Seconds() }

// feedRate returns the mean rate of all accounts together.
func (a *accounts) feedRate() float32 { return float32(a.all) * a.perCount }

// learn adds what the feed has gained to the history.
func (a *accounts) learn(claims []claim) {
	for i := range claims { // apart, so that many cache misses overlap
		a.refresh(claims[i].account)
	}
	for i := range claims {
		a.find(claims[i].account).ordered += claims[i].weight * a.history.unit
		a.all += float64(claims[i].weight)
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
	return margin*mean + min(count-1, noise*float32(math.Sqrt(float64(1+mean))))
}
