// Package history is the record of how the sequence came about: the bodies,
// segments, blocks and checkpoints in an operator's log.
//
// Recorder writes them, Scan reads them back after a restart, a Walker puts
// blocks together from them, and Writer and Read carry those to an auditor or a
// peer. A body is written once. A segment names each
// run by the address of the run's record, so all n lanes share it.
package history

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Version starts every record and every export.
const Version = 1

// What follows the tag of one transaction in a run's record.
const (
	tagRef  = 0
	tagBody = 1
	// tagLogged is followed by where the body is: its record, as a difference from
	// the last one named, and its place there.
	tagLogged = 2
	tagStub   = 3
	// A record that has one of these has nothing else.
	tagBundleStub = 4
	tagBundleBody = 5
)

// Recorder appends an operator's history to its log. It belongs to one goroutine, but for
// Final, Checkpoint and Fork. Only the pool's may give it what the pool has.
type Recorder struct {
	log     *wal.Log
	floor   wal.Loc // a restart may read nothing below
	buffer  []byte
	offsets []int
	// These are for Runs.
	runs, singles []*pool.Run
	bodies        [][]byte
	locs          []wal.Loc
}

// NewRecorder returns a Recorder of log.
func NewRecorder(log *wal.Log) *Recorder {
	return &Recorder{log: log, floor: max(log.Mark(wal.OwnerReplica), 1)}
}

// Raise notes that a restart may read nothing below floor, so that whatever is
// needed again from there is written again.
func (r *Recorder) Raise(floor wal.Loc) { r.floor = max(r.floor, floor) }

// Floor returns the address below which a restart may read nothing.
func (r *Recorder) Floor() wal.Loc { return r.floor }

// Segment logs s after any of its runs that are not logged, and sets s.Oldest. Its Triage must stand.
// With bodies set, every body held is logged too, even if it came after its run.
func (r *Recorder) Segment(s *lane.Segment, bodies bool) {
	if s.Oldest = r.log.End(); s.Triage != nil {
		if s.Triage.Oldest < r.floor {
			panic("history: a segment would name a record that a restart does not read")
		}
		s.Oldest = min(s.Oldest, s.Triage.Oldest)
	}
	runs := r.runs
	for _, run := range s.Unusual() {
		if run.Oldest() < r.floor {
			runs = append(runs, run)
		}
	}
	r.Runs(runs)
	r.runs = slices.Delete(runs, 0, len(runs))
	for _, run := range s.Unusual() {
		if bodies {
			s.Oldest = min(s.Oldest, r.Bodies(run.Txs))
		}
		s.Oldest = min(s.Oldest, run.Oldest())
	}
	r.buffer = s.AppendLogged(append(r.buffer[:0], Version))
	r.log.Append(wal.KindSegment, r.buffer)
}

// Runs logs each run that a restart would not find. It reads no body of a run of one unit, as nearly all are.
func (r *Recorder) Runs(runs []*pool.Run) {
	for _, run := range runs {
		tx := run.Txs[0]
		switch {
		case run.Oldest() >= r.floor:
		case len(run.Txs) > 1 || tx.Body == nil || tx.Record >= r.floor:
			if r.logSingles(); run.Oldest() < r.floor {
				run.SetRecord(r.run(run.Txs))
			}
		default:
			if len(r.singles) > 0 && r.singles[0].IsBundle() != run.IsBundle() {
				r.logSingles()
			}
			tx.Record = ^wal.Loc(0) // so that a repeat waits for its address
			r.singles, r.bodies = append(r.singles, run), append(r.bodies, tx.Body)
		}
	}
	r.logSingles()
}

// What a record has before its only body.
var bundlePrefix, txPrefix = []byte{Version, tagBundleBody}, []byte{Version, tagBody}

func (r *Recorder) logSingles() {
	if len(r.singles) == 0 {
		return
	}
	prefix := txPrefix
	if r.singles[0].IsBundle() {
		prefix = bundlePrefix
	}
	r.locs = r.log.AppendLater(r.locs[:0], wal.KindRun, prefix, r.bodies)
	for i, loc := range r.locs {
		run := r.singles[i]
		tx := run.Txs[0]
		tx.Loc, tx.Record, tx.Place = loc+wal.Loc(len(prefix)), loc, 0
		run.SetBodyRecord(loc)
	}
	r.singles, r.bodies = slices.Delete(r.singles, 0, len(r.singles)), slices.Delete(r.bodies, 0, len(r.bodies))
}

