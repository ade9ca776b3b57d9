package archive

import (
	"testing"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

func TestWhatWasLeftOutCastsNoDoubtOnLaterIDs(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{From: 5})
	skipped := r.next(5)
	r.grow(1)
	r.feed.Step = 120 * protocol.Second
	r.grow(1)
	r.feed.Step = protocol.Millisecond
	later := r.next(1)
	check(t, r.Maintain())
	_, err := r.Lookup(later.Entries[0].ID)
	expectCode(t, err, protocol.CodeNotFound)
	_, err = r.Lookup(skipped.Entries[4].ID)
	expectCode(t, err, protocol.CodePruned)
}
