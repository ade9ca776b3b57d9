package history

import (
	"bytes"
	"slices"
	"testing"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/pool/pooltest"
	"tidewater/protocol"
)

func TestAScanRebuildsABundleWhoseBodyCameAfterItsStub(t *testing.T) {
	s := newStory(t)
	bundle := pooltest.Bundle(t, s.g, protocol.Second, protocol.ID{}, 1, 9)
	s.Segment(s.seal([]pool.Item{pool.HeaderItem(bundle.Header())}), true)
	s.sync()
	if read := s.scan(0)[0]; read.Calls != 9 || read.Entries.Run(0).Whole() {
		t.Fatalf("the segment has %d calls", read.Calls)
	}
	s.Bodies([]*pool.Tx{s.items(1)[0].Tx(), s.pool.Adopt(pool.Draft(pool.VerifiedBundle(bundle))).Txs[0], s.items(1)[0].Tx()})
	s.sync()
	tx, stored := s.scan(0)[0].Entries.Run(0).Txs[0], make([]byte, len(bundle))
	s.must(s.log.ReadAt(stored, tx.Loc))
	if !bytes.Equal(tx.Body, bundle) || !bytes.Equal(stored, bundle) || tx.Check.Verdict() != pool.Valid {
		t.Error("the body is not where the recorder said, or has lost its verdict")
	}
}

// The archive keeps a checksum of the body with its place. With the place of another copy, every operator loses the position.
func TestAScanKeepsABundlesBodyWithItsPlaceWhenTwoCopiesDifferInSignature(t *testing.T) {
	s := newStory(t)
	bundle := pooltest.Bundle(t, s.g, protocol.Second, protocol.ID{}, 1, 9)
	s.Segment(s.seal([]pool.Item{pool.VerifiedBundle(bundle)}), true)
	other := bytes.Clone(bundle)
	other[len(other)-1] ^= 1 // a scan checks no signature
	s.Bodies([]*pool.Tx{pool.VerifiedBundle(other).Tx()})
	s.sync()
	tx, stored := s.scan(0)[0].Entries.Run(0).Txs[0], make([]byte, len(bundle))
	s.must(s.log.ReadAt(stored, tx.Loc))
	if !bytes.Equal(tx.Body, stored) {
		t.Error("the body is one copy, and its place that of the other")
	}
}

func TestASegmentKeepsWhatItsRunBorrowsThoughTheRunIsLoggedAgainWhole(t *testing.T) {
	s := newStory(t)
	items := s.items(3)
	first := s.seal(items[:2])
	s.Segment(first, true)
	second := s.seal(items)
	s.Runs([]*pool.Run{second.Entries.Run(0)})
	s.Runs([]*pool.Run{pool.Draft(items...)})
	s.Segment(second, true)
	s.sync()
	if read, bodies := s.scan(0)[1], first.Entries.Run(0).Loc(); read.Oldest != bodies {
		t.Errorf("it needs the log from %d, and has bodies at %d", read.Oldest, bodies)
	}
}

func TestAScanThatHurriesGivesSegmentsAndCheckpointsInTheirOrder(t *testing.T) {
	s := newStory(t)
	var want, got []uint64
	for i := range 20 {
		segment, _ := s.block(true, i%7 == 6)
		if want = append(want, segment.Height); i%7 == 6 {
			want = append(want, s.last.Height)
		}
	}
	scanner := Scanner{Genesis: s.g, Resolve: pool.New().Adopt, Hurry: true,
		Checkpoint: func(c *Checkpoint) { got = append(got, c.Block.Height) },
		Segment:    func(segment *lane.Segment) { got = append(got, segment.Height) }}
	if s.must(scanner.Scan(s.log, 0)); !slices.Equal(got, want) {
		t.Errorf("the heights are %v, want %v", got, want)
	}
}

func TestABodyIsLoggedOnceWhateverRunsOfABatchHaveIt(t *testing.T) {
	s := newStory(t)
	items := s.items(3)
	first, frame, last := s.pool.Adopt(pool.Draft(items[0])), s.pool.Adopt(pool.Draft(items...)), s.pool.Adopt(pool.Draft(items[2]))
	start := s.log.End()
	s.Runs([]*pool.Run{first, first, frame, last, frame, first})
	all := make([]byte, s.log.End()-start)
	s.must(s.log.ReadAt(all, start))
	for i, tx := range frame.Txs {
		if copies := bytes.Count(all, tx.Body); copies != 1 || !bytes.HasPrefix(all[tx.Loc-start:], tx.Body) {
			t.Errorf("body %d is logged %d times, or not where the recorder said", i, copies)
		}
	}
	for _, run := range []*pool.Run{first, frame, last} {
		s.writer.List(run, 1)
	}
	s.Segment(s.writer.Seal(protocol.Second, make([]uint64, 5)), true)
	if s.sync(); len(s.scan(0)) != 1 {
		t.Error("the segment cannot be rebuilt")
	}
}
