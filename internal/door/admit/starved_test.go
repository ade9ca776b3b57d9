package admit

import (
	"fmt"
	"testing"
	"time"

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

// Other programs have the processors, so the waits come and go whatever is offered.
func TestALightLoadIsNotShedHoweverLongWorkWaits(t *testing.T) {
	each(t, []float64{0.1 * minRate, 0.5 * minRate, 0.75 * minRate}, func(n *network, rate float64) {
		n.makers.heeds, n.retail.heeds = true, true
		n.run(7*second, rate/capacity)
		for _, wait := range []time.Duration{200, 750, 300, 1200, 150, 700} {
			wait *= time.Millisecond
			for range 60 {
				n.delay += min(max(900*time.Millisecond+wait-n.delay, -Interval/2), Interval/2)
				during := n.run(Interval, rate/capacity)
				if level := n.operators[2].Status(); during.lost() > 0 || level.Sheds() {
					n.Fatalf("at %v, with a wait of %v, the level is %+v: %+v", n.now, wait, level, during)
				}
			}
		}
	})
}

// Each door stops reading it for seconds, and it has earned a usual rate beforehand.
func TestAnAccountFarOverItsLimitCostsALightTraderNothingAfterItsFirstLump(t *testing.T) {
	n := newNetwork(t)
	n.lumpy = true
	trader, flood := n.oneAccount(50), n.oneAccount(500)
	flood.size = 4096
	n.run(5*second, 0)
	for lump := range 12 {
		length := 1700 * time.Millisecond
		if flood.rate = 0; lump%2 == 0 {
			flood.rate, length = 10_000, 300*time.Millisecond
		}
		if during := n.run(length, 0); lump > 1 && trader.admitted < trader.wanted {
			t.Errorf("the trader got %d of %d in: %+v", trader.admitted, trader.wanted, during)
		}
	}
}
