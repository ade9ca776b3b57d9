package sender

import (
	"testing"
	"time"

	"tidewater/protocol"
)

func TestHeadsThatWaitedOutAPauseLeaveTheClockRight(t *testing.T) {
	var h health
	began := time.Now()
	for _, step := range []struct{ heard, says, want time.Duration }{
		{0, 0, 0},
		{20 * time.Second, time.Second, 20 * time.Second}, // the program has slept
		{20 * time.Second, 2 * time.Second, 20 * time.Second},
		{30 * time.Second, 30 * time.Second, 30 * time.Second},
		{31 * time.Second, time.Second, 31 * time.Second}, // the node's clock is set back
		{33 * time.Second, 3 * time.Second, 3 * time.Second},
	} {
		h.hear(&protocol.Head{Ready: true, Clock: protocol.SpanOf(step.says)}, began.Add(step.heard))
		if got := h.clock.Duration(); got != step.want {
			t.Errorf("after %+v it reads %v", step, got)
		}
	}
}
