package replica

import (
	"container/heap"
	"container/list"
	"encoding/binary"
	"math"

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
	// opened is the rank of those whose turn has come. One more that has to wait for the same ID takes that back.
	opened = math.MaxInt64
)

// held is the bundles that are out of turn. It finds them by what they wait for, and by who sent them.
// Each source has its own entry, so nobody can lose another's bundle by sending a copy of it first.
type held struct {
	entries  map[heldKey]bool
	bytes    int
	byAfter  groups[wait]                    // the soonest to expire first
	byOwner  groups[owner]                   // the most bytes first
	bySource map[owner]*groups[*pool.Source] // likewise
	// These are the keys in byAfter that have been opened. One is stale if a client's bundle has waited for it since before fresh.
	ready, stale fifo.Queue[wait]
	fresh        protocol.Stamp
	// A stale chain goes on before the next begins, for up to maxWoken bundles. Taken in turns, all would stay so late that they died.
	going fifo.Queue[wait]
	last  protocol.ID // that was taken of it
	depth int
	// tally counts the bundles by the last bits of what they wait for. It spares nearly every bundle that is listed its misses in byAfter.
	tally [1 << 12]int32
}

func (h *held) tallyOf(id protocol.ID) *int32 {
	return &h.tally[int(binary.BigEndian.Uint16(id[len(id)-2:]))%len(h.tally)]
}

// wait is what bundles wait for. Those on a peer's word wait apart from clients', since they need no room in the window.
type wait struct {
	id     protocol.ID
	onWord bool
}

// owner is a lane, or the address of some connections.
type owner struct {
	word    *pool.Source
	address uint32
}

type heldKey struct {
	id     protocol.ID
	source *pool.Source
}

type heldBundle struct {
	heldKey
	after   wait
	run     *pool.Run
	arrival *Arrival // nil if it is held on a peer's word
	bytes   int      // that it counts for

	inAfter, inOwner, inSource *list.Element
}

func heldBytes(run *pool.Run) int {
	return max(run.BodyBytes(), run.Calls()*heldCallBytes) + heldOverhead
}

func (b *heldBundle) owner() owner {
	if b.arrival == nil {
		return owner{word: b.source}
	}
	return owner{address: b.source.Address}
}

// add takes a bundle with its body, and reports whether its source did not have it here already.
func (h *held) add(run *pool.Run, source *pool.Source, arrival *Arrival, bytes int) bool {
	key := heldKey{run.Txs[0].ID, source}
	if h.entries[key] {
		return false
	}
	if h.entries == nil {
		h.entries, h.bySource = map[heldKey]bool{}, map[owner]*groups[*pool.Source]{}
	}
	b := &heldBundle{heldKey: key, after: wait{onWord: arrival == nil}, run: run, arrival: arrival, bytes: bytes}
	b.after.id, _ = run.Txs[0].After()
	*h.tallyOf(b.after.id)++
	h.entries[key], h.bytes = true, h.bytes+b.bytes
	sources := h.bySource[b.owner()]
	if sources == nil {
		sources = new(groups[*pool.Source])
		h.bySource[b.owner()] = sources
	}
	waiters, owned, sent := h.byAfter.of(b.after), h.byOwner.of(b.owner()), sources.of(source)
	b.inAfter, b.inOwner, b.inSource = waiters.PushBack(b), owned.PushBack(b), sent.PushBack(b)
	h.byAfter.setRank(waiters, int64(b.after.id.UnitExpiry()))
	h.byOwner.setRank(owned, owned.rank-int64(b.bytes))
	sources.setRank(sent, sent.rank-int64(b.bytes))
	return true
}

func (h *held) remove(b *heldBundle) *heldBundle {
	delete(h.entries, b.heldKey)
	h.bytes -= b.bytes
	*h.tallyOf(b.after.id)--
	sources := h.bySource[b.owner()]
	waiters, owned, sent := h.byAfter.of(b.after), h.byOwner.of(b.owner()), sources.of(b.source)
	waiters.Remove(b.inAfter)
	owned.Remove(b.inOwner)
	sent.Remove(b.inSource)
	h.byAfter.setRank(waiters, waiters.rank)
	h.byOwner.setRank(owned, owned.rank+int64(b.bytes))
	if sources.setRank(sent, sent.rank+int64(b.bytes)); owned.Len() == 0 {
		delete(h.bySource, b.owner())
	}
	return b
}

