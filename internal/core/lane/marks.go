package lane

import (
	"encoding/binary"
	"errors"

	"tidewater/protocol"
)

// Marks are what an author says of itself in a header. The ledger keeps the highest of each.
type Marks struct {
	// Lost withdraws the author's word that it holds the bodies of its reports up to this stamp.
	Lost protocol.Stamp
}

// Marked reports whether the header has marks. Releases that lack edition 7 cannot read such a header.
func (h *Header) Marked() bool { return h.Marks != Marks{} }

func (m Marks) append(b []byte) []byte { return binary.BigEndian.AppendUint64(b, uint64(m.Lost)) }

func readMarks(r *protocol.Reader) Marks {
	m := Marks{Lost: protocol.Stamp(r.Uint64())}
	if m == (Marks{}) || m.Lost < 0 || m.Lost >= protocol.MaxStamp {
		r.Fail(errors.New("a segment's marks are empty or out of range"))
	}
	return m
}

// Mark sets the marks of the segments that follow.
func (w *Writer) Mark(marks Marks) { w.marks = marks }

// TakeMarks says that every operator can read marks. Until then, a segment that has
// them gets no acknowledgement and no vote, so no liar can put one in a cut.
func (l *Lanes) TakeMarks() { l.takesMarks = true }
