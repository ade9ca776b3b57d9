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

// An operator whose frames are late lacks the same hundred thousand a second in every lane. No pair or hedge has a budget
// for those, so they need no wants: each holder is asked for what it named, unless another has been asked lately.

// Bulk remembers who has been asked for each run in that way, until Patience after the answer should have been read.
// The zero value is ready. It belongs to one goroutine, which need not be its Fetcher's.
//
// It is an open table, since a map's cache misses cannot be started together, and would cost more than all else here.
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

// Round is one look at what a holder has named. Fetcher.Begin makes it, Bulk.Claim takes each name, and Fetcher.End learns from it.
type Round struct {
	// Next is when the holder may be asked for more of those names.
	Next time.Duration

	peer        int
	now, unread time.Duration
	// By peer: how long it is waited for, and the longest that it has kept any of the names waiting.
	patience, waited []time.Duration
}

// Begin starts a round. The arguments are as for Tick.
func (f *Fetcher[Name]) Begin(now, unread time.Duration, peer int) *Round {
	r := &Round{Next: now + pace, peer: peer, now: now, unread: unread,
		patience: make([]time.Duration, f.Operators), waited: make([]time.Duration, f.Operators)}
	for other := range r.patience {
		// Those who have been asked choose how late they seem, so that must not be what another waits for.
		r.patience[other] = overdueAt(0, max(min(f.RoundTrip(other), pace), f.RoundTrip(peer))+f.late[peer])
	}
	return r
}

// End expects less of the holders that a round has found late.
func (f *Fetcher[Name]) End(r *Round) {
	for peer, waited := range r.waited {
		if waited > 0 {
			f.late[peer] = max(f.late[peer], f.lateness(waited, request{peer: peer}))
		}
	}
}

// Claim takes the keys of runs that are still lacking, and yields the place of each that the round's holder is to be asked for.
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

// mayRepeat lets the second holder be asked once the first is overdue, and later ones at a slow pace.
// One that has been asked yields to all that have not.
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

// makeRoom keeps the table at most two thirds full with so many more keys.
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
