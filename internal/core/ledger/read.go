package ledger

import (
	"math"
	"slices"
	"unsafe"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/order"
	"tidewater/internal/core/order/simd"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// Reading waits for memory, not for arithmetic: each entry leads to a run, an entry of the order
// and a row. So a batch of entries goes through one loop for each, and each is loaded ahead.

// readSpan is the most entries in a batch.
const readSpan = math.MaxUint8 + 1

// batchWork is about the most transactions in a batch that are looked at one by one.
const batchWork = 8 * readSpan

// reading is the scratch space of read.
type reading struct {
	notes
	unread   lane.Entries            // of the segment in hand, from the batch's first
	listings [readSpan]order.Listing // one for each of the batch's entries, which holds a place if its note does not stand for it
	strange  []int                   // the entries that have no note
	several  []int                   // those whose notes are of several transactions
	sights   []sight                 // of the strangers' transactions, in order
	guesses  []order.Name            // of the slots that those will find

	admitted []order.Name      // of the run that is being admitted
	singles  []order.Listing   // of the run that is being listed one by one
	ignored  map[*pool.Tx]bool // in this block
	early    []int             // the entries whose listings were out of turn
}

// cursor is a place in one lane's new segments.
type cursor struct {
	segments  []*lane.Segment
	entry, tx int
}

func (c *cursor) stamp() protocol.Stamp {
	return c.segments[0].Entries.Reports()[c.entry].Stamp + protocol.Stamp(c.tx)
}

// read reports a block's entries.
func (o *Orderer) read(segments [][]*lane.Segment, out *Ordered) {
	o.interleave(segments, func(lane int, c *cursor) {
		o.unread = c.segments[0].Entries.From(c.entry)
		c.entry += o.readBatch(lane, o.unread.Reports(), out)
	})
	o.unread = lane.Entries{}
}

// interleave lets the lane whose next stamp is lowest read on, until all are read. Lanes at one site
// then meet the same runs while those are in the cache. A quantum stops at the end of a segment, so
// that the lane's frontier is the same for the whole of it.
func (o *Orderer) interleave(segments [][]*lane.Segment, take func(lane int, c *cursor)) {
	cursors, stamps := make([]cursor, len(segments)), slices.Repeat([]protocol.Stamp{finished}, len(o.frontiers))
	for i := range cursors {
		cursors[i].segments = segments[i]
		stamps[i] = o.advance(i, &cursors[i])
	}
	for lowest := slices.Min(stamps); lowest != finished; lowest = slices.Min(stamps) {
		next := slices.Index(stamps, lowest)
		take(next, &cursors[next])
		stamps[next] = o.advance(next, &cursors[next])
	}
}

// finished stands for the next stamp of a lane that has no more.
const finished protocol.Stamp = 1<<63 - 1

// advance moves a cursor to an unread entry and returns its stamp, raising the lane's frontier
// past each segment that it finishes. A restarted lane's frontier never falls.
func (o *Orderer) advance(lane int, c *cursor) protocol.Stamp {
	for len(c.segments) > 0 {
		switch segment := c.segments[0]; {
		case c.entry == segment.Entries.Len():
			o.frontiers[lane] = max(o.frontiers[lane], segment.Frontier)
			c.segments, c.entry = c.segments[1:], 0
		case c.tx > 0 && c.tx == len(segment.Entries.Run(c.entry).Txs):
			c.entry, c.tx = c.entry+1, 0
		default:
			return c.stamp()
		}
	}
	return finished
}

// readBatch reports some of the first entries, and returns how many.
func (o *Orderer) readBatch(lane int, all []lane.Report, out *Ordered) int {
	entries := all[:o.drawListings(all[:min(len(all), readSpan)], o.frontiers[lane])]
	o.rule.WarmListings(o.listings[:len(entries)])
	if len(o.strange) > 0 {
		entries = entries[:o.warmStrangers(len(entries))]
	}
	listings := o.listings[:len(entries)]
	simd.TouchAll(all[len(entries):min(len(all), len(entries)+readSpan)])
	for _, i := range o.several {
		if i >= len(entries) {
			break
		}
		note := o.noteOf(entries[i].Number)
		if o.sample(note); listings[i].Count == 0 {
			o.rule.Warm(o.namesOf(note))
		}
	}

	strange, sights := o.strange, o.sights
	for i := o.rule.ReportAll(lane, listings, 0); i < len(listings); i = o.rule.ReportAll(lane, listings, i+1) {
		switch entry, note := &entries[i], o.noteOf(entries[i].Number); {
		case listings[i].Count == 1:
			o.early = append(o.early, i)
		case len(strange) > 0 && strange[0] == i:
			strange, sights = strange[1:], o.admitRun(lane, o.unread.At(i), sights, out)
		case note != nil && note.first == noName:
		case note == nil || !note.isSeveral() || entry.Stamp <= o.frontiers[lane] || entry.Stamp < note.earliest:
			o.admitRun(lane, o.unread.At(i), nil, out)
		default:
			o.listEach(lane, entry.Stamp, note)
		}
	}
	o.skipEarly(lane, out)
	for _, i := range o.strange {
		if note := o.noteOf(entries[i].Number); note != nil && note.isSeveral() {
			if names := o.namesOf(note); !slices.Contains(names, noName) && o.rule.Chained(names) {
				note.after |= whole
			}
		}
	}
	return len(entries)
}

// drawListings makes the entries' listings from their notes, and collects those that need more. It returns
// the number of entries that make a batch of a size to fit the cache.
func (o *Orderer) drawListings(entries []lane.Report, frontier protocol.Stamp) int {
	simd.TouchRing(o.ring, entries, unsafe.Offsetof(lane.Report{}.Number))
	o.strange, o.several = o.strange[:0], o.several[:0]
	work := 0
	for i := o.drawSingles(entries, 0, frontier); i < len(entries); i = o.drawSingles(entries, i+1, frontier) {
		l, note := &o.listings[i], o.noteOf(entries[i].Number)
		switch l.Count, l.After = 0, noName; {
		case note == nil:
			l.Name, l.After, o.strange = noName, noName, append(o.strange, i)
		case l.At <= frontier || l.At < note.earliest || note.first == noName:
		case note.after&whole != 0:
			l.Count, o.several = int32(countOf(note)), append(o.several, i)
		default:
			o.several = append(o.several, i)
			simd.Touch(&o.namesOf(note)[0])
			if work += countOf(note); work >= batchWork {
				entries = entries[:i+1]
			}
		}
	}
	return len(entries)
}

// drawSingles makes listings from index i on, up to and including the first that is not a timely one
// of a single pending transaction, and returns its index.
func (o *Orderer) drawSingles(entries []lane.Report, i int, frontier protocol.Stamp) int {
	for ring := o.ring; i < len(entries); i++ {
		entry, l := &entries[i], &o.listings[uint8(i)]
		at, note := entry.Stamp, &ring[entry.Number&uint64(len(ring)-1)]
		l.At, l.Name, l.After, l.Count = at, note.first, note.after, 1
		if note.number != entry.Number || note.isSeveral() || at <= frontier || at < note.earliest || note.first == noName {
			break
		}
	}
	return i
}

// warmStrangers loads the transactions of runs that have no note, and all that their searches will meet.
// It returns how many of the batch's entries to keep, for that to fit the cache.
func (o *Orderer) warmStrangers(kept int) int {
	// These are on the stack, where the collector need not watch each pointer that is stored.
	var runRoom [readSpan]*pool.Run
	var txRoom [readSpan]*pool.Tx
	runs, txs := runRoom[:len(o.strange)], txRoom[:0]
	for at, i := range o.strange {
		runs[at] = o.unread.Run(i)
	}
	// The only transaction of a run lies right after it.
	for offset := uintptr(0); offset < unsafe.Sizeof(pool.Run{})+unsafe.Sizeof(pool.Tx{}); offset += 64 {
		simd.TouchPointed(runs, 0, offset)
	}
	for at, run := range runs {
		if txs = append(txs, run.Txs...); len(txs) >= batchWork {
			o.strange, kept = o.strange[:at+1], o.strange[at]+1
			break
		}
	}
	pool.WarmTxs(txs)
	o.sights, o.guesses = slices.Grow(o.sights[:0], len(txs))[:len(txs)], o.guesses[:0]
	for _, tx := range txs {
		warmHeader(tx)
	}
	var cellRoom [3 * readSpan]*uint32
	cells := cellRoom[:0]
	for i, tx := range txs {
		s := &o.sights[i]
		s.set(o.naming.Of(tx))
		cells = append(cells, o.pending.firstCell(s.hash), o.ordered.firstCell(&s.place))
		if s.read(tx); s.linked {
			cells = append(cells, o.pending.firstCell(s.after.hash))
		}
	}
	loadEach(cells)
	for i := range o.sights {
		s := &o.sights[i]
		if slot, found := o.pending.guess(s.hash); found {
			o.guesses = append(o.guesses, order.Name(slot))
			simd.Touch(&o.pending.held[slot])
		}
		if !s.linked {
			continue
		}
		if slot, found := o.pending.guess(s.after.hash); found {
			o.guesses = append(o.guesses, order.Name(slot))
		} else {
			simd.Touch(o.ordered.firstCell(&s.after.place))
		}
	}
	o.rule.Warm(o.guesses)
	o.rule.WarmRefs(o.guesses)
	return kept
}

func warmHeader(tx *pool.Tx) {
	if header := tx.Header(); header != nil {
		simd.Load(&header[0])
		simd.Load(&header[len(header)/2])
		simd.Load(&header[len(header)-4])
	}
}

// admitRun reports a run's transactions one by one. It takes their sights, if any are given, from
// the front, and returns the rest.
func (o *Orderer) admitRun(lane int, entry lane.Entry, sights []sight, out *Ordered) []sight {
	names, txs, lasts, after := o.admitted[:0], entry.Run.Txs, entry.Number != 0 && !o.config.plain, noName
	for i, tx := range txs {
		var s *sight
		if len(sights) > 0 {
			s, sights = &sights[0], sights[1:]
		}
		at := entry.Stamp + protocol.Stamp(i)
		got, name := o.admit(lane, tx, at, s, false, out), noName
		if got.slot != order.NoSlot {
			name = o.rule.Name(got.slot)
			o.rule.Report(lane, got.slot, at)
		}
		names, lasts, after = append(names, name), lasts && got.lasts, got.after
	}
	if lasts {
		o.takeNote(entry.Number, txs, names, after)
	}
	if cap(names) != cap(o.admitted) {
		o.admitted = names
	}
	return sights
}

// listEach reports the transactions of a noted run that is not one chain, or is so no longer.
func (o *Orderer) listEach(lane int, at protocol.Stamp, note *note) {
	note.after &^= whole
	singles := o.singles[:0]
	for i, name := range o.namesOf(note) {
		if name != noName && o.rule.Holds(name) {
			singles = append(singles, order.Listing{})
			l := &singles[len(singles)-1]
			l.At, l.Name, l.Count = at+protocol.Stamp(i), name, 1
		}
	}
	if o.singles = singles; len(singles) == 0 {
		note.first = noName
	}
	o.rule.ReportAll(lane, singles, 0)
}

func (o *Orderer) skipEarly(lane int, out *Ordered) {
	early := o.early
	o.early = o.early[:0]
	if out.OutOfTurn[lane] += len(early); o.config.Unheeded.Has(lane) {
		return
	}
	for _, i := range early {
		simd.Touch(&o.unread.Run(i).Txs)
	}
	for _, i := range early {
		out.Skipped = append(out.Skipped, Skip{lane, o.unread.Run(i).Txs[0], OutOfTurn})
	}
}
