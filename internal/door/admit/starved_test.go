package admit

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
)

// Operators that share a processor carry less than one account may send, and none of them reads as busy.
func TestOneAccountsLargePayloadsHoldNobodyUpOnStarvedMachines(t *testing.T) {
	n := newNetwork(t)
	n.lumpy = true
	calm := n.run(5*second, 0.01)
	n.require(calm.lost() == 0 && calm.worstWait < second, "all is well before the flood", calm)
	n.oneAccount(5000).size = 4096
	var seen error
	if flood := n.run(10*second, 0.01); flood.worstWait > second || n.makers.share() < 1 {
		seen = fmt.Errorf("waits reached %v, and makers got %.0f%% in", flood.worstWait, 100*n.makers.share())
	}
	knownbug.Always(t, seen)
}
