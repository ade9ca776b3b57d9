package history

import (
	"bytes"
	"slices"
	"testing"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// numberingCopy returns three blocks that each list a run, which is forgotten before the last. It is sent as another.
func (s *story) numberingCopy(run, sent *pool.Run, prepare func(*Writer)) []byte {
	var data bytes.Buffer
	out := NewNumberingCopier(&data)
	prepare(out)
	for height := range uint64(3) {
		header := lane.Header{ByID: true, Height: height + 1, Frontier: 9, Acks: make([]uint64, 5)}
		segment := lane.Sign(s.g, key(0), header, []lane.Entry{{Stamp: 1, Run: run}})
		if segment.Entries = lane.EntriesOf([]lane.Entry{{Stamp: 1, Run: sent}}); height == 2 {
			out.sentTxs += FullRoom / txWeight
		}
		s.must(out.Write(Block{Parent: s.last, Block: s.next(segment), Segments: [][]*lane.Segment{{segment}}}))
	}
	s.must(out.Close())
	return data.Bytes()
}

func (s *story) readNumbering(data []byte) (blocks int, err error) {
	err = readAll(bytes.NewReader(data), s.g, noFeed(), nil, func(Block) error { blocks++; return nil })
	return blocks, err
}

func TestANumberingCopySpellsARunOnceUntilItIsForgotten(t *testing.T) {
	s := newStory(t)
	run := pool.Draft(s.items(2)...)
	data := s.numberingCopy(run, run, func(*Writer) {})
	spelled := bytes.Count(data, run.Txs[0].AppendStub(nil))
	if blocks, err := s.readNumbering(data); spelled != 2 || blocks != 3 || err != nil {
		t.Errorf("the run was spelled %d times, and %d blocks were read: %v", spelled, blocks, err)
	}
	if Read(bytes.NewReader(data), s.g, func(Block) error { return nil }) == nil {
		t.Error("it passes for an export")
	}
}

func TestTrapANumberingCopyMayNeitherLeaveOutStubsNorNamePositions(t *testing.T) {
	s := newStory(t)
	items := s.items(2)
	run, bare := pool.Draft(items...), pool.Draft(pool.Item{Ref: items[0].Ref}, pool.Item{Ref: items[1].Ref})
	if blocks, err := s.readNumbering(s.numberingCopy(run, bare, func(*Writer) {})); blocks > 0 || err == nil {
		t.Errorf("%d blocks were read without their stubs: %v", blocks, err)
	}
	feed := &Stubs{To: pagePositions, Find: func(protocol.ID) (uint64, bool) { return 0, true }, Read: func(uint64, uint64) (*protocol.Proven, error) {
		entries := slices.Repeat([]protocol.Entry{{ID: items[0].ID, Ref: items[0].Ref, Time: protocol.MaxStamp}}, pagePositions)
		for i := range entries {
			entries[i].Position = uint64(i)
		}
		return &protocol.Proven{Entries: entries, Txs: slices.Repeat([]protocol.Tx{items[0].Body.Tx()}, pagePositions)}, nil
	}}
	if blocks, err := s.readNumbering(s.numberingCopy(run, run, func(w *Writer) { w.condenser.stubs = feed })); blocks > 0 || err == nil {
		t.Errorf("%d blocks were read by their positions: %v", blocks, err)
	}
}

func FuzzNumberingCopy(f *testing.F) {
	s := newStory(f)
	run := pool.Draft(s.items(2)...)
	f.Add(s.numberingCopy(run, run, func(*Writer) {}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = readAll(bytes.NewReader(data), s.g, noFeed(), nil, func(b Block) error {
			for _, segment := range slices.Concat(b.Segments...) {
				if _, err := lane.Assemble(segment.Header, segment.Entries.List()); err != nil {
					t.Errorf("a false segment was passed on: %v", err)
				}
			}
			return nil
		})
	})
}
