package door

import (
	"math/rand/v2"
	"testing"

	"tidewater/protocol"
)

// In a panic, a quarter of the clients send again after 700 ms. A third of the ring has been given out by then.
func TestNearlyAllRetriesAreKnownToBeGood(t *testing.T) {
	const cells, since = 1 << 16, 1 << 16 / 4 / 3
	s, random := newSightings(cells, 0x9e3779b97f4a7c15), rand.NewChaCha8([32]byte{1})
	refs, known := make([]protocol.Ref, cells), 0
	for i := range refs {
		_, _ = random.Read(refs[i][:]) // it never fails
		place, again := s.see(&refs[i])
		if again || s.isGood(&refs[i], place) {
			t.Fatalf("%d is known before its check", i)
		}
		if s.noteGood(refs[i:i+1], []uint32{place}, []protocol.Code{0}); i < since || i%4 > 0 {
			continue
		}
		retry := refs[i-since]
		if place, again = s.see(&retry); again && s.isGood(&retry, place) {
			known++
		}
		if retry[0]++; s.isGood(&retry, place) {
			t.Fatalf("other bytes pass for %d", i-since)
		}
	}
	if retries := (len(refs) - since) / 4; known < retries*7/8 {
		t.Errorf("%d of %d are known", known, retries)
	}
}
