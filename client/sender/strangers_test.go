package sender

import (
	"testing"
	"time"
)

func TestAClientForStrangersHoldsNothingBackInAStall(t *testing.T) {
	for _, forStrangers := range []bool{false, true} {
		s := newStage(t, 5, Config{ForStrangers: forStrangers})
		notSent := s.trade(5*time.Second, 200, s.readAll)
		if (notSent == 0) != forStrangers {
			t.Errorf("for strangers: %v; %d calls were held back", forStrangers, notSent)
		}
	}
}
