package ledger

import (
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
const readSpan = 256

// reading is the scratch space of read.
type reading struct {
	notes
	kept        [readSpan]*note // where each entry's note is
	copies      [readSpan]note
	guesses     []order.Name              // of the slots that those lookups will find
	admitted    []order.Name              // of the run that is being admitted
	ignored     map[*pool.Tx]bool         // in this block
	strange     []lane.Entry              // the batch's entries that have no note
	lookups     []lookup                  // of their transactions that have no word, in order
	firsts      [readSpan + 24]order.Name // of the copies, to be loaded ahead
	batch       []lane.Entry
	predecessor protocol.Ref    // that is being looked up; a local would be allocated
	listings    []order.Listing // that the order has yet to be given
	sources     []source
	early       []*pool.Run // whose listings were out of turn
}

// source ties a listing that the order may refuse to the batch's entry that it came from.
type source struct{ listing, entry int32 }

// cursor is a place in one lane's new segments.
type cursor struct {
	segments  []*lane.Segment
	entry, tx int
}

func (c *cursor) stamp() protocol.Stamp {
	return c.segments[0].Entries[c.entry].Stamp + protocol.Stamp(c.tx)
}

// read reports a block's entries.
func (o *Orderer) read(segments [][]*lane.Segment, out *Ordered) {
	o.interleave(segments, func(lane int, c *cursor) {
		c.entry += o.readBatch(lane, c.segments[0].Entries[c.entry:], out)
	})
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
		case c.entry == len(segment.Entries):
			o.frontiers[lane] = max(o.frontiers[lane], segment.Frontier)
			c.segments, c.entry = c.segments[1:], 0
		case c.tx == len(segment.Entries[c.entry].Run.Txs):
			c.entry, c.tx = c.entry+1, 0
		default:
			return c.stamp()
		}
	}
	return finished
}

// readBatch reports some of the first entries, and returns how many.
func (o *Orderer) readBatch(lane int, all []lane.Entry, out *Ordered) int {
	entries := all[:o.copyNotes(all[:min(len(all), readSpan)])]
	o.warmStrangers()

	o.batch = entries
	lookups, frontier := o.lookups, o.frontiers[lane]
	for i, entry := range entries {
		if i%8 == 0 { // a few at a time, so that they load while this loop works
			o.rule.Warm(o.firsts[i+16:][:8])
		}
		switch note := &o.copies[i]; {
		case !note.taken:
			lookups = o.admitRun(lane, entry, lookups, out)
		case note.first == noName:
		case entry.Stamp <= frontier || entry.Stamp < note.earliest:
			o.admitRun(lane, entry, nil, out)
		case countOf(note) == 1:
			if note.follows {
				o.sources = append(o.sources, source{int32(len(o.listings)), int32(i)})
			}
			o.listings = append(o.listings, order.Listing{At: entry.Stamp, Name: note.first, Count: 1, Follows: note.follows, After: note.after})
		case note.names&whole == 0:
			o.listEach(entry.Stamp, note)
		case o.rule.Holds(note.first):
			o.sample(note)
			o.sources = append(o.sources, source{int32(len(o.listings)), int32(i)})
			o.listings = append(o.listings, order.Listing{At: entry.Stamp, Name: note.first, Count: int32(countOf(note))})
		case slices.ContainsFunc(o.namesOf(note), o.rule.Holds):
			o.kept[i].names &^= whole
			o.listEach(entry.Stamp, note)
		default:
			o.kept[i].first = noName
		}
	}
	o.report(lane)
	o.skipEarly(lane, out)
	for _, entry := range o.strange {
		if note := o.noteOf(entry.Number); note.taken && countOf(note) > 1 {
			if names := o.namesOf(note); !slices.Contains(names, noName) && o.rule.Chained(names) {
				note.names |= whole
			}
		}
	}
	return len(entries)
}

// copyNotes copies the entries' notes, and collects the runs that have none. It returns the number
// of entries that make a batch of a size to fit the cache.
func (o *Orderer) copyNotes(entries []lane.Entry) (taken int) {
	for i, entry := range entries {
		o.kept[i] = o.noteOf(entry.Number)
	}
	for i, kept := range o.kept[:len(entries)] {
		o.copies[i], o.firsts[i] = *kept, kept.first
	}
	for i := range entries {
		if !o.copies[i].taken {
			entries[i].Run.WarmName()
		}
	}
	o.rule.Warm(o.firsts[:16])
	o.strange = o.strange[:0]
	for work := 0; taken < len(entries) && work < 8*readSpan; taken++ {
		if note := &o.copies[taken]; !note.taken {
			o.strange = append(o.strange, entries[taken])
			work += len(entries[taken].Run.Txs)
		} else if note.names&whole == 0 {
			simd.Touch(&o.namesOf(note)[0])
			work += countOf(note)
		}
	}
	return taken
}

