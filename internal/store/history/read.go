package history

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// Block is a final block with the reports that it adds.
type Block struct {
	Block *consensus.Block
	// Parent is the block before. An export for auditors may leave it nil.
	Parent *consensus.Block
	// Segments are each lane's, oldest first. Their transactions have no bodies.
	Segments [][]*lane.Segment
	// Certificate is nil if the block became final through a descendant.
	Certificate *protocol.Certificate
	// Checkpoint is the ledger's, for the first blocks in an export that took one.
	Checkpoint []byte
	// Forks is the evidence that the operator came by around this block.
	Forks []*lane.Fork
}

func (b Block) lacksCheckpoint() bool {
	return b.Checkpoint == nil && b.Certificate != nil && b.Certificate.Result.HasCheckpoint()
}

type reader struct {
	g    *protocol.Genesis
	runs *pool.Index
	next Block
	load load
	// A segment keeps no part of these, so each uses the same room.
	packed       lane.Packed
	segmentFrame bytes.Buffer

	// These are for condensed frames, which are refused if stubs is nil.
	stubs    *Stubs
	numbered []*pool.Run
	position uint64
	expanded int
	feedErr  error
}

// Read decodes what one Writer or several in turn wrote, and calls visit for each block in order. It
// checks that entries match their headers. Signatures, and that segments and
// blocks chain, are for the caller to check.
func Read(source io.Reader, g *protocol.Genesis, visit func(Block) error) error {
	return readAll(source, g, nil, nil, visit)
}

func readAll(source io.Reader, g *protocol.Genesis, stubs *Stubs, admit func(bytes int) error, visit func(Block) error) error {
	in := bufio.NewReaderSize(source, 1<<16)
	for {
		if err := readOne(in, g, stubs, admit, visit); err != nil {
			return err
		}
		if _, err := in.Peek(1); err != nil {
			return nil //nolint:nilerr // The export was whole.
		}
	}
}

func readOne(in io.Reader, g *protocol.Genesis, stubs *Stubs, admit func(bytes int) error, visit func(Block) error) error {
	start := make([]byte, len(magic)+1)
	if _, err := io.ReadFull(in, start); err != nil || string(start) != magic+string(rune(Version)) {
		return errors.Join(fmt.Errorf("not an export of reports of version %d", Version), err)
	}
	d := &reader{g: g, stubs: stubs, load: load{admit: admit}, runs: pool.NewIndex(), next: Block{Segments: make([][]*lane.Segment, g.N())}}
	for {
		kind, data, err := d.readFrame(in)
		if err != nil {
			return err
		}
		if kind == frameEnd {
			return nil
		}
		r := protocol.NewReader(data)
		if d.frame(kind, r); d.feedErr != nil {
			return d.feedErr
		} else if r.Finish() != nil {
			return fmt.Errorf("malformed reports: %w", r.Finish())
		}
		if kind == frameBlock {
			if err := visit(d.next); err != nil {
				return err
			}
			d.next, d.load.block = Block{Parent: d.next.Block, Segments: make([][]*lane.Segment, g.N())}, 0
			if stubs != nil && stubs.streams {
				d.expanded = 0
			}
		}
	}
}

func (d *reader) readFrame(in io.Reader) (kind byte, data []byte, err error) {
	var head [5]byte
	if _, err = io.ReadFull(in, head[:]); err == nil {
		size := int64(binary.BigEndian.Uint32(head[1:]))
		if size > maxFrameBytes {
			return 0, nil, fmt.Errorf("a frame of the reports has %d bytes, over the limit of %d", size, maxFrameBytes)
		} else if err := d.load.expect(head[0], int(size)); err != nil {
			return 0, nil, err
		}
		buffer := &d.segmentFrame
		if buffer.Reset(); head[0] != frameSegment {
			buffer = bytes.NewBuffer(make([]byte, 0, min(size, 1<<16)+bytes.MinRead))
		}
		if _, err = io.CopyN(buffer, in, size); err == nil {
			return head[0], buffer.Bytes(), nil
		}
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return 0, nil, fmt.Errorf("the reports are cut short: %w", err)
}

func (d *reader) frame(kind byte, r *protocol.Reader) {
	if kind >= frameRuns && d.stubs == nil {
		r.Fail(fmt.Errorf("unknown frame %d", kind))
		return
	}
	switch kind {
	case frameRuns:
		d.condensedRuns(r)
	case frameCondensed:
		d.condensedSegment(r)
	case frameSegment:
		d.segment(r)
	case frameBlock:
		if d.next.Block, d.next.Certificate = readFinal(r); r.Err() == nil && len(d.next.Block.Cut) != d.g.N() {
			r.Fail(errors.New("a block is of another network"))
		}
	case frameParent:
		if d.next.Parent = consensus.ReadBlock(r); r.Err() == nil && len(d.next.Parent.Cut) != d.g.N() {
			r.Fail(errors.New("a block is of another network"))
		}
	case frameCheckpoint:
		d.next.Checkpoint = append(d.next.Checkpoint, r.Bytes(r.Len())...)
	case frameFork:
		d.next.Forks = append(d.next.Forks, lane.ReadFork(r, d.g))
	case frameForget:
		if slices.ContainsFunc(d.next.Segments, func(s []*lane.Segment) bool { return len(s) > 0 }) {
			d.load.block += d.load.runs // Those segments may keep any of them.
		}
		d.runs, d.numbered, d.load.runs = pool.NewIndex(), nil, 0
	default:
		r.Fail(fmt.Errorf("unknown frame %d", kind))
	}
}

func (d *reader) segment(r *protocol.Reader) {
	packed := &d.packed
	if packed.Read(r, d.g); r.Err() != nil {
		return
	}
	for draft := range packed.Drafts() {
		d.runs.Add(detach(draft))
		d.load.runs += weighRuns(1, draft.Len())
	}
	if !packed.LookupIn(d.runs) {
		r.Fail(errors.New("a segment names a run that was not sent"))
		return
	}
	s, err := packed.Unpack(func(draft *pool.Run) *pool.Run { return d.runs.Find(draft.Name()) })
	if r.Fail(err); err == nil {
		d.add(s)
	}
}

func (d *reader) add(s *lane.Segment) {
	d.next.Segments[s.Lane] = append(d.next.Segments[s.Lane], s)
	d.load.block += weighRuns(1, 1) + s.Entries.Len()*entryWeight
}
