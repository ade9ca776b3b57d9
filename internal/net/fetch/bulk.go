package fetch

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/internal/core/order/simd"
	"tidewater/internal/core/pool"
	"tidewater/internal/set"
)

// An operator whose clients' frames are late lacks the same runs in every lane,
// up to 100,000 a second. That is beyond the budgets for pairs and hedges, so
// such runs get no wants. The node asks each holder for the runs that it named,
// unless it has just asked another holder.

// Bulk remembers which holders were asked for each such run, until Patience
// after the answer should have been read. The zero value is ready. It belongs
// to one goroutine, which need not be its Fetcher's.
//
// It is an open-addressed table so that slots can be prefetched. With a map,
// cache misses would be most of the cost.
type Bulk struct {
	marks  []mark
	filled int
	salt   uint64 // keeps peers from aiming keys at one place; no result depends on it
}

type mark struct {
	key   pool.Key // or zero, in an empty slot
	at    time.Duration
	last  int
	asked set.Set
}

const claimSpan = 32

// Round is one pass over the runs that a holder has named. Start it with
// Fetcher.Begin, pass it to Bulk.Claim, and finish it with Fetcher.End.
type Round struct {
	// Next is when the holder may be asked for more of those names.
	Next time.Duration

	peer        int
	now, unread time.Duration
	// By peer: how long to wait for its answer, and the longest that it has kept
	// one of these runs waiting.
	patience, waited []time.Duration
}

// Begin starts a round. The arguments are as for Tick.
func (f *Fetcher[Name]) Begin(now, unread time.Duration, peer int) *Round {
	r := &Round{Next: now + pace, peer: peer, now: now, unread: unread,
		patience: make([]time.Duration, f.Operators), waited: make([]time.Duration, f.Operators)}
	for other := range r.patience {
		// A peer can fake its own lateness, so use the lateness of this round's
		// holder instead.
		r.patience[other] = overdueAt(0, max(min(f.RoundTrip(other), pace), f.RoundTrip(peer))+f.late[peer])
	}
	return r
}

// End raises the expected delay of the holders that a round found late.
func (f *Fetcher[Name]) End(r *Round) {
	for peer, waited := range r.waited {
		if waited > 0 {
			f.late[peer] = max(f.late[peer], f.lateness(waited, request{peer: peer}))
		}
	}
}

// Claim takes the keys of runs that are still lacking. It yields the index of
// each key to request from the round's holder, and records the request.
func (b *Bulk) Claim(r *Round, keys []pool.Key) iter.Seq[int] {
	return func(yield func(int) bool) {
		b.makeRoom(r, len(keys))
		for i, key := range keys {
			if ahead := i + claimSpan; ahead < len(keys) {
				simd.TouchAll(b.marks[b.home(keys[ahead]):][:1])
			}
			m := b.seek(key)
			if m.key == 0 {
				b.filled++
			}
			if r.forgets(m) {
				*m = mark{key: key}
			} else if !r.mayRepeat(m) {
				continue
			}
			m.at, m.last = r.now, r.peer
			if m.asked.Add(r.peer); !yield(i) {
				return
			}
		}
	}
}

// Covers reports whether Claim would yield none of some keys.
func (b *Bulk) Covers(r *Round, keys []pool.Key) bool {
	return b.filled > 0 && !slices.ContainsFunc(keys, func(key pool.Key) bool {
		m := b.seek(key)
		return r.forgets(m) || r.mayRepeat(m)
	})
}

func (r *Round) forgets(m *mark) bool { return m.key == 0 || r.now-r.unread-m.at > Patience }

// mayRepeat reports whether the round's holder may be asked for a run that was
// already requested. The second holder is asked once the first is overdue, and
// later holders after pace. A holder that was asked before waits longest.
func (r *Round) mayRepeat(m *mark) bool {
	waited, patience := r.now-r.unread-m.at, r.patience[m.last]
	if m.asked.Has(r.peer) {
		patience = max(patience, Remembered)
	} else if m.asked.Len() > 1 {
		patience = max(patience, pace)
	}
	if r.waited[m.last] = max(r.waited[m.last], waited); waited < patience {
		r.Next = min(r.Next, r.now+max(patience-waited, slack))
	}
	return waited >= patience
}

func (b *Bulk) home(key pool.Key) int {
	place, _ := bits.Mul64(uint64(key)*b.salt, uint64(len(b.marks)))
	return int(place)
}

// seek returns a key's mark, or the empty slot for it.
func (b *Bulk) seek(key pool.Key) *mark {
	for i := b.home(key); ; i++ {
		if i == len(b.marks) {
			i = 0
		}
		if m := &b.marks[i]; m.key == key || m.key == 0 {
			return m
		}
	}
}

// makeRoom grows the table if this many more keys would fill over two thirds of
// it.
func (b *Bulk) makeRoom(r *Round, keys int) {
	if 3*(b.filled+keys) <= 2*len(b.marks) {
		return
	}
	kept := slices.DeleteFunc(b.marks, func(m mark) bool { return r.forgets(&m) })
	*b = Bulk{marks: make([]mark, 3*(len(kept)+keys)), filled: len(kept), salt: rand.Uint64() | 1}
	for _, m := range kept {
		*b.seek(m.key) = m
	}
}
