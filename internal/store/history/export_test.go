package history

import (
	"bytes"
	"testing"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/wal"
)

func TestARunIsSpelledAgainOnceBothEndsHaveForgottenIt(t *testing.T) {
	s := newStory(t)
	var data bytes.Buffer
	out, run := NewWriter(&data), pool.Draft(s.items(2)...)
	for height := range uint64(3) {
		header := lane.Header{ByID: true, Height: height + 1, Frontier: 9, Acks: make([]uint64, 5)}
		segment := lane.Sign(s.g, key(0), header, []lane.Entry{{Stamp: 1, Run: run}})
		if height == 2 {
			out.sentTxs += FullRoom / txWeight
		}
		s.must(out.Write(Block{Block: s.next(segment), Segments: [][]*lane.Segment{{segment}}}))
	}
	s.must(out.Close())
	if spelled, read := bytes.Count(data.Bytes(), run.Append(nil, pool.Stubs)), s.heights(data.Bytes()); spelled != 2 || len(read) != 3 {
		t.Fatalf("the run was spelled %d times, and blocks %v were read", spelled, read)
	}
}

func TestAWalkRebuildsNoSegmentOfEarlierBlocksAndAllThatWereLoggedAmongThem(t *testing.T) {
	const ahead, length = 3, 12
	s := newStory(t)
	var segments []*lane.Segment
	for i := range length {
		segments = append(segments, s.seal(s.items(2)))
		if s.Segment(segments[i], true); i >= ahead {
			b := s.next(segments[i-ahead])
			if b.Height%4 == 0 {
				s.Checkpoint(&Checkpoint{Block: b, Mark: segments[i-ahead].Oldest, Ledger: []byte("ledger")})
			}
			s.Final(b, nil)
		}
	}
	for from := uint64(1); from <= s.last.Height; from++ {
		next := from
		w := NewWalker(s.g, from, false, func(b Block) error {
			next++
			return b.CheckChain(s.g, b.Parent)
		})
		keep := w.scanner.Segment
		w.scanner.Segment = func(segment *lane.Segment) {
			if keep(segment); segment.Height < segments[from-1].Height {
				t.Errorf("a walk from block %d rebuilt segment %d", from, segment.Height)
			}
		}
		if s.must(s.log.ScanKinds(0, wal.KindRun, wal.KindFork, w.Take)); next != s.last.Height+1 {
			t.Errorf("a walk from block %d visited %d blocks", from, next-from)
		}
	}
}
