package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tidewater/internal/ahead"
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Scanner rebuilds what a Recorder wrote. A nil callback skips its records.
type Scanner struct {
	Genesis *protocol.Genesis
	// Resolve takes a draft, and returns the run that stands for it.
	Resolve func(draft *pool.Run) *pool.Run
	// Hurry spreads the hashing over every core. A call of Segment may then follow later calls of Resolve and Consensus.
	Hurry bool

	Segment    func(*lane.Segment)
	Fork       func(*lane.Fork)
	Consensus  func(record []byte) error
	Final      func(*consensus.Block, *protocol.Certificate) error
	Checkpoint func(*Checkpoint)

	runs    runsByAddress
	parts   []wal.Record // of the checkpoint that comes next
	outline bool         // runs are left empty, and segments without entries
	stubs   bool         // only the header of a bundle is read, which is all that segments sign
	trusted wal.Loc      // unless zero, an outline takes the segments from here on to have their runs
	// A scan that hurries puts segments off, and rebuilds many side by side.
	putOff      []wal.Record
	putOffBytes int
}

// maxPutOff is about a tenth of a second of a burst's segments, whose runs are still in the cache.
const maxPutOff = 1 << 20

// Scan reads the log from an address to its end. It leaves out segments whose
// runs lie before that address: no mark passes the runs of one still needed.
func (s *Scanner) Scan(log *wal.Log, from wal.Loc) error {
	if s.runs == nil {
		s.runs = runsByAddress{}
	}
	if s.Hurry {
		err := log.ScanAhead(from, wal.KindRun, wal.KindFork, s.prepare)
		return cmp.Or(s.rebuildPutOff(), err)
	}
	return log.ScanKinds(from, wal.KindRun, wal.KindFork, func(record wal.Record) error { return s.prepare(record)() })
}

// prepare hashes a run's bodies, which is most of a scan's work, on any goroutine.
func (s *Scanner) prepare(record wal.Record) func() error {
	if record.Kind != wal.KindRun {
		return func() error { return s.visit(record) }
	}
	logged, err := s.readRun(record)
	return func() error {
		if err == nil {
			s.run(logged, record.Loc)
		}
		return unreadable(record, err)
	}
}

func unreadable(record wal.Record, err error) error {
	if err != nil {
		return fmt.Errorf("cannot read the record at log address %d: %w", record.Loc, err)
	}
	return nil
}

func open(record wal.Record) *protocol.Reader {
	r := protocol.NewReader(record.Data)
	if version := r.Uint8(); version != Version {
		r.Fail(fmt.Errorf("it has version %d, and this program reads version %d", version, Version))
	}
	return r
}

// ReadCheckpoint returns the checkpoint that Recorder.Checkpoint logged at loc.
func ReadCheckpoint(log *wal.Log, g *protocol.Genesis, loc wal.Loc) (*Checkpoint, error) {
	record, err := log.Read(loc)
	if err != nil {
		return nil, err
	}
	return wholeCheckpoint(record, g, log.Read)
}

var errPartUnseen = errors.New("a part of a checkpoint is damaged, or lies before the scan")

// checkpoint passes over one that lacks a part, as if it were damaged itself.
func (s *Scanner) checkpoint(record wal.Record) error {
	if hasForm(record, formPart) {
		s.parts = append(s.parts, record)
		return nil
	}
	c, err := wholeCheckpoint(record, s.Genesis, func(loc wal.Loc) (wal.Record, error) {
		if i := slices.IndexFunc(s.parts, func(part wal.Record) bool { return part.Loc == loc }); i >= 0 {
			return s.parts[i], nil
		}
		return wal.Record{}, errPartUnseen
	})
	if s.parts = nil; errors.Is(err, errPartUnseen) {
		return nil
	}
	if err == nil {
		s.runs.forgetBelow(c.Mark)
		s.Checkpoint(c)
	}
	return err
}

