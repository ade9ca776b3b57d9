package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater/protocol"
)

func TestAGrowingDelayDoesNotSlowTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for percent, want := range map[protocol.Stamp]protocol.Stamp{75: 98, 99: 99, 101: 101} {
			began := time.Now()
			network := func() protocol.Stamp { return protocol.SpanOf(time.Since(began)) * percent / 100 }
			clock := Steady(network, network)
			for range 100 {
				time.Sleep(time.Second)
				clock()
			}
			if got := clock(); got != want*protocol.Second {
				t.Errorf("after 100 s of a network at %d%%, it says %v", int(percent), got.Duration())
			}
		}
	})
}
