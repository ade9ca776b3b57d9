package gateway

import (
	"slices"
	"sync"

	"tidewater/protocol"
)

// lockedSteps is how many entries are handled between chances for others to
// take the table's lock.
const lockedSteps = 512

// forever is the end of a watch that lasts until its ID has expired.
const forever = protocol.MaxStamp

// want is a request to watch an ID until a time on the node's clock.
type want struct {
	id    protocol.ID
	until protocol.Stamp
}

// watchers is who waits for one ID. It is nearly always one client.
type watchers struct {
	first  *inbox // may be nil if others is not empty
	until  protocol.Stamp
	others map[*inbox]protocol.Stamp
}

// watchTable matches new positions with the clients that wait for them.
type watchTable struct {
	mu    sync.Mutex
	byID  map[protocol.ID]watchers
	count int
	// cursor is the first position that has not been matched.
	cursor  uint64
	touched []*inbox // belongs to the goroutine that matches
}

func newWatchTable(cursor uint64) *watchTable {
	return &watchTable{byID: map[protocol.ID]watchers{}, cursor: cursor}
}

// add starts watches. They will see every position from cursor on. It also
// returns refusals for those that do not fit.
func (t *watchTable) add(box *inbox, wants []want) (cursor uint64, refusals []protocol.Refusal) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range wants {
		id, until := &wants[i].id, wants[i].until
		w := t.byID[*id]
		earlier, known := w.others[box]
		if w.first == box {
			earlier, known = w.until, true
		}
		if !known {
			if until != forever && (t.count >= maxWatches/2 || box.watches >= maxStreamWatches/2) {
				continue // it is refused already, and must not crowd out those admitted
			}
			if t.count >= maxWatches || box.watches >= maxStreamWatches {
				refusals = append(refusals, protocol.Refusal{ID: *id, Code: protocol.CodeLimit})
				continue
			}
			t.count++
			box.watches++
		}
		switch {
		case w.first == box || w.first == nil && !known:
			w.first, w.until = box, max(until, earlier)
		case w.others == nil:
			w.others = map[*inbox]protocol.Stamp{box: until}
		default:
			w.others[box] = max(until, earlier)
		}
		t.byID[*id] = w
	}
	return t.cursor, refusals
}

// remove ends one client's watch, if it has one.
func (t *watchTable) remove(box *inbox, id protocol.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.removeLocked(box, id)
}

func (t *watchTable) removeLocked(box *inbox, id protocol.ID) {
	w := t.byID[id]
	if _, other := w.others[box]; other {
		delete(w.others, box)
	} else if w.first == box {
		w.first = nil
	} else {
		return
	}
	t.count--
	box.watches--
	if w.first == nil && len(w.others) == 0 {
		delete(t.byID, id)
	} else {
		t.byID[id] = w
	}
}

// next returns the first position below size that must be matched, or size.
// While nobody watches there is none.
func (t *watchTable) next(size uint64) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.count == 0 {
		t.cursor = max(t.cursor, size)
	}
	return t.cursor
}

// skip gives up on the positions before cursor.
func (t *watchTable) skip(cursor uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cursor = cursor
}

// match ends the watches of entries, which start at the cursor, and posts their
// positions: all of one client's at once, so that they share a proof.
func (t *watchTable) match(entries []protocol.Entry) {
	for chunk := range slices.Chunk(entries, lockedSteps) {
		t.mu.Lock()
		for i := range chunk {
			w, watched := t.byID[chunk[i].ID]
			if !watched {
				continue
			}
			delete(t.byID, chunk[i].ID)
			if w.first != nil {
				t.owe(w.first, chunk[i].Position)
			}
			for box := range w.others {
				t.owe(box, chunk[i].Position)
			}
		}
		t.cursor = chunk[len(chunk)-1].Position + 1
		t.mu.Unlock()
	}
	for _, box := range t.touched {
		box.post(mail{positions: box.matched})
		box.matched = box.matched[:0]
	}
	clear(t.touched)
	t.touched = t.touched[:0]
}

func (t *watchTable) owe(box *inbox, position uint64) {
	if len(box.matched) == 0 {
		t.touched = append(t.touched, box)
	}
	box.matched = append(box.matched, position)
	box.watches--
	t.count--
}

// sweep ends the watches of clients that have gone, those whose time is up, and
// those of IDs long expired by the final time.
func (t *watchTable) sweep(clock, final protocol.Stamp) {
	t.mu.Lock()
	defer t.mu.Unlock()
	review := func(box *inbox, id protocol.ID, until protocol.Stamp) {
		switch {
		case box.closed.Load() || until < clock:
			t.removeLocked(box, id)
		case lapsed(id, final):
			t.removeLocked(box, id)
			// Its position may lie in a part of the feed that this node skipped.
			box.post(mail{lookups: []lookup{{id, NoPosition, protocol.CodeExpired}}})
		}
	}
	steps := 0
	for id, w := range t.byID {
		if w.first != nil {
			review(w.first, id, w.until)
		}
		for box, until := range w.others {
			review(box, id, until)
		}
		if steps++; steps%lockedSteps == 0 {
			t.mu.Unlock()
			t.mu.Lock() //nolint:staticcheck // The gap lets others in.
		}
	}
}

// lapsed reports whether id expired so long ago that it is not worth waiting for.
func lapsed(id protocol.ID, final protocol.Stamp) bool { return id.Expiry()+watchGrace < final }

func (t *watchTable) size() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.count
}
