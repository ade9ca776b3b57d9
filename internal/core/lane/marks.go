package lane

import (
	"encoding/binary"
	"errors"

	"tidewater/protocol"
)

// Marks are what an author says of itself in a header.
type Marks struct {
	// Lost withdraws the author's word that it holds the bodies of its reports up to this stamp.
	Lost protocol.Stamp
	// Seen is the watermark of a final block that the author had executed by the segment's frontier.
	Seen protocol.Stamp
}

// Marked reports whether the header has marks. Releases that lack edition 7 cannot read such a header.
func (h *Header) Marked() bool { return h.Marks != Marks{} }

func (m Marks) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(m.Lost)), uint64(m.Seen))
}

func readMarks(r *protocol.Reader) Marks {
	m := Marks{Lost: protocol.Stamp(r.Uint64()), Seen: protocol.Stamp(r.Uint64())}
	if m == (Marks{}) || min(m.Lost, m.Seen) < 0 || max(m.Lost, m.Seen) >= protocol.MaxStamp {
		r.Fail(errors.New("a segment's marks are empty or out of range"))
	}
	return m
}

// Mark gives the segments that follow the marks that are true at a time. A
// frontier can trail that time, so Seen waits for a segment that reaches it.
func (w *Writer) Mark(marks Marks, at protocol.Stamp) {
	w.lost = marks.Lost
	w.sightings.Add(at, marks.Seen)
}

// Unmark drops each Seen that still waits for a segment.
func (w *Writer) Unmark() { w.sightings.Withdraw() }

// TakeMarks says that the rules allow marks.
func (l *Lanes) TakeMarks() { l.takesMarks = true }

// Premature reports whether a header has marks before that. It must be neither
// stored nor passed on, since the rules before edition 7 have none.
func (l *Lanes) Premature(h *Header) bool { return h.Marked() && !l.takesMarks }
