package lane

import (
	"testing"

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
