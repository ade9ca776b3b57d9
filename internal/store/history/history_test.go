package history

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// story is one operator's log, of a network in which only lane 0 speaks.
type story struct {
	testing.TB
	*Recorder
	g      *protocol.Genesis
	pool   *pool.Pool
	writer *lane.Writer
	last   *consensus.Block
	nonce  uint64
}

func key(i int) *protocol.PrivateKey { return protocol.KeyFromSeed([32]byte{byte(i)}) }

func (s *story) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func newStory(t testing.TB) *story {
	s, draft := &story{TB: t, pool: pool.New(), last: consensus.GenesisBlock(5)}, protocol.Genesis{}
	for i := range 5 {
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint("o", i), Key: key(i).Public()})
	}
	var err error
	s.g, err = protocol.NewGenesis(draft)
	s.must(err)
	s.Recorder, s.writer = NewRecorder(s.newLog()), lane.NewWriter(s.g, 0, key(0))
	return s
}

func (s *story) newLog() *wal.Log {
	log, err := wal.Open(disk.NewMemory(1), "data", wal.Options{FileBytes: 4096})
	s.must(err)
	return log
}

func (s *story) sync() {
	_, err := s.log.Sync()
	s.must(err)
}

func (s *story) items(count int) (items []pool.Item) {
	for range count {
		s.nonce++
		body, err := protocol.SignTx(s.g.Network(), key(9), s.nonce, protocol.Second, []byte("payload"))
		s.must(err)
		item := pool.Item{Body: protocol.Unit(body)}
		item.ID, item.Ref = body.Names(s.g.Network())
		items = append(items, item)
	}
	return items
}

func (s *story) seal(items []pool.Item) *lane.Segment {
	s.writer.List(s.pool.Adopt(pool.Draft(items...)), 1)
	return s.writer.Seal(protocol.Second, make([]uint64, 5))
}

func (s *story) next(segment *lane.Segment) *consensus.Block {
	b := &consensus.Block{Height: s.last.Height + 1, Parent: s.last.Hash(), Cut: make([]consensus.Tip, 5)}
	b.Cut[0], s.last = consensus.Tip{Height: segment.Height, Hash: segment.Hash, Frontier: segment.Frontier}, b
	return b
}

// block makes a block of one new segment final. Unless held, the operator has joined at it.
func (s *story) block(held, checkpoint bool) (segment *lane.Segment, at wal.Loc) {
	if segment = s.seal(s.items(3)); held {
		s.Segment(segment, true)
	}
	b := s.next(segment)
	if checkpoint {
		at = s.Checkpoint(&Checkpoint{Block: b, Mark: max(segment.Oldest, 1), Latest: []*lane.Header{&segment.Header}, Ledger: []byte("ledger")})
	}
	s.Final(b, nil)
	s.sync()
	return segment, at
}

func (s *story) export(start wal.Loc, from, to uint64) []byte {
	var data bytes.Buffer
	s.must(Export(&data, s.log, s.g, start, from, to))
	return data.Bytes()
}

func (s *story) heights(data []byte) (heights []uint64) {
	s.must(Read(bytes.NewReader(data), s.g, func(b Block) error {
		if len(b.Segments[0]) != 1 || b.Segments[0][0].Hash != b.Block.Cut[0].Hash {
			return fmt.Errorf("block %d has the wrong segments", b.Block.Height)
		}
		heights = append(heights, b.Block.Height)
		return nil
	}))
	return heights
}

func (s *story) scan(from wal.Loc) (segments []*lane.Segment) {
	scanner := Scanner{Genesis: s.g, Resolve: pool.New().Adopt, Checkpoint: func(*Checkpoint) {},
		Segment: func(segment *lane.Segment) { segments = append(segments, segment) }}
	s.must(scanner.Scan(s.log, from))
	return segments
}

func TestAScanRebuildsSegmentsWithTheirBodies(t *testing.T) {
	s := newStory(t)
	written, _ := s.block(true, false)
	read := s.scan(0)
	if len(read) != 1 || read[0].Hash != written.Hash {
		t.Fatalf("read %d segments", len(read))
	}
	for i, tx := range read[0].Entries.Run(0).Txs {
		want, stored := written.Entries.Run(0).Txs[i], make([]byte, len(tx.Body))
		if s.must(s.log.ReadAt(stored, tx.Loc)); !bytes.Equal(tx.Body, want.Body) || !bytes.Equal(stored, want.Body) || tx.Loc != want.Loc {
			t.Errorf("body %d is not where the recorder said", i)
		}
	}
}

