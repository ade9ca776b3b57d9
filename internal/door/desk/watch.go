package desk

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"

	"tidewater/protocol"
)

// A watch lasts until a time on the node's clock if its transaction was refused.
// Otherwise it lasts until its ID has lapsed, and one of these says how it began.
const (
	asked    = protocol.MaxStamp - 1
	admitted = protocol.MaxStamp
)

// watchers is who waits for one ID. It is nearly always one client.
type watchers struct {
	first  *Client // may be nil if others is not empty
	until  protocol.Stamp
	others map[*Client]protocol.Stamp
	call   bool // it counts in the table's calls
}

// refusedFrame is one watch for all of a refused frame. Its IDs get their own only if the first is ordered after all.
type refusedFrame struct {
	client *Client
	ids    []protocol.ID
	until  protocol.Stamp
}

// watchTable matches new positions with the clients that wait for them. It is under the desk's lock.
//
// It has two parts of equal size. One is for the first stream to have an ID admitted,
// and admission shares that out. The other is shared by a rule that always leaves room for
// a newcomer: a stream or an address may take more only while it holds less than a
// multiple of what is still free.
type watchTable struct {
	byID             map[protocol.ID]watchers
	refused          map[protocol.ID]refusedFrame // by their first IDs
	limit            int
	admitted, shared int
	byAddress        map[uint32]int // of the shared part
	// calls counts, by expiry, the watched IDs that may be later calls of bundles. Other bundles take one lookup each.
	calls map[protocol.Stamp]int
	// cursor is the first position that has not been matched.
	cursor uint64
}

func newWatchTable(limit int, cursor uint64) watchTable {
	return watchTable{byID: map[protocol.ID]watchers{}, refused: map[protocol.ID]refusedFrame{}, byAddress: map[uint32]int{},
		calls: map[protocol.Stamp]int{}, limit: limit, cursor: cursor}
}

// add starts a watch, which will see every position from the cursor on. It reports whether there was room.
func (t *watchTable) add(c *Client, id protocol.ID, until protocol.Stamp) bool {
	w, watched := t.byID[id]
	call := !watched && until == asked && id.InBundle() // only a Watch can name a later call
	earlier, known := w.others[c]
	if w.first == c {
		earlier, known = w.until, true
	}
	first := w.first == c || w.first == nil && !known
	if until == admitted && (!first || t.admitted >= t.limit) {
		until = asked // anyone can repeat a transaction, on any number of streams
	}
	switch {
	case known && earlier >= until:
		return true
	case known:
		t.count(c, earlier, -1)
	case until != admitted && !t.fits(c, until):
		return false
	}
	t.count(c, until, 1)
	switch {
	case first:
		w.first, w.until = c, until
	case w.others == nil:
		w.others = map[*Client]protocol.Stamp{c: until}
	default:
		w.others[c] = until
	}
	if call {
		w.call = true
		t.calls[id.UnitExpiry()]++
	}
	t.byID[id] = w
	return true
}

// addRefused starts the watch of a refused frame, if there is room and no other stream has it.
func (t *watchTable) addRefused(c *Client, ids []protocol.ID, until protocol.Stamp) {
	earlier, known := t.refused[ids[0]]
	if known && earlier.client != c && !earlier.client.gone || !t.fits(c, until) {
		return
	}
	if known {
		t.removeRefused(earlier)
	}
	t.refused[ids[0]] = refusedFrame{c, slices.Clone(ids), until}
	t.count(c, until, len(ids))
}

func (t *watchTable) removeRefused(f refusedFrame) {
	delete(t.refused, f.ids[0])
	t.count(f.client, f.until, -len(f.ids))
}

func (t *watchTable) has(c *Client, id protocol.ID) bool {
	w := t.byID[id]
	_, other := w.others[c]
	return other || w.first == c
}

func (t *watchTable) empty() bool { return len(t.byID)+len(t.refused) == 0 }

func (t *watchTable) fits(c *Client, until protocol.Stamp) bool {
	free := t.limit - t.shared
	if until != asked {
		free -= t.limit / 2 // it is refused already, and must not crowd out the others
	} else if c.shared < leastWatches {
		return true
	}
	return c.shared < min(t.limit/4, free/2) && t.byAddress[c.address] < 4*free
}

