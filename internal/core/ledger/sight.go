package ledger

import (
	"slices"
	"unsafe"

	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
	"tidewater/protocol/prefetch"
)

// lookup is what it takes to find a name among the pending and the ordered.
type lookup struct {
	name *protocol.Ref
	place
}

func (l *lookup) set(name *protocol.Ref) {
	l.place.set((*[32]byte)(name))
	l.name, l.hash = name, hashRef(name, &l.place)
}

// A sight is what admission needs of a unit, with its lookup and its predecessor's.
type sight struct {
	tx     *pool.Tx
	header *protocol.BundleHeader // nil unless it is a bundle
	lookup
	after  lookup
	expiry protocol.Stamp
	calls  uint16
	linked bool
}

func (s *sight) set(naming Naming, tx *pool.Tx) {
	s.tx, s.header = tx, tx.Header()
	s.read(naming)
}

// read fills in the rest, from the unit and its header.
func (s *sight) read(naming Naming) {
	if s.header == nil {
		s.lookup.set(naming.Of(s.tx))
		s.expiry, s.calls, s.linked = s.tx.Ref.Expiry(), 1, false
		return
	}
	s.lookup.set(&s.tx.Ref) // which is its ID
	// The header ends with the predecessor's ID, and After would copy that.
	after := (*protocol.Ref)(s.header[len(s.header)-len(protocol.ID{}):])
	s.expiry, s.calls, s.linked = protocol.ID(*s.name).UnitExpiry(), uint16(s.header.CallCount()), !isZero(after)
	if s.linked {
		s.after.set(after)
	}
}

// A stranger is an entry that has no note.
type stranger struct{ entry, txs int }

// sightSpan is how many strangers take a step together. Each step starts the loads of the next, and
// those arrive while other strangers take theirs. More at once, and the processor would drop some.
const sightSpan = 16

// seeStrangers makes the sights of runs that have no note, and loads all that their admission will meet.
// It returns how many of the batch's entries to keep, for that to fit the cache.
func (o *Orderer) seeStrangers(kept int) int {
	// These are on the stack, where the collector need not watch each pointer that is stored.
	var runs [readSpan]*pool.Run
	o.sights = o.sights[:0]
	found, opened, read, guessed := 0, 0, 0, 0 // strangers, strangers, sights and sights
	for opened < len(o.strange) || guessed < len(o.sights) {
		loaded, seen := found, len(o.sights)
		found = min(found+sightSpan, len(o.strange))
		o.findRuns(runs[loaded:found], o.strange[loaded:found])
		for ; opened < loaded; opened++ {
			if o.strange[opened].txs = len(runs[opened].Txs); o.openRun(runs[opened]) >= batchWork {
				o.strange, kept = o.strange[:opened+1], o.strange[opened].entry+1
				loaded, found = opened+1, opened+1
			}
		}
		o.guessSlots(o.sights[guessed:read])
		o.readSights(o.sights[read:seen])
		guessed, read = read, seen
	}
	return kept
}

func (o *Orderer) findRuns(runs []*pool.Run, strangers []stranger) {
	for i := range runs {
		runs[i] = o.unread.Run(strangers[i].entry)
	}
	// The only transaction of a run lies right after it.
	for offset := unsafe.Offsetof(pool.Run{}.Txs); offset < unsafe.Sizeof(pool.Run{})+unsafe.Sizeof(pool.Tx{}); offset += 64 {
		prefetch.Pointed(runs, offset)
	}
}

// openRun begins the sights of a run's units, and returns how many sights there are.
func (o *Orderer) openRun(run *pool.Run) int {
	from := len(o.sights)
	if o.sights = slices.Grow(o.sights, len(run.Txs))[:from+len(run.Txs)]; len(run.Txs) > 1 {
		pool.WarmTxs(run.Txs)
	}
	for i, tx := range run.Txs {
		s := &o.sights[from+i]
		if s.tx, s.header = tx, tx.Header(); s.header != nil {
			prefetch.Value(s.header)
		}
	}
	return len(o.sights)
}

// readSights loads the tables' cells, since on a full machine prefetches of those were mostly dropped.
func (o *Orderer) readSights(sights []sight) {
	var room [3 * sightSpan]*uint32
	cells := room[:0]
	for i := range sights {
		s := &sights[i]
		if s.read(o.naming); len(cells) > len(room)-3 {
			loadEach(cells)
			cells = cells[:0]
		}
		if cells = append(cells, o.pending.firstCell(s.hash), o.ordered.firstCell(&s.place)); s.linked {
			cells = append(cells, o.pending.firstCell(s.after.hash))
		}
	}
	loadEach(cells)
}

// guessSlots starts to load what the searches for some sights' predecessors will find.
func (o *Orderer) guessSlots(sights []sight) {
	var room [sightSpan]order.Slot
	var cellRoom [sightSpan]*uint32
	slots, cells := room[:0], cellRoom[:0]
	for i := range sights {
		s := &sights[i]
		if !s.linked {
			continue
		}
		if slot, found := o.pending.guess(s.after.hash); found {
			slots = append(slots, slot)
		} else {
			cells = append(cells, o.ordered.firstCell(&s.after.place))
		}
	}
	o.rule.Warm(slots)
	loadEach(cells)
}

// sightsOf returns those of a run that was not loaded ahead, until the next call.
func (o *Orderer) sightsOf(run *pool.Run) []sight {
	o.unforeseen = slices.Grow(o.unforeseen[:0], len(run.Txs))[:len(run.Txs)]
	for i, tx := range run.Txs {
		o.unforeseen[i].set(o.naming, tx)
	}
	return o.unforeseen
}
