package lane

import (
	"slices"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/internal/core/pool/pooltest"
	"tidewater/protocol"
)

func TestNoSegmentClaimsASightingFromAfterItsFrontier(t *testing.T) {
	w := newWorld(t)
	writer := w.writers[1]
	writer.Mark(Marks{Seen: start - 2}, start+3600*protocol.Second) // by a clock that was then set back
	writer.Mark(Marks{Lost: 5, Seen: start - 1}, start+10)
	for i, want := range []Marks{{Lost: 5}, {Lost: 5, Seen: start - 1}} {
		r := protocol.NewReader(writer.Seal(start+9+protocol.Stamp(i), nothing).Append(nil))
		if h := ReadHeader(r, w.g); r.Finish() != nil || h.Marks != want || !h.Verify(w.g) {
			t.Errorf("segment %d has the marks %+v, want %+v: %v", i, h.Marks, want, r.Finish())
		}
	}
}

// A mark says that all which the author had read by then comes before it.
func TestAChainThatIsListedAgainIsMarkedOnlyAtItsEnd(t *testing.T) {
	for name, again := range map[string]func(*Writer, []*Segment){
		"relisted": func(w *Writer, open []*Segment) { w.Relist(open, 0, 0, func(e Entry) { w.List(e.Run, e.Stamp) }) },
		"rekeyed":  func(w *Writer, open []*Segment) { w.Rekey(key(2), w.Height()+1, open) },
	} {
		w, acks := newWorld(t), make([]uint64, 5)
		author := w.writers[1]
		for i := range 2*MaxSegmentTxs/protocol.MaxBundleCalls + 1 {
			bundle := pooltest.Bundle(t, w.g, start+protocol.Second, protocol.ID{}, uint64(i), protocol.MaxBundleCalls)
			author.List(w.pool.Adopt(pool.Draft(pool.VerifiedBundle(bundle))), start)
		}
		author.Mark(Marks{Seen: start}, start+protocol.Second)
		sealAll := func() (chain []*Segment, seen []protocol.Stamp) {
			for author.Unsealed() > 0 {
				s := author.Seal(start+protocol.Second, acks)
				chain, seen = append(chain, s), append(seen, s.Marks.Seen)
			}
			return chain, seen
		}
		open, _ := sealAll()
		again(author, open)
		if _, seen := sealAll(); !slices.Equal(seen, []protocol.Stamp{0, 0, start}) {
			t.Errorf("%s segments have the marks %v", name, seen)
		}
	}
}