func (t *watchTable) count(c *Client, until protocol.Stamp, change int) {
	if c.watches += change; until == admitted {
		t.admitted += change
		return
	}
	t.shared, c.shared = t.shared+change, c.shared+change
	if held := t.byAddress[c.address] + change; held > 0 {
		t.byAddress[c.address] = held
	} else {
		delete(t.byAddress, c.address)
	}
}

// remove ends one client's watch, if it has one.
func (t *watchTable) remove(c *Client, id protocol.ID) {
	w := t.byID[id]
	if until, other := w.others[c]; other {
		t.count(c, until, -1)
		delete(w.others, c)
	} else if w.first == c {
		t.count(c, w.until, -1)
		w.first = nil
	} else {
		return
	}
	if w.first == nil && len(w.others) == 0 {
		t.drop(id, w)
	} else {
		t.byID[id] = w
	}
}

func (t *watchTable) drop(id protocol.ID, w watchers) {
	if delete(t.byID, id); w.call {
		expiry := id.UnitExpiry()
		if t.calls[expiry]--; t.calls[expiry] == 0 {
			delete(t.calls, expiry)
		}
	}
}

// end ends all the watches of an ID that has a position, and gives each client to answer.
func (t *watchTable) end(id protocol.ID, answer func(*Client)) {
	if f, refused := t.refused[id]; refused {
		t.removeRefused(f)
		for _, id := range f.ids {
			t.add(f.client, id, f.until)
		}
	}
	if w, watched := t.byID[id]; watched {
		t.drop(id, w)
		w.each(func(c *Client, until protocol.Stamp) {
			t.count(c, until, -1)
			answer(c)
		})
	}
}

// all goes in any order.
func (w watchers) all(yield func(c *Client, until protocol.Stamp) bool) {
	if w.first == nil || yield(w.first, w.until) {
		maps.All(w.others)(yield)
	}
}

// each goes in a fixed order, as does all that answers clients, so that a simulation does not depend on chance.
func (w watchers) each(do func(c *Client, until protocol.Stamp)) {
	if w.first != nil {
		do(w.first, w.until)
	}
	if len(w.others) == 0 {
		return
	}
	for _, c := range slices.SortedFunc(maps.Keys(w.others), func(a, b *Client) int { return cmp.Compare(a.stream, b.stream) }) {
		do(c, w.others[c])
	}
}

// byExpiry sorts ids, and cuts them into as many as are handled under the lock at once.
func byExpiry(ids []protocol.ID) iter.Seq[[]protocol.ID] {
	slices.SortFunc(ids, func(a, b protocol.ID) int { return bytes.Compare(a[:], b[:]) })
	return slices.Chunk(ids, lockedSteps)
}

// sweep ends the watches of clients that have gone, those whose time is up, and
// those of IDs long expired by the final time. One that can have a statement need not wait so long.
func (d *Desk) sweep(state State) {
	clock, final := state.Clock, d.head(state).Time
	var overdue []protocol.ID
	d.mu.Lock()
	steps := 0
	step := func() {
		steps++
		if steps%lockedSteps == 0 {
			d.mu.Unlock()
			d.mu.Lock() //nolint:staticcheck // The gap lets others in.
		}
	}
	for _, f := range d.watches.refused {
		if f.client.gone || f.until < clock {
			d.watches.removeRefused(f)
		}
		step()
	}
	for id, w := range d.watches.byID {
		statements := false
		for c, until := range w.all {
			if statements = statements || c.never; c.gone || until < clock {
				d.watches.remove(c, id)
			}
		}
		if lapsed(id, final) || statements && id.UnitExpiry() < final {
			overdue = append(overdue, id)
		}
		step()
	}
	d.mu.Unlock()
	overdue = slices.DeleteFunc(overdue, func(id protocol.ID) bool { return !lapsed(id, final) && !d.deniable(state, id) })
	for ids := range byExpiry(overdue) {
		d.mu.Lock()
		for _, id := range ids {
			d.watches.byID[id].each(func(c *Client, _ protocol.Stamp) {
				if (c.never || lapsed(id, final)) && c.roomForLookups() { // or else at a later sweep
					d.watches.remove(c, id)
					// Its position may lie in a part of the feed that this node skipped.
					c.lookUp(lookup{id: id, hint: NoPosition, orElse: protocol.CodeExpired}, false)
				}
			})
		}
		d.mu.Unlock()
	}
}

// lapsed reports whether id expired so long ago that it is not worth waiting for.
func lapsed(id protocol.ID, final protocol.Stamp) bool { return id.UnitExpiry()+watchGrace < final }
