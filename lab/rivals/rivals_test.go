package rivals

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/core/order"
	"tidewater/internal/core/order/lanesim"
	"tidewater/protocol"
)

func TestOneLiarMovesAMedianButNotAMajority(t *testing.T) {
	const none = order.Missing
	stamps := [][]protocol.Stamp{
		{10, 20, 30, 40, 99},
		{11, 21, 31, 41, 0}, // later at all four honest lanes
		{5, 5, none, none, none},
	}
	if got := Median(stamps); !slices.Equal(got, []int{1, 0, -1}) {
		t.Errorf("Median = %v", got)
	}
	if got := Majority(stamps); !slices.Equal(got, []int{0, 1, -1}) {
		t.Errorf("Majority = %v", got)
	}
}

func TestMajorityOutputsAHamiltonianPath(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	stamps := make([][]protocol.Stamp, 500)
	for tx := range stamps {
		for range 9 {
			stamps[tx] = append(stamps[tx], protocol.Stamp(r.Int64N(1<<50)))
		}
	}
	path := make([]int, len(stamps))
	for tx, position := range Majority(stamps) {
		path[position] = tx
	}
	for i := 1; i < len(path); i++ {
		ahead := 0
		for lane, at := range stamps[path[i-1]] {
			if at < stamps[path[i]][lane] {
				ahead++
			}
		}
		if ahead < 5 {
			t.Fatalf("position %d is ahead of the next in only %d lanes", i-1, ahead)
		}
	}
}

var ruleNames = []string{"tidewater", "median", "majority"}

// race runs the three rules on the same lanes, and adds to their scores.
func race(s lanesim.Scenario, scores []lanesim.Score) {
	traffic := lanesim.Generate(s)
	scores[0].Add(traffic, traffic.Run(order.New(lanesim.Params()))().Positions)
	scores[1].Add(traffic, Median(traffic.Stamps))
	scores[2].Add(traffic, Majority(traffic.Stamps))
}

func TestFiveLiarsBeatMediansAndNotTidewater(t *testing.T) {
	scores := []lanesim.Score{{}, {}, {}}
	race(lanesim.Scenario{Seed: 1, Rate: 10_000, Seconds: 2, Jitter: 2, Liars: 5}, scores)
	for _, lead := range lanesim.Leads {
		if scores[0][lead].Races == 0 || scores[0][lead].Stolen > 0 {
			t.Errorf("lead %v: %+v", lead, scores[0][lead])
		}
	}
	if stolen := scores[1].Percent(lanesim.Leads[1]); stolen < 90 {
		t.Errorf("liars won only %.0f%% of close races against medians", stolen)
	}
}

// BenchmarkRaces prints the share of races that liars win, by rule and by the victim's lead.
// Each of its b.N rounds is 2 s of traffic with a new seed, and so a new choice of liars.
func BenchmarkRaces(b *testing.B) {
	for _, s := range lanesim.Scenarios() {
		if s.Liars == 0 {
			continue
		}
		b.Run(s.Name, func(b *testing.B) {
			scores := []lanesim.Score{{}, {}, {}}
			for s.Seed = 1; b.Loop(); s.Seed++ {
				race(s, scores)
			}
			for rule, score := range scores {
				line := fmt.Sprintf("%-9s", ruleNames[rule])
				for _, lead := range lanesim.Leads {
					line += fmt.Sprintf("  %v %.1f%% of %d", lead, score.Percent(lead), score[lead].Races)
				}
				b.Log(line)
			}
		})
	}
}