// The second restart once lost a segment that the operator had voted for.
func TestASegmentOutlivesTwoRestartsWhenItsBodiesCameLate(t *testing.T) {
	s := newStory(t)
	items := s.items(2)
	segment := s.seal([]pool.Item{{Ref: items[0].Ref}, {Ref: items[1].Ref}})
	s.Segment(segment, false)
	s.Bodies(s.pool.Adopt(pool.Draft(items...)).Txs)
	s.Segment(s.seal(items), true)
	s.sync()
	first := s.scan(0)
	if again := s.scan(first[1].Oldest); !slices.ContainsFunc(again, func(read *lane.Segment) bool { return read.Hash == first[1].Hash }) {
		t.Error("a scan from a segment's Oldest does not find it")
	}
}

// An earlier release logged a run by its references, and a new segment lists it.
func TestARunThatWasLoggedBareIsExportedWithItsStubs(t *testing.T) {
	s := newStory(t)
	items := s.items(2)
	for _, listed := range [][]pool.Item{{{Ref: items[0].Ref}, {Ref: items[1].Ref}}, {items[0].Tx().Stub(), items[1].Tx().Stub()}} {
		segment := s.seal(listed)
		s.Segment(segment, false)
		s.Final(s.next(segment), nil)
	}
	s.sync()
	var ids []protocol.ID
	s.must(Read(bytes.NewReader(s.export(0, 1, 2)), s.g, func(b Block) error {
		ids = append(ids, b.Segments[0][0].Entries.Run(0).Txs[1].ID)
		return nil
	}))
	if !slices.Equal(ids, []protocol.ID{{}, items[1].ID}) {
		t.Errorf("the two segments have the IDs %v", ids)
	}
}

func TestAnExportHoldsTheRangeAskedFor(t *testing.T) {
	s := newStory(t)
	s.block(true, false)
	_, start := s.block(true, true)
	for range 3 {
		s.block(true, false)
	}
	if got := s.heights(s.export(0, 1, math.MaxUint64)); !slices.Equal(got, []uint64{1, 2, 3, 4, 5}) {
		t.Errorf("the whole export has the blocks %v", got)
	}
	if got := s.heights(s.export(start, 4, 4)); !slices.Equal(got, []uint64{4}) {
		t.Errorf("the export of block 4 has the blocks %v", got)
	}
}

func TestAnExportPassesOverAJoinThatMissedOneBlock(t *testing.T) {
	s := newStory(t)
	s.block(true, false)
	s.block(false, true)
	s.block(true, false)
	if got := s.heights(s.export(0, 1, math.MaxUint64)); !slices.Equal(got, []uint64{1, 3}) {
		t.Errorf("the export has the blocks %v", got)
	}
}

func TestADamagedBodyMakesAHoleOnlyIfItsRecordIsTheRuns(t *testing.T) {
	for late, want := range map[bool][]uint64{false: {1, 3}, true: {1, 2, 3}} {
		s, dir := newStory(t), t.TempDir()
		log, err := wal.Open(disk.OS{}, dir, wal.Options{})
		s.must(err)
		s.Recorder = NewRecorder(log)
		s.block(true, false)
		items := s.items(1)
		if late {
			s.Segment(s.seal([]pool.Item{{Ref: items[0].Ref}}), false)
			s.Bodies(s.pool.Adopt(pool.Draft(items...)).Txs)
		} else {
			s.Segment(s.seal(items), true)
		}
		s.block(true, false)
		s.block(true, false)
		s.must(log.Close()) // an open log reads its latest records from memory
		log, err = wal.Open(disk.OS{}, dir, wal.Options{})
		s.must(err)
		defer log.Close()
		files, err := filepath.Glob(filepath.Join(dir, "*.log"))
		s.must(err)
		content, err := os.ReadFile(files[0])
		s.must(err)
		content[bytes.Index(content, items[0].Body)] ^= 1
		s.must(os.WriteFile(files[0], content, 0o600))

		var data bytes.Buffer
		if err := Export(&data, log, s.g, 0, 1, math.MaxUint64); !errors.Is(err, wal.ErrDamaged) {
			t.Errorf("late %v: the export ended with %v", late, err)
		}
		var got []uint64
		s.must(Read(&data, s.g, func(b Block) error { got = append(got, b.Block.Height); return nil }))
		if !slices.Equal(got, want) {
			t.Errorf("late %v: the export has the blocks %v, want %v", late, got, want)
		}
	}
}

