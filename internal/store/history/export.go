package history

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"tidewater/internal/core/pool"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// An export is the magic, the version, and frames of a kind, a four-byte length
// and that many bytes. The frames before a block's own belong to it.
const (
	magic         = "tidewater reports"
	maxFrameBytes = wal.MaxRecordBytes

	frameSegment    = 1
	frameBlock      = 2
	frameCheckpoint = 3 // several are joined
	frameFork       = 4
	frameForget     = 5 // no later segment names a run that came before
	frameEnd        = 6
	frameParent     = 7 // only in a copy
	// These two are only in a condensed bundle or a numbering copy, in place of frameSegment.
	frameRuns      = 8
	frameCondensed = 9
)

var errDone = errors.New("the export is complete")

// Writer encodes blocks as an export.
type Writer struct {
	// Room is the memory that it, and so its reader, may use. It is FullRoom at first.
	Room int

	w         *bufio.Writer
	copy      bool
	condenser *condenser

	next    uint64 // the height that would follow with no hole
	started bool   // a certified checkpoint has been sent since the last hole
	forks   map[[2]uint64]bool
	sent    map[*pool.Run]pool.Form
	recent  pool.Memo[pool.Form] // in front of sent
	sentTxs int
	buffer  []byte
}

// NewWriter returns a Writer for auditors. Of the checkpoints it includes those
// up to the first with a certificate, at the start and after each hole.
func NewWriter(w io.Writer) *Writer {
	e := &Writer{Room: FullRoom, w: bufio.NewWriterSize(w, 1<<18), forks: map[[2]uint64]bool{}, sent: map[*pool.Run]pool.Form{}}
	_, _ = e.w.Write(append([]byte(magic), Version)) // a bufio.Writer's error is sticky
	return e
}

// NewCopier returns a Writer for another operator. A copy has every checkpoint,
// and its first block's parent, without which that block could not be checked.
func NewCopier(w io.Writer) *Writer {
	e := NewWriter(w)
	e.copy = true
	return e
}

// Write adds a block, which must be above the last.
func (e *Writer) Write(b Block) error {
	if b.Block.Height != e.next {
		if e.started = false; e.copy {
			_ = e.frame(frameParent, b.Parent.Append(nil))
		}
	}
	e.next = b.Block.Height + 1
	e.forgetIfFull()
	for _, segments := range b.Segments {
		for _, s := range segments {
			if e.condenser != nil {
				e.condense(s, b.Block.Watermark())
				continue
			}
			e.buffer = s.Pack(e.buffer[:0], func(i int) pool.Form {
				s.Entries.WarmAhead(i)
				return e.form(s.Entries.Run(i), s.Spelling())
			})
			_ = e.frame(frameSegment, e.buffer)
		}
	}
	if b.Checkpoint != nil && (e.copy || !e.started) {
		for part := range slices.Chunk(b.Checkpoint, maxFrameBytes) {
			_ = e.frame(frameCheckpoint, part)
		}
		e.started = b.Certificate != nil
		clear(e.forks) // whoever starts here must learn of them too
	}
	for _, f := range b.Forks {
		if name := [2]uint64{uint64(f.Low.Lane), f.Low.Height}; !e.forks[name] {
			_ = e.frame(frameFork, f.Append(nil))
			e.forks[name] = true
		}
	}
	return e.frame(frameBlock, appendFinal(e.buffer[:0], b.Block, b.Certificate))
}

// forgetIfFull leaves a condensed bundle alone, which is short, and which release 0.6.0 must be able to read.
func (e *Writer) forgetIfFull() {
	runs, c := len(e.sent), e.condenser
	if c != nil {
		runs = len(c.numbers)
	}
	if c != nil && c.stubs != nil || weighRuns(runs, e.sentTxs) <= e.Room/2 {
		return
	}
	if c != nil {
		e.condenser = newCondenser(nil)
	}
	e.recent.Clear()
	clear(e.sent)
	e.sentTxs = 0
	_ = e.frame(frameForget, nil)
}

// Close marks the export as complete. Read refuses one that was never closed.
func (e *Writer) Close() error { return cmp.Or(e.frame(frameEnd, nil), e.w.Flush()) }

// Flush passes on the blocks written so far.
func (e *Writer) Flush() error { return e.w.Flush() }

func (e *Writer) frame(kind byte, data []byte) error {
	_, _ = e.w.Write(binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(data))))
	_, err := e.w.Write(data)
	return err
}

func (e *Writer) form(run *pool.Run, spelling pool.Form) pool.Form {
	if form, _ := e.recent.Get(run.Number()); form >= spelling {
		return pool.Named
	}
	if e.recent.Put(run.Number(), spelling); e.sent[run] >= spelling {
		return pool.Named
	}
	e.sent[run] = spelling
	e.sentTxs += len(run.Txs)
	return spelling
}

// Export writes the blocks with heights in [from, to] that the log's owner ordered
// itself. start is the address of a checkpoint below from, or 0 to read the whole
// log. If retention has deleted their start, it fails with CodePruned and writes
// nothing. Damage only makes a hole: the export is finished, and then the first
// damage is returned.
func Export(w io.Writer, log *wal.Log, g *protocol.Genesis, start wal.Loc, from, to uint64) error {
	if start != 0 {
		c, err := ReadCheckpoint(log, g, start)
		if err != nil {
			return err
		}
		start, from = c.Mark, max(from, c.Block.Height+1)
	}
	if log.Pruned() && start < log.First() {
		return protocol.Errorf(protocol.CodePruned, "this operator has deleted the reports of block %d", from)
	}
	out := NewWriter(w)
	walker := NewWalker(g, from, false, func(b Block) error {
		if b.Block.Height > to {
			return errDone
		}
		return out.Write(b)
	})
	for {
		err := log.ScanKinds(start, wal.KindRun, wal.KindFork, walker.Take)
		if damage, ok := errors.AsType[*wal.DamageError](err); ok {
			start, walker.flaw = damage.Resume, cmp.Or(walker.flaw, err)
		} else if err == nil || errors.Is(err, errDone) {
			return errors.Join(walker.flaw, out.Close())
		} else {
			return errors.Join(walker.flaw, err)
		}
	}
}
