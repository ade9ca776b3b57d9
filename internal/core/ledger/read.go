package ledger

import (
	"math"
	"slices"
	"unsafe"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
	"tidewater/protocol/prefetch"
)

// Reading waits for memory, not for arithmetic: each entry leads to a note and a slot of the order,
// and a new one to its run, its unit and its header. So a batch of entries goes through one loop for each, and each is loaded ahead.

// readSpan is the most entries in a batch.
const readSpan = math.MaxUint8 + 1

// batchWork is about the most transactions in a batch that are looked at one by one.
const batchWork = 8 * readSpan

// reading is the scratch space of read.
type reading struct {
	notes
	unread   lane.Entries            // of the segment in hand, from the batch's first
	listings [readSpan]order.Listing // one for each of the batch's entries, which holds a place if its note does not stand for it
	unnamed  [readSpan]uint8         // the entries that hold places
	strange  []stranger
	sights   []sight // of the strangers' transactions, in order

	admitted   []order.Name // of the run that is being admitted
	unforeseen []sight
	singles    []order.Listing // of the runs that are being listed one by one
	ignored    [256]*pool.Tx   // some of this block's, by a byte of their names
	early      []int           // the entries whose listings were out of turn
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
	clear(o.sights[:cap(o.sights)]) // or they would keep their units alive
	clear(o.unforeseen[:cap(o.unforeseen)])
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
	if len(o.strange) > 0 {
		entries = entries[:o.seeStrangers(len(entries))]
	}
	listings := o.listings[:len(entries)]
	prefetch.FarList(all[len(entries):min(len(all), len(entries)+readSpan)])

	strange, sights := o.strange, o.sights
	for i := o.rule.ReportAll(lane, listings, 0); i < len(listings); i = o.rule.ReportAll(lane, listings, i+1) {
		switch {
		case listings[i].Name != noName:
			o.early = append(o.early, i)
		case len(strange) > 0 && strange[0].entry == i:
			o.admitRun(lane, entries[i], sights[:strange[0].txs], out)
			strange, sights = strange[1:], sights[strange[0].txs:]
		default:
			noted := listings
			if len(strange) > 0 {
				noted = listings[:strange[0].entry]
			}
			i = o.readNoted(lane, noted, i, out) - 1
		}
	}
	o.skipEarly(lane, out)
	return len(entries)
}

// drawListings makes the entries' listings from their notes, and collects the strangers. It returns
// the number of entries that make a batch of a size to fit the cache.
func (o *Orderer) drawListings(entries []lane.Report, frontier protocol.Stamp) int {
	prefetch.FarRing(o.ring, entries, unsafe.Offsetof(lane.Report{}.Number))
	o.strange = o.strange[:0]
	work := 0
	for _, i := range o.drawSingles(entries, frontier) {
		switch note, _ := o.noteOf(entries[i].Number); {
		case note == nil:
			o.strange = append(o.strange, stranger{entry: int(i)})
		case note.isSeveral():
			prefetch.FarLine(&o.namesOf(note)[0])
			if work += countOf(note); work >= batchWork {
				return int(i) + 1
			}
		}
	}
	return len(entries)
}

// drawSingles makes the listings of timely entries of single transactions that have notes. It gives the others
// placeholders, and returns their indexes.
func (o *Orderer) drawSingles(entries []lane.Report, frontier protocol.Stamp) []uint8 {
	ring, pages, others := o.ring, o.pages, 0
	listings := o.listings[:len(entries)]
	for i := range listings {
		number, at, l := entries[i].Number, entries[i].Stamp, &listings[i]
		place := number & uint64(len(ring)-1)
		page, note := &pages[place/pageNotes], &ring[place]
		l.At, l.Name, l.After = at, note.name, note.after
		if page.number != number/pageNotes || at < page.earliest || at <= frontier || l.Name == noName {
			l.Name, o.unnamed[uint8(others)] = noName, uint8(i)
			others++
		}
	}
	return o.unnamed[:others]
}

// readNoted reports an entry that had a note, but no listing. Frames of format 1 come in
// a row, so it goes on for as long as they do, and returns where it stopped.
func (o *Orderer) readNoted(lane int, listings []order.Listing, from int, out *Ordered) (to int) {
	entries, singles := o.unread.Reports(), o.singles[:0]
	for to = from; to < len(listings); to++ {
		if l := &listings[to]; l.Name != noName {
			if l.After != noName {
				break
			}
			singles = append(singles, *l)
			continue
		}
		at := entries[to].Stamp
		note, earliest := o.noteOf(entries[to].Number)
		if note != nil && note.name == done {
			continue
		}
		if note == nil || !note.isSeveral() || at <= o.frontiers[lane] || at < earliest {
			break
		}
		o.sample(note)
		singles = o.appendSeveral(singles, at, note)
	}
	if o.singles = singles; to > from {
		o.rule.ReportAll(lane, singles, 0)
		return to
	}
	o.admitRun(lane, entries[from], o.sightsOf(o.unread.Run(from)), out)
	return from + 1
}

// admitRun reports a run's transactions one by one, and notes it.
func (o *Orderer) admitRun(lane int, entry lane.Report, sights []sight, out *Ordered) {
	lasts := entry.Number != 0 && !o.config.plain
	if len(sights) == 1 {
		if got := o.admit(lane, &sights[0], entry.Stamp, false, out); got.name != noName && lasts {
			o.takeNote(entry.Number, got, o.earliestOf(&sights[0], got.name))
		}
		return
	}
	names, earliest := o.admitted[:0], protocol.Stamp(0)
	for i := range sights {
		name := o.admit(lane, &sights[i], entry.Stamp+protocol.Stamp(i), false, out).name
		names, lasts, earliest = append(names, name), lasts && name != noName, max(earliest, o.earliestOf(&sights[i], name)-protocol.Stamp(i))
	}
	if o.admitted = names; lasts {
		o.noteSeveral(entry.Number, names, earliest)
	}
}

// earliestOf returns the stamp from which a note may stand for a unit.
func (o *Orderer) earliestOf(s *sight, name order.Name) protocol.Stamp {
	if name == done {
		return 0
	}
	return o.earliestStamp(s.expiry)
}

// appendSeveral appends the listings of a noted run of several transactions.
func (o *Orderer) appendSeveral(listings []order.Listing, at protocol.Stamp, note *note) []order.Listing {
	names := o.namesOf(note)
	for len(names) > 0 && !o.rule.Holds(names[0]) {
		names, at = names[1:], at+1
	}
	if len(names) == 0 {
		note.name, note.after = done, noName
	}
	from := len(listings)
	listings = slices.Grow(listings, len(names))[:from+len(names)]
	for i, name := range names {
		l := &listings[from+i]
		l.At, l.Name, l.After = at+protocol.Stamp(i), name, noName
	}
	return listings
}

func (o *Orderer) skipEarly(lane int, out *Ordered) {
	early := o.early
	o.early = o.early[:0]
	if out.OutOfTurn[lane] += len(early); o.config.Unheeded.Has(lane) {
		return
	}
	for _, i := range early {
		prefetch.FarLine(&o.unread.Run(i).Txs)
	}
	for _, i := range early {
		out.Skipped = append(out.Skipped, Skip{lane, o.unread.Run(i).Txs[0], OutOfTurn})
	}
}