func TestAnExportOfWhatIsDeletedSaysPruned(t *testing.T) {
	s := newStory(t)
	for range 20 {
		s.block(true, true)
	}
	s.must(s.log.Prune(s.log.Mark(wal.OwnerReplica)))
	var data bytes.Buffer
	if err := Export(&data, s.log, s.g, 0, 1, math.MaxUint64); protocol.CodeOf(err) != protocol.CodePruned || data.Len() > 0 {
		t.Errorf("wrote %d bytes and ended with %v", data.Len(), err)
	}
}

func TestAnExportCutShortIsRefused(t *testing.T) {
	s := newStory(t)
	s.block(true, true)
	data := s.export(0, 1, math.MaxUint64)
	for length := range data {
		if Read(bytes.NewReader(data[:length]), s.g, func(Block) error { return nil }) == nil {
			t.Fatalf("%d bytes of %d passed for the whole", length, len(data))
		}
	}
}

func FuzzRead(f *testing.F) {
	s := newStory(f)
	segment, _ := s.block(true, true)
	s.Fork(&lane.Fork{Low: segment.Header, High: segment.Header})
	s.block(true, false)
	f.Add(s.export(0, 1, math.MaxUint64))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = Read(bytes.NewReader(data), s.g, func(b Block) error {
			for _, segment := range slices.Concat(b.Segments...) {
				if _, err := lane.Assemble(segment.Header, segment.Entries.List()); err != nil || len(b.Block.Cut) != s.g.N() {
					t.Errorf("a block of %d lanes was passed on with %v", len(b.Block.Cut), err)
				}
			}
			return nil
		})
	})
}

// FuzzScanner replaces one record of a true log, with a good checksum.
func FuzzScanner(f *testing.F) {
	s := newStory(f)
	segment, _ := s.block(true, false)
	s.Fork(&lane.Fork{Low: segment.Header, High: segment.Header})
	s.block(true, true)
	s.block(true, false)
	var records []wal.Record
	s.must(s.log.Scan(0, func(record wal.Record) error {
		f.Add(uint8(len(records)), record.Data)
		records = append(records, record)
		return nil
	}))
	f.Fuzz(func(t *testing.T, replaced uint8, data []byte) {
		s := &story{TB: t, g: s.g}
		s.Recorder = NewRecorder(s.newLog())
		for i, record := range records {
			if i == int(replaced)%len(records) {
				record.Data = data
			}
			s.log.Append(record.Kind, record.Data)
		}
		s.sync()
		scanner := Scanner{Genesis: s.g, Resolve: pool.New().Adopt, Checkpoint: func(*Checkpoint) {}, Segment: func(segment *lane.Segment) {
			if _, err := lane.Assemble(segment.Header, segment.Entries.List()); err != nil {
				t.Error(err)
			}
		}}
		var export bytes.Buffer
		if errors.Join(scanner.Scan(s.log, 0), Export(&export, s.log, s.g, 0, 1, math.MaxUint64)) == nil {
			_ = Read(&export, s.g, func(Block) error { return nil })
		}
	})
}

// A power cut can fall between the two records, and a restart begins above that block.
func TestAnExportHasACheckpointsBlockThatLostItsFinalRecord(t *testing.T) {
	s := newStory(t)
	s.block(true, false)
	segment := s.seal(s.items(3))
	s.Segment(segment, true)
	s.Checkpoint(&Checkpoint{Block: s.next(segment), Mark: 1, Ledger: []byte("ledger")})
	s.block(true, false)
	if heights := s.heights(s.export(0, 1, math.MaxUint64)); !slices.Equal(heights, []uint64{1, 2, 3}) {
		t.Errorf("exported the blocks %v", heights)
	}
}