// Bodies logs those of the bodies held that are not logged, and returns where a
// scan must start to find them all.
func (r *Recorder) Bodies(txs []*pool.Tx) wal.Loc {
	oldest := ^wal.Loc(0)
	var unlogged []*pool.Tx
	for i, tx := range txs {
		pool.WarmAhead(txs, i)
		switch {
		case tx.Record >= r.floor:
			oldest = min(oldest, tx.Record)
		case tx.Body != nil && tx.IsBundle():
			loc, _ := r.run([]*pool.Tx{tx})
			oldest = min(oldest, loc)
		case tx.Body != nil:
			unlogged = append(unlogged, tx)
		}
	}
	for len(unlogged) > 0 {
		count := min(len(unlogged), pool.MaxRun)
		loc, _ := r.run(unlogged[:count])
		oldest, unlogged = min(oldest, loc), unlogged[count:]
	}
	return oldest
}

// run logs a list of transactions: each by its body the first time, by
// that body's place after that, and by its stub or bare reference while no body is held.
func (r *Recorder) run(txs []*pool.Tx) (loc, oldest wal.Loc) {
	b, offsets := r.buffer[:0], r.offsets[:0]
	b = append(b, Version)
	var record wal.Loc
	for _, tx := range txs {
		offset, stubTag, bodyTag := 0, byte(tagStub), byte(tagBody)
		if tx.IsBundle() {
			stubTag, bodyTag = tagBundleStub, tagBundleBody
		}
		switch {
		case tx.Bare():
			b = append(append(b, tagRef), tx.Ref[:]...)
		case tx.Body == nil:
			b = tx.AppendStub(append(b, stubTag))
		case tx.Record >= r.floor:
			b = binary.AppendUvarint(binary.AppendVarint(append(b, tagLogged), int64(tx.Record-record)), uint64(tx.Place))
			record = tx.Record
		default:
			offset = len(b) + 1
			b = append(append(b, bodyTag), tx.Body...)
		}
		offsets = append(offsets, offset)
	}
	loc = r.log.Append(wal.KindRun, b)
	oldest = loc
	for i, tx := range txs {
		if offsets[i] != 0 {
			tx.Loc, tx.Record, tx.Place = loc+wal.Loc(offsets[i]), loc, uint16(i)
		} else if tx.Body != nil {
			oldest = min(oldest, tx.Record)
		}
	}
	r.buffer, r.offsets = b, offsets
	return loc, oldest
}

// Consensus logs a record of the agreement machine.
func (r *Recorder) Consensus(record []byte) { r.log.Append(wal.KindConsensus, record) }

// Fork logs evidence.
func (r *Recorder) Fork(f *lane.Fork) { r.log.Append(wal.KindFork, f.Append([]byte{Version})) }

// Final logs a final block, with its own certificate if it has one.
func (r *Recorder) Final(b *consensus.Block, c *protocol.Certificate) {
	r.log.Append(wal.KindFinal, appendFinal([]byte{Version}, b, c))
}

func appendFinal(out []byte, b *consensus.Block, c *protocol.Certificate) []byte {
	if c == nil {
		return append(b.Append(out), 0)
	}
	return c.Append(append(b.Append(out), 1))
}

func readFinal(r *protocol.Reader) (b *consensus.Block, c *protocol.Certificate) {
	if b = consensus.ReadBlock(r); r.Uint8() == 1 {
		c = r.Certificate()
	}
	return b, c
}

// Checkpoint is all that an operator needs, besides the log from Mark on, to
// start again after Block.
type Checkpoint struct {
	Block       *consensus.Block
	Certificate *protocol.Certificate // of Block itself, or nil
	Mark        wal.Loc
	Latest      []*lane.Header // the highest seen of each lane
	Forks       []*lane.Fork
	Ledger      []byte
}

// Checkpoint logs c and moves the start of recovery to its mark. For a large one
// it waits for the disk.
func (r *Recorder) Checkpoint(c *Checkpoint) wal.Loc {
	b := appendFinal([]byte{Version}, c.Block, c.Certificate)
	b = append(binary.BigEndian.AppendUint64(b, uint64(c.Mark)), byte(len(c.Latest)))
	for _, h := range c.Latest {
		b = h.Append(b)
	}
	b = append(b, byte(len(c.Forks)))
	for _, f := range c.Forks {
		b = f.Append(b)
	}
	rest := c.Ledger
	if len(rest) > partBytes {
		b[0], rest = formSplit, r.parts(rest)
	}
	loc := r.log.Append(wal.KindCheckpoint, b, rest)
	r.log.SetMark(wal.OwnerReplica, c.Mark)
	return loc
}

func readCheckpoint(r *protocol.Reader, g *protocol.Genesis) *Checkpoint {
	c := &Checkpoint{}
	c.Block, c.Certificate = readFinal(r)
	c.Mark = wal.Loc(r.Uint64())
	for range r.Uint8() {
		h := lane.ReadHeader(r, g)
		c.Latest = append(c.Latest, &h)
	}
	for range r.Uint8() {
		c.Forks = append(c.Forks, lane.ReadFork(r, g))
	}
	c.Ledger = r.Bytes(r.Len())
	return c
}
