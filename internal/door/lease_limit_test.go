package door

import (
	"testing"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

func declined(count int) *deskapi.Batch {
	return &deskapi.Batch{Sent: time.Second, Events: []deskapi.Event{{Kind: deskapi.Decline, Age: 1, Count: uint32(count)}}, IDs: make([]protocol.ID, count)}
}

func TestALeaseLapsesOnceTooMuchAwaitsAcknowledgement(t *testing.T) {
	var l lease
	if lost := l.note(declined(maxUnheard)); len(lost) > 0 {
		t.Fatalf("at the limit, %d frames are refused", len(lost))
	}
	if lost := l.note(declined(1)); len(lost) != 2 || !l.lapsed.Load() || l.unheard.Len() > 0 {
		t.Errorf("past it, %d frames are refused and %d kept", len(lost), l.unheard.Len())
	}
}

// BenchmarkLease notes and acknowledges batches of 1,000 transactions.
func BenchmarkLease(b *testing.B) {
	s, batch := &session{door: new(Door)}, declined(1000)
	for b.Loop() {
		s.lease.note(batch)
		s.Renew(deskapi.Lease{Heard: batch.Sent})
	}
}

// Each collection costs a door a walk over all its connections.
func TestALeaseMakesNoGarbage(t *testing.T) {
	s, batch := &session{door: new(Door)}, declined(1000)
	batch.Items, batch.Events = make([]deskapi.Item, 1000), append(batch.Events, deskapi.Event{Kind: deskapi.Submit, Age: 1, Count: 1000})
	if allocations := testing.AllocsPerRun(100, func() {
		s.lease.note(batch)
		s.Renew(deskapi.Lease{Heard: batch.Sent})
	}); allocations > 0 {
		t.Errorf("a batch takes %v allocations", allocations)
	}
}
