package sender

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// Calls in format 1 have no chain, so only the copies keep their order at that node.
func TestANodeThatIsLateIsNotSentEveryOpenTransactionAgain(t *testing.T) {
	const open = 100
	copiesAfter := func(refusers ...int) int {
		s := newStage(t, 5, Config{})
		calls := s.calls(open+1, 1)
		s.start(calls[0])
		s.pass(slowRetry + protocol.Heartbeat) // so it is sent a second time
		s.start(calls[1:]...)
		s.pass(SweepEvery)
		s.copied = 0
		s.refuse(calls[0], protocol.CodeBehind, refusers...)
		s.pass(time.Second / 2)
		return s.copied
	}
	if copies := copiesAfter(); copies >= open/10 {
		t.Fatalf("%d are sent again with no refusal", copies)
	}
	var seen error
	if copies := copiesAfter(4); copies >= open {
		seen = fmt.Errorf("one refusal brought %d more copies", copies)
	}
	knownbug.Always(t, seen)
}
