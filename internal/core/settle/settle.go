// Package settle holds the settled time back, so that no taker is released while a
// leader could still have chosen it, or hidden a cancel. See journal/holding-the-settled-time.md.
package settle

import (
	"encoding/binary"
	"errors"
	"slices"

	"tidewater/protocol"
)

// These limits are part of the protocol.
const (
	// ShortHold is the most by which marks could hold the settled time behind the watermark before edition 8.
	// It is under protocol.LongestStage, the most by which an entry can say that the settled time trails.
	ShortHold = 9 * protocol.Second
	// maxWaiting bounds one lane's sightings. Past it the last is replaced, which can only hold the time longer.
	maxWaiting = 64
)

// A sighting says that by a stamp of its lane, an operator had executed a final block with this watermark.
type sighting struct{ at, watermark protocol.Stamp }

// Sightings are those of one lane. The zero value has none.
type Sightings struct {
	seen    protocol.Stamp // the watermark of the last that has been passed
	waiting []sighting     // both fields rise
}

// Add notes a sighting, unless it tells nothing new.
func (s *Sightings) Add(at, watermark protocol.Stamp) {
	kept := len(s.waiting)
	if watermark <= s.seen || kept > 0 && watermark <= s.waiting[kept-1].watermark {
		return
	}
	for kept == maxWaiting || kept > 0 && s.waiting[kept-1].at >= at {
		kept--
	}
	s.waiting = append(s.waiting[:kept], sighting{at, watermark})
}

// Pass takes the sightings up to a stamp, and returns the highest watermark that it has ever taken.
func (s *Sightings) Pass(until protocol.Stamp) protocol.Stamp {
	for len(s.waiting) > 0 && s.waiting[0].at <= until {
		s.seen, s.waiting = s.waiting[0].watermark, s.waiting[1:]
	}
	return s.seen
}

// Withdraw drops the sightings that have not been passed.
func (s *Sightings) Withdraw() { s.waiting = nil }

// Limit returns how far the lanes' marks let the settled time go.
// All that enough lanes had listed by cleared must have been output.
func Limit(lanes []Sightings, cleared protocol.Stamp) protocol.Stamp {
	seen := make([]protocol.Stamp, len(lanes))
	for i := range lanes {
		seen[i] = lanes[i].Pass(cleared)
	}
	slices.Sort(seen)
	return min(seen[len(seen)/4], cleared)
}

// Clone returns a copy that shares nothing with lanes.
func Clone(lanes []Sightings) []Sightings {
	lanes = slices.Clone(lanes)
	for i := range lanes {
		lanes[i].waiting = slices.Clone(lanes[i].waiting)
	}
	return lanes
}

// Append appends s's binary form to b: the watermark passed (8 bytes), a count (4), and each later stamp and watermark (8 each).
func (s *Sightings) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(s.seen)), uint32(len(s.waiting)))
	for _, w := range s.waiting {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(w.at)), uint64(w.watermark))
	}
	return b
}

// Read reads what Append wrote.
func Read(r *protocol.Reader) Sightings {
	s := Sightings{seen: protocol.Stamp(r.Uint64())}
	last := sighting{watermark: s.seen}
	for range r.Count(16, maxWaiting) {
		next := sighting{protocol.Stamp(r.Uint64()), protocol.Stamp(r.Uint64())}
		if next.at < last.at || next.watermark <= last.watermark {
			r.Fail(errors.New("a lane's sightings do not rise"))
		}
		s.waiting, last = append(s.waiting, next), next
	}
	return s
}