// rebuildPutOff must come before anything that depends on the segments so far, or forgets their runs.
func (s *Scanner) rebuildPutOff() error {
	records := s.putOff
	s.putOff, s.putOffBytes = nil, 0
	// The callback may change the runs, so it waits for all.
	for _, deliver := range slices.Collect(ahead.Map(slices.Values(records), s.prepareSegment)) {
		if err := deliver(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scanner) prepareSegment(record wal.Record) func() error {
	r := open(record)
	segment := s.segment(r, record.Loc)
	return func() error {
		if segment != nil {
			s.Segment(segment)
		}
		return unreadable(record, r.Err())
	}
}

func (s *Scanner) visit(record wal.Record) error {
	switch {
	case record.Kind == wal.KindConsensus && s.Consensus != nil:
		return s.Consensus(record.Data)
	case record.Kind == wal.KindConsensus, record.Kind == wal.KindFinal && s.Final == nil:
		return nil
	case record.Kind == wal.KindSegment && !s.Hurry:
		return s.prepareSegment(record)()
	case record.Kind == wal.KindSegment:
		if s.putOff, s.putOffBytes = append(s.putOff, record), s.putOffBytes+len(record.Data); s.putOffBytes < maxPutOff {
			return nil
		}
	}
	if len(s.putOff) > 0 {
		if err := s.rebuildPutOff(); err != nil {
			return err
		}
	}
	if record.Kind == wal.KindCheckpoint {
		return unreadable(record, s.checkpoint(record))
	}
	r := open(record)
	switch {
	case record.Kind == wal.KindFork && s.Fork != nil:
		if f := lane.ReadFork(r, s.Genesis); r.Err() == nil {
			s.Fork(f)
		}
	case record.Kind == wal.KindFinal:
		if b, c := readFinal(r); r.Err() == nil {
			return s.Final(b, c)
		}
	}
	return unreadable(record, r.Err())
}

// loggedRun is a run's record, as far as it can be read without the records before it.
type loggedRun struct {
	// It has either a draft or items.
	draft    *pool.Run
	items    []pool.Item
	borrowed []borrowedItem
	offsets  []uint32 // of each body in the record, or zero
}

// borrowedItem says that the item at index is the one at a place in an earlier record.
type borrowedItem struct {
	index  int
	record wal.Loc
	place  uint64
}

// itemBuffers saves a list that most runs need only until they are drafted.
var itemBuffers = sync.Pool{New: func() any { return new([pool.MaxRun]pool.Item) }}

func (s *Scanner) readRun(record wal.Record) (run loggedRun, err error) {
	buffer := itemBuffers.Get().(*[pool.MaxRun]pool.Item)
	defer itemBuffers.Put(buffer)
	var earlier wal.Loc
	r, count := open(record), 0
	for ; r.Len() > 0 && r.Err() == nil && count < pool.MaxRun; count++ {
		tag := r.Uint8()
		if !s.stubs {
			run.offsets = append(run.offsets, 0)
			if tag == tagBody || tag == tagBundleBody {
				run.offsets[count] = uint32(len(record.Data) - r.Len())
			}
		}
		if tag == tagLogged {
			earlier += wal.Loc(r.Varint())
			run.borrowed, buffer[count] = append(run.borrowed, borrowedItem{count, earlier, r.Uvarint()}), pool.Item{}
			continue
		}
		switch {
		case tag == tagBody && s.outline:
			r.Tx()
		case tag == tagBody:
			buffer[count] = pool.ReadItem(r, s.Genesis, pool.Bodies)
		case tag == tagBundleBody && s.outline:
			r.Bundle()
		case tag == tagBundleBody && s.stubs:
			if bundle := r.Bundle(); r.Err() == nil {
				buffer[count] = pool.HeaderItem(bundle.Header())
			}
		case tag == tagBundleBody:
			buffer[count] = pool.ReadLoggedBundle(r, s.Genesis)
		case tag == tagBundleStub:
			buffer[count] = pool.ReadItem(r, s.Genesis, pool.BundleStub)
		case tag == tagStub:
			buffer[count] = pool.ReadItem(r, s.Genesis, pool.Stubs)
		default:
			buffer[count] = pool.ReadItem(r, s.Genesis, pool.Refs)
		}
	}
	if r.Finish() != nil || count == 0 {
		r.Fail(errors.New("a run is empty or too long"))
		return run, r.Err()
	}
	if s.outline {
		return run, nil
	}
	if run.borrowed == nil {
		run.draft = pool.Draft(buffer[:count]...)
	} else {
		run.items = slices.Clone(buffer[:count])
	}
	return run, nil
}

func (s *Scanner) run(logged loggedRun, loc wal.Loc) {
	oldest := loc
	for _, b := range logged.borrowed {
		if run := s.runs.get(b.record).run; run != nil && s.outline {
			oldest = min(oldest, b.record)
		} else if run != nil && b.place < uint64(len(run.Txs)) {
			logged.items[b.index], oldest = run.Txs[b.place].Stub(), min(oldest, b.record)
		} else {
			oldest = 0 // Its record lies before the scan. The bodies here may still be needed.
		}
	}
	if s.outline {
		run := new(pool.Run)
		run.SetRecord(loc, oldest)
		s.runs.set(loc, oldest, run)
		return
	}
	if logged.items != nil {
		logged.draft = pool.Draft(logged.items...)
	}
	body := logged.draft.Txs[0].Body
	run := s.Resolve(logged.draft)
	if body.Bundle() != nil {
		run.Txs[0].Body = body // an earlier copy may have other signatures than the one at this place
	}
	if run.Bare == logged.draft.Bare { // or else later segments must go on naming the record that has its stubs
		run.SetRecord(loc, oldest)
	}
	for i, offset := range logged.offsets {
		if tx := run.Txs[i]; offset != 0 {
			tx.Loc, tx.Record, tx.Place = loc+wal.Loc(offset), loc, uint16(i)
		}
	}
	s.runs.set(loc, oldest, run)
}

// segment changes nothing. It returns nil if a run lies before the scan.
func (s *Scanner) segment(r *protocol.Reader, at wal.Loc) *lane.Segment {
	h := lane.ReadHeader(r, s.Genesis)
	if s.trusted != 0 && at >= s.trusted {
		return &lane.Segment{Header: h, Hash: h.Sum(), Oldest: at}
	}
	entries := make([]lane.Entry, r.Fit(r.Uvarint(), 2, lane.MaxSegmentTxs))
	var stamp protocol.Stamp
	var loc wal.Loc
	for i := range entries {
		stamp += protocol.Stamp(r.Uvarint())
		loc += wal.Loc(r.Varint())
		named := s.runs.get(loc)
		if entries[i], at = (lane.Entry{Stamp: stamp, Run: named.run}), min(at, named.oldest); named.run == nil || at == 0 {
			return nil
		}
	}
	if s.outline {
		return &lane.Segment{Header: h, Hash: h.Sum(), Oldest: at}
	}
	segment, err := lane.Assemble(h, entries)
	if r.Fail(err); r.Err() != nil {
		return nil
	}
	segment.Oldest = at
	return segment
}
