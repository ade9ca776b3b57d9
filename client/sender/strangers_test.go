package sender

import (
	"testing"
	"time"

	"tidewater/protocol"
)

func TestAClientForStrangersKeepsNoWindow(t *testing.T) {
	for _, forStrangers := range []bool{false, true} {
		s := newStage(t, 5, Config{ForStrangers: forStrangers})
		call := s.calls(1, 1)[0]
		s.start(call)
		s.pass(SweepEvery)
		s.refuse(call, protocol.CodeBusy, 0, 1, 2, 3, 4)
		notSent := s.trade(time.Second, 20, func() {})
		if (notSent == 0) != forStrangers {
			t.Errorf("for strangers: %v; %d calls were held back", forStrangers, notSent)
		}
	}
}
