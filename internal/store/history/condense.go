package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// A condensed bundle stores nothing that the feed has. A run's frame gives its transactions
// by their positions, and a segment's frame gives its runs by their numbers in the bundle.

// maxReach is how much older than a block the positions that it names may be. A liar can list
// any old transaction, and the block must not go when retention deletes that.
const maxReach = 2 * protocol.Second

// Each transaction of a run is a signed varint v. If v is even, v/2 is the step
// from the last position named. Otherwise v/2 is the pool.Form in which the
// transaction follows.
const spelled = 1

type condenser struct {
	stubs    *Stubs // or nil, to name no position
	numbers  map[*pool.Run]int64
	recent   pool.Memo[int64] // in front of numbers
	position uint64           // the last one named
	lowest   uint64
}

func newCondenser(stubs *Stubs) *condenser {
	return &condenser{stubs: stubs, numbers: map[*pool.Run]int64{}, lowest: math.MaxUint64}
}

// NewNumberingCopier is NewCopier in the condensed form, but it spells out every run. An entry then takes
// about 4 bytes in place of 38. Only an Importer reads that, and none of release 0.6.0.
func NewNumberingCopier(w io.Writer) *Writer {
	e := NewCopier(w)
	e.condenser = newCondenser(nil)
	return e
}

// noFeed is the stubs of such a copy.
func noFeed() *Stubs {
	return &Stubs{Read: func(uint64, uint64) (*protocol.Proven, error) { return nil, errCondensed }, streams: true}
}

// Condensed is a bundle in the form that needs a feed to be read.
type Condensed struct {
	Data []byte
	// Needs is the lowest position that it names, or the highest number.
	Needs uint64
	// BodyBytes counts the bodies at its positions, but for those that the bundles just before it named.
	BodyBytes int
}

// Condense condenses a bundle. It decodes that, unless it is given its blocks.
func Condense(bundle []byte, blocks []Block, g *protocol.Genesis, stubs *Stubs) (Condensed, error) {
	from, to, err := BundleRange(bundle)
	if err != nil {
		return Condensed{}, err
	}
	var frames bytes.Buffer
	named := stubs.namedBytes
	out := NewCopier(&frames)
	out.condenser = newCondenser(stubs)
	if len(blocks) == 0 {
		if err := ReadBundle(bundle, g, nil, out.Write); err != nil {
			return Condensed{}, err
		}
	}
	for _, b := range blocks {
		_ = out.Write(b) // writes to memory do not fail
	}
	_ = out.Flush()
	return Condensed{newBundle(from, to, frames.Bytes()), out.condenser.lowest, stubs.namedBytes - named}, nil
}

// condense writes a segment after those of its runs that are new.
func (e *Writer) condense(s *lane.Segment, watermark protocol.Stamp) {
	c := e.condenser
	var runs []byte
	var stamp protocol.Stamp
	var last int64
	b := binary.AppendUvarint(s.Append(e.buffer[:0]), uint64(s.Entries.Len()))
	for i, entry := range s.Entries.All() {
		s.Entries.WarmAhead(i)
		number, known := c.recent.Get(entry.Run.Number())
		if !known {
			if number, known = c.numbers[entry.Run]; !known {
				number, e.sentTxs = int64(len(c.numbers)), e.sentTxs+entry.Run.Len()
				c.numbers[entry.Run], runs = number, c.appendRun(runs, entry.Run, watermark-maxReach)
			}
			c.recent.Put(entry.Run.Number(), number)
		}
		b = binary.AppendVarint(binary.AppendUvarint(b, uint64(entry.Stamp-stamp)), number-last)
		stamp, last = entry.Stamp, number
	}
	if e.buffer = b; runs != nil {
		_ = e.frame(frameRuns, runs)
	}
	_ = e.frame(frameCondensed, b)
}

func (c *condenser) appendRun(b []byte, run *pool.Run, since protocol.Stamp) []byte {
	b = binary.AppendUvarint(b, uint64(len(run.Txs)))
	misses := 0
	for _, tx := range run.Txs {
		// A search reads the disk, and a run that was never ordered may be long.
		switch position, placed := c.stubs.place(tx, since, misses < 2); {
		case placed:
			b = binary.AppendVarint(b, int64(position-c.position)<<1)
			c.position, c.lowest = position, min(c.lowest, position)
			continue
		case tx.Bare():
			b = append(appendForm(b, pool.Refs), tx.Ref[:]...)
		case tx.IsBundle():
			b = tx.AppendStub(appendForm(b, pool.BundleStub))
		default:
			b = tx.AppendStub(appendForm(b, pool.Stubs))
		}
		misses++
	}
	return b
}

func appendForm(b []byte, form pool.Form) []byte {
	return binary.AppendVarint(b, int64(form)<<1|spelled)
}

var errCondensed = errors.New("a condensed frame names what does not exist")

// condensedRuns reads a frame of runs. If the feed fails it, it sets feedErr.
func (d *reader) condensedRuns(r *protocol.Reader) {
	buffer := itemBuffers.Get().(*[pool.MaxRun]pool.Item)
	defer itemBuffers.Put(buffer)
	for r.Len() > 0 && r.Err() == nil {
		items := buffer[:r.Fit(r.Uvarint(), 1, pool.MaxRun)]
		for i := 0; i < len(items) && r.Err() == nil; i++ {
			// The pool takes it for a bug if a bundle is not a run by itself.
			if items[i] = d.condensedItem(r); len(items) > 1 && items[i].ID == protocol.ID(items[i].Ref) && items[i].ID.InBundle() {
				r.Fail(errCondensed)
			}
		}
		if len(items) == 0 {
			r.Fail(errCondensed)
		} else if r.Err() == nil {
			d.numbered = append(d.numbered, pool.Draft(items...))
			d.load.runs += weighRuns(1, len(items))
		}
	}
}

func (d *reader) condensedItem(r *protocol.Reader) (item pool.Item) {
	switch value := r.Varint(); {
	case value&spelled == 0:
		d.expand(r, pool.StubSize)
		d.position += uint64(value >> 1)
		if item, _, d.feedErr = d.stubs.at(d.position); d.feedErr != nil {
			r.Fail(d.feedErr)
		}
	case value>>1 == int64(pool.Refs) || value>>1 == int64(pool.Stubs) || value>>1 == int64(pool.BundleStub):
		item = pool.ReadItem(r, d.g, pool.Form(value>>1))
	default:
		r.Fail(errCondensed)
	}
	return item
}

func (d *reader) condensedSegment(r *protocol.Reader) {
	h := lane.ReadHeader(r, d.g)
	entries := make([]lane.Entry, r.Fit(r.Uvarint(), 2, lane.MaxSegmentTxs))
	var stamp protocol.Stamp
	var number int64
	d.expand(r, len(entries)*len(protocol.Hash{}))
	for i := range entries {
		stamp += protocol.Stamp(r.Uvarint())
		if number += r.Varint(); number < 0 || number >= int64(len(d.numbered)) || h.Usable(d.numbered[number]) == nil {
			r.Fail(errCondensed)
			return
		}
		entries[i] = lane.Entry{Stamp: stamp, Run: d.numbered[number]}
	}
	s, err := lane.Assemble(h, entries)
	if r.Fail(err); r.Err() == nil {
		d.add(s)
	}
}

// expand counts bytes that the bundle had before it was condensed, so that a false one takes no more memory than a copy can.
func (d *reader) expand(r *protocol.Reader, bytes int) {
	if d.expanded += bytes; d.expanded > MaxCopyBytes {
		r.Fail(errors.New("a condensed bundle stands for more than a copy can have"))
	}
}