// warmStrangers loads the transactions of runs that have no note, and where their searches begin.
func (o *Orderer) warmStrangers() {
	o.lookups = o.lookups[:0]
	for _, entry := range o.strange {
		simd.Touch(unsafe.SliceData(entry.Run.Txs))
	}
	for _, entry := range o.strange {
		simd.TouchPointed(entry.Run.Txs, 0, unsafe.Offsetof(pool.Tx{}.Ref))
		simd.TouchPointed(entry.Run.Txs, 0, unsafe.Offsetof(pool.Tx{}.ID))
	}
	for _, entry := range o.strange {
		for _, tx := range entry.Run.Txs {
			o.lookups = append(o.lookups, lookup{})
			l := &o.lookups[len(o.lookups)-1]
			l.set(o.naming.Of(tx))
			o.pending.warm(l.hash)
			if header := tx.Header(); header != nil {
				simd.Touch(&header[0])
				simd.Touch(&header[len(header)/2])
				simd.Touch(&header[len(header)-1])
			}
		}
	}
	o.guesses = o.guesses[:0]
	for i := range o.lookups {
		if slot, found := o.pending.guess(o.lookups[i].hash); found {
			o.guesses = append(o.guesses, order.Name(slot))
		} else {
			o.ordered.warm(&o.lookups[i].place)
		}
	}
	o.rule.Warm(o.guesses)
}

// admitRun lists a run's transactions one by one. It takes their lookups, if any are given, from
// the front, and returns the rest.
func (o *Orderer) admitRun(lane int, entry lane.Entry, lookups []lookup, out *Ordered) []lookup {
	names, lasts := o.admitted[:0], entry.Number != 0 && !o.config.plain
	var link link
	for i, tx := range entry.Run.Txs {
		var l *lookup
		if len(lookups) > 0 {
			l, lookups = &lookups[0], lookups[1:]
		}
		at := entry.Stamp + protocol.Stamp(i)
		got, name := o.admit(lane, tx, at, l, false, out), noName
		if got.slot != order.NoSlot {
			name = o.rule.Name(got.slot)
			o.listings = append(o.listings, order.Listing{At: at, Name: name, Count: 1})
		}
		names, lasts, link = append(names, name), lasts && got.lasts, got.link
	}
	if note := o.noteOf(entry.Number); lasts && !note.taken {
		o.takeNote(entry.Run, names, link, note)
	}
	o.admitted = names
	return lookups
}

// listEach lists the transactions of a noted run that is not one chain.
func (o *Orderer) listEach(at protocol.Stamp, note *note) {
	o.sample(note)
	listings := o.listings
	for i, name := range o.namesOf(note) {
		if name != noName {
			listings = append(listings, order.Listing{At: at + protocol.Stamp(i), Name: name, Count: 1})
		}
	}
	o.listings = listings
}

// report hands the order the listings so far. It sets aside those that are out of turn, and takes apart those whose chain is cut.
func (o *Orderer) report(lane int) {
	sources := o.sources
	for next := o.rule.ReportAll(lane, o.listings); next < len(o.listings); next += 1 + o.rule.ReportAll(lane, o.listings[next+1:]) {
		for int(sources[0].listing) != next {
			sources = sources[1:]
		}
		entry, note := o.batch[sources[0].entry], o.kept[sources[0].entry]
		if o.listings[next].Follows {
			entry.Run.WarmName()
			o.early = append(o.early, entry.Run)
			continue
		}
		note.names &^= whole
		for i, name := range o.namesOf(note) {
			if o.rule.Holds(name) {
				o.rule.Report(lane, name.Slot(), entry.Stamp+protocol.Stamp(i))
			}
		}
	}
	o.listings, o.sources = o.listings[:0], o.sources[:0]
}

func (o *Orderer) skipEarly(lane int, out *Ordered) {
	for _, run := range o.early {
		simd.Touch(unsafe.SliceData(run.Txs))
	}
	for _, run := range o.early {
		out.Skipped = append(out.Skipped, Skip{lane, run.Txs[0], OutOfTurn})
	}
	clear(o.early)
	o.early = o.early[:0]
}