// takeExcess removes the next bundle that must go for want of room, or returns nil.
func (h *held) takeExcess(limit int) *heldBundle {
	if h.bytes <= limit {
		return nil
	}
	return h.remove(h.bySource[h.byOwner.ranking[0].key].ranking[0].Back().Value.(*heldBundle))
}

// open gives their turn to the bundles that wait for an ID.
func (h *held) open(id protocol.ID) {
	if len(h.entries) == 0 || *h.tallyOf(id) == 0 {
		return
	}
	for _, onWord := range []bool{true, false} {
		waiters := h.byAfter.all[wait{id, onWord}]
		if waiters == nil || waiters.rank == opened {
			continue
		}
		if h.byAfter.setRank(waiters, opened); onWord || waiters.Front().Value.(*heldBundle).arrival.Stamp >= h.fresh {
			h.ready.Push(waiters.key)
		} else if id == h.last && h.depth < maxWoken {
			h.going.Push(waiters.key)
		} else {
			h.stale.Push(waiters.key)
		}
	}
}

// hasOpened reports whether any bundle's turn may have come.
func (h *held) hasOpened() bool { return h.ready.Len()+h.going.Len()+h.stale.Len() > 0 }

// openDead is open for every ID that expires below a horizon.
func (h *held) openDead(horizon protocol.Stamp) {
	for len(h.byAfter.ranking) > 0 && h.byAfter.ranking[0].rank < int64(horizon) {
		h.open(h.byAfter.ranking[0].key.id)
	}
}

// takeReady removes a bundle whose turn has come from one of its queues, or returns nil. It goes
// round the IDs, so no crowd behind one delays the others.
func (h *held) takeReady(ready, again *fifo.Queue[wait]) *heldBundle {
	for ready.Len() > 0 {
		key := ready.Pop()
		if waiters := h.byAfter.all[key]; waiters != nil && waiters.rank == opened {
			if waiters.Len() > 1 {
				again.Push(key)
			}
			return h.remove(waiters.Front().Value.(*heldBundle))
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

// awaited returns the IDs that bundles wait for.
func (h *held) awaited() (ids []protocol.ID) {
	for _, waiters := range h.byAfter.ranking {
		ids = append(ids, waiters.key.id)
	}
	return ids
}

// groups are lists that are found by key, or by the lowest rank.
type groups[K comparable] struct {
	all     map[K]*group[K]
	ranking ranking[K]
}

type group[K comparable] struct {
	list.List
	key   K
	rank  int64
	place int // in the ranking
}

// of returns a key's group, which it makes if need be. Call setRank after changing it.
func (gs *groups[K]) of(key K) *group[K] {
	g := gs.all[key]
	if g == nil {
		if g = (&group[K]{key: key}); gs.all == nil {
			gs.all = map[K]*group[K]{}
		}
		gs.all[key] = g
		heap.Push(&gs.ranking, g)
	}
	return g
}

// setRank moves a group in the ranking, or forgets it if it is empty.
func (gs *groups[K]) setRank(g *group[K], rank int64) {
	if g.rank = rank; g.Len() > 0 {
		heap.Fix(&gs.ranking, g.place)
		return
	}
	heap.Remove(&gs.ranking, g.place)
	delete(gs.all, g.key)
}

type ranking[K comparable] []*group[K]

func (r ranking[K]) Len() int           { return len(r) }
func (r ranking[K]) Less(i, j int) bool { return r[i].rank < r[j].rank }

func (r ranking[K]) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].place, r[j].place = i, j
}

func (r *ranking[K]) Push(value any) {
	g := value.(*group[K])
	g.place, *r = len(*r), append(*r, g)
}

func (r *ranking[K]) Pop() any {
	last := len(*r) - 1
	g := (*r)[last]
	(*r)[last], *r = nil, (*r)[:last]
	return g
}
