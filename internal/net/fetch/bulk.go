package fetch

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/set"
	"tidewater/protocol/prefetch"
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
	owner pool.Key // the alias of the first whole name that had the key, or zero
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

// Claim takes the names of runs that are still lacking. It returns those to
// request from the round's holder, and records the request.
func (b *Bulk) Claim(r *Round, names []pool.Name) (claimed []pool.Name) {
	b.makeRoom(r, len(names))
	for i, name := range names {
		if ahead := i + claimSpan; ahead < len(names) {
			prefetch.FarList(b.marks[b.home(names[ahead].Key):][:1])
		}
		m, key, alias := b.markOf(r, name)
		if m.key == 0 {
			b.filled++
		}
		if r.forgets(m) {
			*m = mark{key: key, owner: alias}
		} else if !r.mayRepeat(m) {
			continue
		}
		m.at, m.last = r.now, r.peer
		m.asked.Add(r.peer)
		claimed = append(slices.Grow(claimed, len(names)-i), name)
	}
	return claimed
}

// Covers reports whether Claim would return none of some names.
func (b *Bulk) Covers(r *Round, names []pool.Name) bool {
	return b.filled > 0 && !slices.ContainsFunc(names, func(name pool.Name) bool {
		m, _, _ := b.markOf(r, name)
		return r.forgets(m) || r.mayRepeat(m)
	})
}

var aliasSeed = maphash.MakeSeed()

// markOf returns a name's mark or the empty slot for it, and the key that it goes under. A run is asked
// for once whether lanes name it short or whole. But a request for one whole name must not stand for
// another, so all but the first with a key go under an alias, which nobody can make clash.
func (b *Bulk) markOf(r *Round, name pool.Name) (m *mark, key, alias pool.Key) {
	if m = b.seek(name.Key); name.Short() {
		return m, name.Key, 0
	}
	alias = pool.Key(maphash.Comparable(aliasSeed, name) | 1<<63)
	if m.key != 0 && m.owner == 0 { // the holder may have made nothing of the short name
		m.owner, m.asked = alias, m.asked.Without(set.Of(r.peer))
	}
	if m.key == 0 || m.owner == alias {
		return m, name.Key, alias
	}
	return b.seek(alias), alias, alias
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
