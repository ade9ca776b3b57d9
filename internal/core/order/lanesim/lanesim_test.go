package lanesim

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/core/order"
	"tidewater/protocol"
)

func scenario(name string, seconds float64) Scenario {
	all := Scenarios()
	s := all[slices.IndexFunc(all, func(s Scenario) bool { return s.Name == name })]
	s.Seconds = seconds
	return s
}

func TestValveStaysShutWithoutCycles(t *testing.T) {
	for _, name := range []string{"healthy", "silent1", "target5", "reverse5", "scramble5", "skew", "skew-silent1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			traffic := Generate(scenario(name, 0.5))
			outcome := traffic.Run(order.New(Params()))()
			if outcome.HighestFloor > 0 || outcome.Alone < len(traffic.Sent)*99/100 {
				t.Errorf("floor %d, %d of %d alone", outcome.HighestFloor, outcome.Alone, len(traffic.Sent))
			}
			for _, race := range traffic.Races {
				if outcome.Positions[race.Thief] < outcome.Positions[race.Victim] {
					t.Errorf("liars won %+v", race)
				}
			}
		})
	}
}

// These are large enough for a deep index, rebuilds, long lists of suspects and an open valve.
// A change of digest is a change of the rule, or of the traffic. The first three are those of earlier rules,
// which stored blocks need. With no cycle they agree, so the weights favour no region.
func TestLargeScenariosKeepTheirOutput(t *testing.T) {
	for name, want := range map[string][4]string{
		"healthy":                       {"cdd0fdd1df6510af", "cdd0fdd1df6510af", "cdd0fdd1df6510af", "cdd0fdd1df6510af"},
		"skew-silent5":                  {"e146144c7d070b09", "55de911cc71f350d", "b1c7ca136bf70010", "821493fd0d438251"},
		"skew-scramble5":                {"8f8760cd1103910b", "0f34722dccef0a7f", "caa3fdad2381f98b", "a6dc97f4f9a7ddbb"},
		"skew":                          {"498c2689917f5b13", "498c2689917f5b13", "498c2689917f5b13", "498c2689917f5b13"},
		"scramble5-loss1":               {"732fac2d9ed749d1", "78c7733d84d7cda9", "78c7733d84d7cda9", "7ab76b888c8c22e9"},
		"liars1-ring1":                  {"899b619ae02710ee", "368f5475ed6afa9d", "368f5475ed6afa9d", "3a154e3b2350ffec"},
		"silent5-loss0.1-frames10-400k": {"b1afa9e4e861e12c", "acdc9daebb131f67", "09cb66eb8f4c6ed2", "58f7f60425309eb4"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			traffic := Generate(scenario(name, 0.3))
			for i, want := range want {
				o := order.New(Params())
				o.SetOldRule(i == 0)
				o.SetOwesAll(i < 2)
				o.SetUncapped(i < 2)
				o.SetFixedBudget(i < 3)
				outcome := traffic.Run(o)()
				sum := sha256.Sum256(fmt.Append(nil, outcome.Positions, outcome.Alone))
				if got := hex.EncodeToString(sum[:8]); got != want {
					t.Errorf("digest %d is %s, want %s", i, got, want)
				}
				if i > 0 {
					checkPositions(t, traffic, outcome.Positions)
				}
			}
		})
	}
}

// checkPositions judges promises 6 and 7 by the stamps alone, since a digest only shows that an output has not changed.
func checkPositions(t *testing.T, traffic *Traffic, positions []int) {
	t.Helper()
	type placed struct {
		stamps                       []protocol.Stamp
		firstHonest, lastHonest, sum protocol.Stamp
	}
	feed := make([]placed, len(positions))
	for tx, position := range positions {
		p := placed{firstHonest: order.Missing}
		for lane, at := range traffic.Stamps[tx] {
			if at != order.Missing {
				p.stamps, p.sum = append(p.stamps, at), p.sum+at-Epoch
			}
			if !traffic.Faulty[lane] {
				p.firstHonest, p.lastHonest = min(p.firstHonest, at), max(p.lastHonest, at)
			}
		}
		feed[position] = p
	}
	// leastSum and leastLast are over a position and all that follow it.
	leastSum, leastLast := slices.Repeat([]protocol.Stamp{order.Missing}, len(feed)+1), order.Missing
	for at, b := range slices.Backward(feed) {
		if leastLast < b.firstHonest {
			t.Fatalf("promise 7: position %d is ahead of what every honest operator had before any had it", at)
		}
		for later := at + 1; leastSum[later] < b.sum; later++ {
			if a := &feed[later]; a.sum < b.sum && slices.EqualFunc(a.stamps, b.stamps, cmp.Less) {
				t.Fatalf("promise 6: position %d is ahead of %d, which every lane lists first", at, later)
			}
		}
		leastSum[at], leastLast = min(leastSum[at+1], b.sum), min(leastLast, b.lastHonest)
	}
}
