package pass

import (
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
)

// The flood tries each bundle at one operator, and sends all of them those that win.
func TestAFloodOfWinnersStarvesNoLightTrader(t *testing.T) {
	for name, c := range map[string]struct {
		calls, payload, addresses int
		former                    bool
	}{
		"a former holder's cancels":      {4, 100, 8, true},
		"long ones":                      {16, 1000, 8, true},
		"ones of two seconds' worth":     {16, 5000, 8, true},
		"in the trader's class":          {4, 100, 8, false},
		"at one address, in that class":  {4, 100, 1, false},
		"from a hundred other addresses": {4, 100, 100, true},
	} {
		t.Run(name, func(t *testing.T) {
			n, flooder, steps, lost := newNetwork(t, 5, nil), account(2), 0, 0
			if c.former {
				n.issue(issuerA, flooder, ample, -time.Hour)
			}
			n.play(15, func() {
				for operator := range 2 * len(n.books) {
					address, o := 1+n.random.IntN(c.addresses), n.unit(c.payload, c.former, slices.Repeat([]*protocol.PrivateKey{flooder}, c.calls)...)
					if n.sendTo(operator/2, address, 0, o) == 0 {
						n.send(address, 0, o)
					}
				}
				if steps++; steps%5 == 0 && steps > 50 && n.send(0, 0, n.unit(30, steps%2 == 0, account(1))) != 0 {
					lost++
				}
			})
			if lost > 2 {
				t.Errorf("it lost %d of 50 calls", lost)
			}
		})
	}
}

func TestAFloodOfWinnersLeavesAHeavyTraderItsShare(t *testing.T) {
	for name, c := range map[string]struct {
		address int
		urgent  bool
	}{"in another class": {1, true}, "at another address": {1, false}, "on another connection": {0, false}} {
		t.Run(name, func(t *testing.T) {
			const seconds = 20
			n, won := newNetwork(t, 5, nil), 0
			n.play(seconds, func() {
				for operator := range 10 * len(n.books) {
					if o := n.unit(30, c.urgent, account(2)); n.sendTo(operator/10, c.address, 1, o) == 0 {
						n.send(c.address, 1, o)
					}
				}
				for range 10 {
					if n.send(0, 0, n.unit(30, false, account(1))) == 0 {
						won++
					}
				}
			})
			if half := drawnPart * seconds * float64(freePart.Calls) / 21 / 2; float64(won) < 0.7*half {
				t.Errorf("it got %d calls, and its half is %.0f", won, half)
			}
		})
	}
}
