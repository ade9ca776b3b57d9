package history

import (
	"bytes"
	"testing"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
)

func TestARunIsSpelledAgainOnceBothEndsHaveForgottenIt(t *testing.T) {
	s := newStory(t)
	var data bytes.Buffer
	out, run := NewWriter(&data), pool.Draft(s.items(2)...)
	for height := range uint64(3) {
		header := lane.Header{ByID: true, Height: height + 1, Frontier: 9, Acks: make([]uint64, 5)}
		segment := lane.Sign(s.g, key(0), header, []lane.Entry{{Stamp: 1, Run: run}})
		if height == 2 {
			out.sentTxs += maxRememberedTxs
		}
		s.must(out.Write(Block{Block: s.next(segment), Segments: [][]*lane.Segment{{segment}}}))
	}
	s.must(out.Close())
	if spelled, read := bytes.Count(data.Bytes(), run.Append(nil, pool.Stubs)), s.heights(data.Bytes()); spelled != 2 || len(read) != 3 {
		t.Fatalf("the run was spelled %d times, and blocks %v were read", spelled, read)
	}
}
