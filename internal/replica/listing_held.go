package replica

import (
	"container/heap"
	"hash/maphash"
	"slices"

	"tidewater/internal/core/pool"
	"tidewater/internal/fifo"
	"tidewater/protocol"
)

const (
	// maxHeldBytes bounds the bundles that wait for their turn, unless Config.HeldBytes is less. Past it, the owner that has the most
	// loses the newest of its largest source. So each owner can always keep an equal share, whatever connections others open.
	maxHeldBytes = 64 << 20
	// heldOverhead is about what one takes besides its body.
	heldOverhead = 1 << 10
	// heldCallBytes is the least that a call counts for. All may come due at once, and each then takes memory and time, however short.
	heldCallBytes = 128
)

// held is the bundles that are out of turn. It finds them by what they wait for, and by who sent them.
// Each source has its own entry, so nobody can lose another's bundle by sending a copy of it first.
//
// When chains have holes, nearly every bundle passes through here. So one costs a lookup on the way in, and one on the way out.
type held struct {
	count, bytes int
	// byAfter goes by a hash that only this process knows. A clash would only have a bundle's turn judged again.
	byAfter  map[uint64]*hole
	expiries expiries
	later    map[heldKey]bool // those that came behind another with the same predecessor
	shares   shares

	// These have been opened. One is stale if a client's bundle has waited in it since before fresh.
	ready, stale fifo.Queue[*waiters]
	fresh        protocol.Stamp
	// A stale chain goes on before the next begins, for up to maxWoken bundles. Taken in turns, all would stay so late that they died.
	going fifo.Queue[*waiters]
	last  protocol.ID // that was taken of it
	depth int
	// overtaken says that the bundle that is being listed is of a chain that flows in other lanes. What it opens is not stale.
	overtaken bool
}

var holeSeed = maphash.MakeSeed()

// hole is an ID that bundles wait for. Those on a peer's word wait apart from clients', since they need no room in the window.
type hole struct {
	id              protocol.ID
	key             uint64
	onWord, clients waiters
	dated           bool // it is among the expiries
}

func (h *hole) filled() bool { return h.onWord.first == nil && h.clients.first == nil }

type waiters struct {
	heldList
	// opened says that their turn has come. One more that has to wait for the same ID takes that back.
	opened    bool
	overtaken bool // as it was opened
}

type heldKey struct {
	id     protocol.ID
	source *pool.Source
}

type heldBundle struct {
	heldKey
	run     *pool.Run
	arrival *Arrival // nil if it is held on a peer's word
	bytes   int      // that it counts for

	hole  *hole
	share *share
	later bool
	links [2]struct{ before, after *heldBundle }
}

// The lists that a bundle is in.
const (
	amongWaiters = iota
	inShare
)

// heldList is bundles in the order in which they came, linked through themselves.
type heldList struct{ first, last *heldBundle }

func (l *heldList) push(b *heldBundle, which int) {
	if l.last == nil {
		l.first = b
	} else {
		l.last.links[which].after = b
	}
	b.links[which].before, l.last = l.last, b
}

func (l *heldList) remove(b *heldBundle, which int) {
	before, after := b.links[which].before, b.links[which].after
	if before == nil {
		l.first = after
	} else {
		before.links[which].after = after
	}
	if after == nil {
		l.last = before
	} else {
		after.links[which].before = before
	}
}

func heldBytes(run *pool.Run) int {
	return max(run.BodyBytes(), run.Calls()*heldCallBytes) + heldOverhead
}

func (h *hole) waitersWith(arrival *Arrival) *waiters {
	if arrival == nil {
		return &h.onWord
	}
	return &h.clients
}

// add takes a bundle with its body, and reports whether its source did not have it here already.
func (h *held) add(run *pool.Run, source *pool.Source, arrival *Arrival, bytes int) bool {
	after, _ := run.Txs[0].After()
	key, at := heldKey{run.Txs[0].ID, source}, h.holeOf(after)
	w := at.waitersWith(arrival)
	if w.first != nil && (w.first.heldKey == key || h.later[key]) {
		return false
	}
	b := &heldBundle{heldKey: key, run: run, arrival: arrival, bytes: bytes, hole: at, later: w.first != nil}
	if b.later {
		h.later[key] = true
	}
	w.push(b, amongWaiters)
	w.opened, h.count, h.bytes = false, h.count+1, h.bytes+bytes
	h.expiries.add(at, len(h.byAfter))
	h.shares.add(b)
	return true
}

func (h *held) holeOf(id protocol.ID) *hole {
	key := maphash.Comparable(holeSeed, id)
	found := h.byAfter[key]
	if found == nil {
		if h.byAfter == nil {
			h.byAfter, h.later = map[uint64]*hole{}, map[heldKey]bool{}
		}
		found = &hole{id: id, key: key}
		h.byAfter[key] = found
	}
	return found
}

