package check

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/protocol"
)

// orderOnly makes a checker that holds just a sequence and its stamps.
func orderOnly(s *story) *checker {
	c := &checker{run: s.run, genesis: s.genesis, n: s.operators, f: s.genesis.F(), report: newReport(s.run, s.genesis)}
	c.placed, c.lanes = len(s.order), s.operators
	for position, number := range s.order {
		tx := &s.txs[number]
		for _, at := range s.arrivals[tx.Frame] {
			stamp := missing
			if at != record.Never {
				stamp = s.stamp(at) + protocol.Stamp(tx.Index)
			}
			c.stamps = append(c.stamps, stamp)
		}
		r := row{batch: s.batch(position)}
		r.low, r.key = ranks(c.vector(position), allBut(c.n, nil), c.f)
		c.rows = append(c.rows, r)
	}
	c.honesty.eras = []era{{-record.Never, allBut(c.n, s.liars)}}
	return c
}

// everyPair states the promises as plainly as can be, for pairs at most reach apart.
func everyPair(c *checker, reach int) (inversions uint64, broken map[string]uint64) {
	honest := c.honesty.eras[0].honest
	broken = map[string]uint64{"1": 0, "2": 0, "3": 0, "4": 0, "5": 0, "6": 0, "7": 0}
	for b := range c.placed {
		var inverted bool
		var found []string
		for a := b + 1; a < min(c.placed, b+reach); a++ {
			first, second := c.vector(a), c.vector(b)
			disputes := func(lane int) bool { return second[lane] < first[lane] }
			if slices.ContainsFunc(honest, disputes) {
				continue
			}
			inverted = true
			if c.rows[a].batch > c.rows[b].batch {
				found = append(found, "3")
			}
			if !slices.ContainsFunc(allBut(c.n, nil), disputes) {
				found = append(found, "6")
			}
			if !slices.ContainsFunc(honest, func(i int) bool {
				return slices.ContainsFunc(honest, func(j int) bool { return first[i] >= second[j] })
			}) {
				found = append(found, "7")
			}
		}
		slices.Sort(found)
		for _, promise := range slices.Compact(found) {
			broken[promise]++
		}
		if inverted {
			inversions++
		}
	}
	return inversions, broken
}

func TestSearchFindsWhatComparingEveryPairFinds(t *testing.T) {
	for seed, p := range []plot{
		{operators: 5, seconds: 2, txs: 2000, frame: 1, jitter: 2 * ms},
		{operators: 9, seconds: 1, txs: 3000, frame: 1, jitter: 75 * ms, liars: []int{1, 6}},
		{operators: 21, seconds: 1, txs: 3000, frame: 3, jitter: 2 * ms, liars: []int{2, 5, 8, 14, 17}},
		{operators: 5, seconds: 35, txs: 2*stretchSize + 4464, frame: 1, jitter: 10 * ms, liars: []int{3}},
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p.seed = uint64(seed)
			s, random := newStory(t, p), rand.New(rand.NewPCG(uint64(seed), 7))
			for range len(s.arrivals) / 20 {
				s.arrivals[random.IntN(len(s.arrivals))][random.IntN(p.operators)] = record.Never
			}
			s.sort()
			// Every planted move is shorter than maxLeaders, so that no search is cut short.
			for range p.txs / 100 {
				from := random.IntN(len(s.order) - 200)
				to := from + random.IntN(200)
				s.order[from], s.order[to] = s.order[to], s.order[from]
			}
			s.batch = func(position int) uint64 { return uint64(position / 50) }
			c := orderOnly(s)
			c.judgeOrder()
			// In the long run, 1,500 positions are 750 ms: more than any path and lie together.
			inversions, broken := everyPair(c, map[bool]int{false: p.txs, true: 1500}[p.txs > stretchSize])
			if got := c.report.Inversions.Count; got != inversions || fmt.Sprint(broken) != fmt.Sprint(c.report.Violations) || broken["3"] == 0 {
				t.Errorf("found %d inversions and %v, want %d and %v", got, c.report.Violations, inversions, broken)
			}
		})
	}
}

func TestLeaderIsFoundAtAnyDistance(t *testing.T) {
	s := newStory(t, plot{operators: 5, seconds: 70, txs: 70000, frame: 10, jitter: ms})
	s.order = append(s.order[1:], s.order[0])
	c := orderOnly(s)
	c.judgeOrder()
	if got := c.report.Violations["7"]; got < 69000 || c.report.Inversions.WorstLead < report.MillisOf(69*time.Second) {
		t.Errorf("%d violations, %+v", got, c.report.Inversions)
	}
}

var benchmarkTxs = flag.Int("txs", 1_500_000, "transactions in BenchmarkJudge, at 150,000 a second")

// BenchmarkJudge times a whole judgement but for the sockets, and the decoding of what they carry.
func BenchmarkJudge(b *testing.B) {
	for _, test := range []struct {
		name   string
		jitter time.Duration
		liars  []int
		fair   bool
	}{
		{"healthy", 2 * ms, nil, true},
		{"liars resisted", 2 * ms, []int{2, 5, 8, 14, 17}, true},
		{"liars and jitter", 75 * ms, []int{2, 5, 8, 14, 17}, true},
		{"liars prevail", 2 * ms, []int{2, 5, 8, 14, 17}, false},
	} {
		b.Run(test.name, func(b *testing.B) {
			s := newStory(b, plot{operators: 21, seconds: *benchmarkTxs / 150000, txs: *benchmarkTxs, frame: 10, jitter: test.jitter, liars: test.liars, fair: test.fair})
			s.batch = func(int) uint64 { return 0 }
			s.publish().save()
			s.feeds, s.handed = [2][]record.Page{}, nil
			for b.Loop() {
				if r := must(judge(b.Context(), s.run, s.genesis, s)); r.Checked.Positions != uint64(*benchmarkTxs) || len(r.Failures) > 0 {
					b.Fatal(r.Checked, r.Failures)
				}
			}
		})
	}
}
