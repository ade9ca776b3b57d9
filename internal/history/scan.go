package history

import (
	"errors"
	"fmt"
	"maps"

	"tidewater/internal/consensus"
	"tidewater/internal/lane"
	"tidewater/internal/pool"
	"tidewater/internal/wal"
	"tidewater/protocol"
)

// Scanner rebuilds what a Recorder wrote. A nil callback skips its records.
type Scanner struct {
	Genesis *protocol.Genesis
	// Resolve makes a run from a mention that has its items.
	Resolve func(pool.Mention) *pool.Run

	Segment    func(*lane.Segment)
	Fork       func(*lane.Fork)
	Consensus  func(record []byte) error
	Final      func(*consensus.Block, *protocol.Certificate) error
	Checkpoint func(*Checkpoint)

	runs map[wal.Loc]*pool.Run
}

// Scan reads the log from an address to its end. It leaves out segments whose
// runs lie before that address: no mark passes the runs of one still needed.
func (s *Scanner) Scan(log *wal.Log, from wal.Loc) error {
	if s.runs == nil {
		s.runs = map[wal.Loc]*pool.Run{}
	}
	return log.ScanKinds(from, wal.KindRun, wal.KindFork, s.visit)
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
	r := open(record)
	return readCheckpoint(r, g), r.Err()
}

func (s *Scanner) visit(record wal.Record) error {
	if record.Kind == wal.KindConsensus {
		if s.Consensus == nil {
			return nil
		}
		return s.Consensus(record.Data)
	}
	r := open(record)
	switch {
	case record.Kind == wal.KindRun:
		s.run(r, record)
	case record.Kind == wal.KindSegment:
		s.segment(r, record.Loc)
	case record.Kind == wal.KindFork && s.Fork != nil:
		if f := lane.ReadFork(r, s.Genesis); r.Err() == nil {
			s.Fork(f)
		}
	case record.Kind == wal.KindFinal && s.Final != nil:
		if b, c := readFinal(r); r.Err() == nil {
			return s.Final(b, c)
		}
	case record.Kind == wal.KindCheckpoint:
		if c := readCheckpoint(r, s.Genesis); r.Err() == nil {
			maps.DeleteFunc(s.runs, func(loc wal.Loc, _ *pool.Run) bool { return loc < c.Mark })
			s.Checkpoint(c)
		}
	}
	if err := r.Err(); err != nil {
		return fmt.Errorf("cannot read the record at log address %d: %w", record.Loc, err)
	}
	return nil
}

func (s *Scanner) run(r *protocol.Reader, record wal.Record) {
	var items []pool.Item
	var locs []wal.Loc
	var earlier wal.Loc
	oldest := record.Loc
	for r.Len() > 0 && r.Err() == nil && len(items) < pool.MaxRun {
		tag := r.Uint8()
		locs = append(locs, record.Loc+wal.Loc(len(record.Data)-r.Len()))
		if tag != tagLogged {
			items = append(items, pool.ReadItem(r, s.Genesis, tag == tagBody))
			continue
		}
		earlier += wal.Loc(pool.Varint(r))
		run, place := s.runs[earlier], pool.Uvarint(r)
		if run == nil || place >= uint64(len(run.Txs)) {
			// Its record lies before the scan. The bodies here may still be needed.
			items, oldest = append(items, pool.Item{}), 0
			continue
		}
		items, oldest = append(items, pool.Item{Ref: run.Txs[place].Ref}), min(oldest, earlier)
	}
	if r.Finish() != nil || len(items) == 0 {
		r.Fail(errors.New("a run is empty or too long"))
		return
	}
	run := s.Resolve(pool.MentionOf(items))
	run.Loc, run.Oldest = record.Loc, oldest
	for i, tx := range run.Txs {
		if items[i].Body != nil {
			tx.Loc, tx.Record, tx.Place = locs[i], record.Loc, uint16(i)
		}
	}
	s.runs[record.Loc] = run
}

func (s *Scanner) segment(r *protocol.Reader, at wal.Loc) {
	h := lane.ReadHeader(r, s.Genesis)
	entries := make([]lane.Entry, r.Fit(pool.Uvarint(r), 2, lane.MaxSegmentTxs))
	var stamp protocol.Stamp
	var loc wal.Loc
	for i := range entries {
		stamp += protocol.Stamp(pool.Uvarint(r))
		loc += wal.Loc(pool.Varint(r))
		if entries[i] = (lane.Entry{Stamp: stamp, Run: s.runs[loc]}); entries[i].Run == nil || entries[i].Run.Oldest == 0 {
			return
		}
		// The run may have been logged again since, with its bodies, but the entry names this record.
		at = min(at, loc, entries[i].Run.Oldest)
	}
	segment, err := lane.Assemble(h, entries)
	if r.Fail(err); r.Err() == nil {
		segment.Oldest = at
		s.Segment(segment)
	}
}