func (h *held) remove(b *heldBundle) *heldBundle {
	if b.later {
		delete(h.later, b.heldKey)
	}
	b.hole.waitersWith(b.arrival).remove(b, amongWaiters)
	if b.hole.filled() {
		delete(h.byAfter, b.hole.key)
	}
	h.count, h.bytes = h.count-1, h.bytes-b.bytes
	h.shares.remove(b)
	return b
}

// takeExcess removes the next bundle that must go for want of room, or returns nil.
func (h *held) takeExcess(limit int) *heldBundle {
	if h.bytes <= limit {
		return nil
	}
	return h.remove(h.shares.largest().last)
}

// hasFromClient reports whether a bundle is the first that clients have waiting for its predecessor.
func (h *held) hasFromClient(tx *pool.Tx) bool {
	after, linked := tx.After()
	if h.count == 0 || !linked {
		return false
	}
	at := h.byAfter[maphash.Comparable(holeSeed, after)]
	return at != nil && at.clients.first != nil && at.clients.first.id == tx.ID
}

// open gives their turn to the bundles that wait for an ID.
func (h *held) open(id protocol.ID) {
	if h.count == 0 {
		return
	}
	if at := h.byAfter[maphash.Comparable(holeSeed, id)]; at != nil {
		h.openHole(at)
	}
}

func (h *held) openHole(at *hole) {
	for _, w := range [...]*waiters{&at.onWord, &at.clients} {
		if w.first == nil || w.opened {
			continue
		}
		w.opened, w.overtaken = true, h.overtaken
		switch {
		case w.overtaken || w.first.arrival == nil || w.first.arrival.Stamp >= h.fresh:
			h.ready.Push(w)
		case at.id == h.last && h.depth < maxWoken:
			h.going.Push(w)
		default:
			h.stale.Push(w)
		}
	}
}

// hasOpened reports whether any bundle's turn may have come.
func (h *held) hasOpened() bool { return h.ready.Len()+h.going.Len()+h.stale.Len() > 0 }

// openDead is open for every ID that expires below a horizon.
func (h *held) openDead(horizon protocol.Stamp) {
	for len(h.expiries) > 0 && h.expiries[0].at < horizon {
		h.openHole(h.expiries.takeSoonest())
	}
}

// takeReady removes a bundle whose turn has come from one of its queues, or returns nil. It goes
// round the IDs, so no crowd behind one delays the others.
func (h *held) takeReady(ready, again *fifo.Queue[*waiters]) *heldBundle {
	for ready.Len() > 0 {
		if w := ready.Pop(); w.first != nil && w.opened {
			if w.first != w.last {
				again.Push(w)
			}
			h.overtaken = w.overtaken
			return h.remove(w.first)
		}
	}
	return nil
}

// takeStale is takeReady for those that have waited long.
func (h *held) takeStale() *heldBundle {
	b := h.takeReady(&h.going, &h.stale)
	if h.depth++; b == nil {
		b, h.depth = h.takeReady(&h.stale, &h.stale), 1
	}
	if b != nil {
		h.last = b.id
	}
	return b
}

// awaited returns the IDs that bundles wait for, but for those that the horizon has opened.
func (h *held) awaited() (ids []protocol.ID) {
	for _, e := range h.expiries {
		if !e.hole.filled() {
			ids = append(ids, e.hole.id)
		}
	}
	return ids
}

// expiries is a heap of holes, the soonest to expire first. To take one out of its
// middle would miss the cache at each level, so those that are filled go many at once.
type expiries []expiry

type expiry struct {
	at   protocol.Stamp
	hole *hole
}

// add takes one of so many holes that are not filled.
func (es *expiries) add(at *hole, holes int) {
	const spare = 1024
	if at.dated {
		return
	}
	if len(*es) > 2*holes+spare {
		*es = slices.DeleteFunc(*es, func(e expiry) bool { return e.hole.filled() })
		heap.Init(es)
	}
	*es, at.dated = append(*es, expiry{at.id.UnitExpiry(), at}), true
	heap.Fix(es, len(*es)-1)
}

func (es *expiries) takeSoonest() *hole {
	soonest := heap.Pop(es).(*hole)
	soonest.dated = false
	return soonest
}

func (es *expiries) Len() int           { return len(*es) }
func (es *expiries) Less(i, j int) bool { return (*es)[i].at < (*es)[j].at }
func (es *expiries) Swap(i, j int)      { (*es)[i], (*es)[j] = (*es)[j], (*es)[i] }
func (es *expiries) Push(value any)     { *es = append(*es, value.(expiry)) }

func (es *expiries) Pop() any {
	last := (*es)[len(*es)-1].hole
	*es = slices.Delete(*es, len(*es)-1, len(*es))
	return last
}
