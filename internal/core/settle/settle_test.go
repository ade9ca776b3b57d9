package settle

import (
	"bytes"
	"testing"

	"tidewater/protocol"
)

func TestAFloodOfSightingsIsBoundedAndNeverPassesEarly(t *testing.T) {
	var s Sightings
	for at := range protocol.Stamp(1000) {
		s.Add(at, at)
	}
	if len(s.waiting) > maxWaiting {
		t.Errorf("%d are waiting", len(s.waiting))
	}
	for at := range protocol.Stamp(1000) {
		if seen := s.Pass(at); seen > at || at == 999 && seen != at {
			t.Fatalf("by %d it has seen %d", at, seen)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add((&Sightings{1, []sighting{{3, 2}, {5, 4}}}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := protocol.NewReader(data)
		if s := Read(r); r.Finish() == nil && (len(s.waiting) > maxWaiting || !bytes.Equal(s.Append(nil), data)) {
			t.Errorf("it reads as %+v", s)
		}
	})
}
