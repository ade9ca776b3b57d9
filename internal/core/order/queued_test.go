package order

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/knownbug"
)

// queued is traffic on some connections, each of which waits in its own queue at each operator.
// The queues stop and rush, each at its own times, so lanes disagree by up to most. Some stop for good.
type queued struct {
	rate         int
	connections  int     // or 36
	dead         int     // lanes that list nothing
	lost         float64 // the share of queues that stop for good
	length, most Stamp
	block        Stamp
	uncapped     bool
	fixed        bool // the valve's budget, as in edition 7
}

// lanes returns what each lists: stamps, and units in place of entries.
func (q queued) lanes() (listed [21][]keyed, count int) {
	connections := cmp.Or(q.connections, 36)
	r := rand.New(rand.NewPCG(1, 1))
	delays, periods, ends := make([][]Stamp, connections), make([][]Stamp, connections), make([][]Stamp, connections)
	for c := range connections {
		delays[c] = row(len(listed), func(int) Stamp { return below(r, 150*ms) })
		periods[c] = row(len(listed), func(int) Stamp { return 1 + below(r, q.most) })
		ends[c] = row(len(listed), func(int) Stamp { return below(r, Stamp(float64(q.length)/q.lost)) })
	}
	count = q.rate * int(q.length/ms) / 1000
	for unit := range count {
		c, sent := r.IntN(connections), q.length*Stamp(unit)/Stamp(count)
		for lane := q.dead; lane < len(listed); lane++ {
			if period := periods[c][lane]; sent < ends[c][lane] {
				wait := (period - sent%period) * 9 / 10
				listed[lane] = append(listed[lane], keyed{sent + delays[c][lane] + wait, entryID(unit)})
			}
		}
	}
	for _, lane := range listed {
		slices.SortFunc(lane, func(a, b keyed) int { return cmp.Compare(a.key, b.key) })
		for i := 1; i < len(lane); i++ {
			lane[i].key = max(lane[i].key, lane[i-1].key+1)
		}
	}
	return listed, count
}

func (q queued) play(listed [21][]keyed, count int) *Order {
	o := New(defaults(len(listed)))
	o.SetUncapped(q.uncapped)
	o.SetFixedBudget(q.uncapped || q.fixed)
	o.SetHasty(q.uncapped) // as edition 6 was
	names, added := make([]Name, count), make([]bool, count)
	var out []Output
	for now := q.block; now < q.length+q.most+1000*ms; now += q.block {
		for lane, rest := range listed {
			for ; len(rest) > 0 && rest[0].key <= now; rest = rest[1:] {
				unit := rest[0].id
				if !added[unit] {
					added[unit], names[unit] = true, o.Name(o.Add(refOf(int(unit))))
				}
				if o.Holds(names[unit]) {
					o.Report(lane, names[unit].Slot(), rest[0].key)
				}
			}
			listed[lane] = rest
		}
		frontiers := slices.Repeat([]Stamp{now}, len(listed))
		clear(frontiers[:min(q.dead, o.f)])
		out = o.Advance(frontiers, out[:0])
	}
	return o
}

// Units that too few lanes list stay pending, and block thousands of later ones weakly. Each search used to meet them all.
func TestASearchMeetsFewEntriesThoughLanesDisagreeBySeconds(t *testing.T) {
	for _, most := range []Stamp{300 * ms, 2000 * ms} {
		for _, uncapped := range []bool{true, false} {
			q := queued{rate: 40_000, dead: 8, lost: 0.3, length: 1000 * ms, most: most, block: 500 * ms, uncapped: uncapped}
			stats := q.play(q.lanes()).Stats()
			if stats.Output < 10_000 || stats.Passed > 60*stats.Output {
				t.Errorf("%+v: searches met %d entries for %d outputs", q, stats.Passed, stats.Output)
			}
		}
	}
}

// Under an open valve, an entry with many blockers takes a search for each rung, for each number of dissenters, and for what it owes.
func TestAnOutputTakesFewTilesThoughManyLanesAreBehind(t *testing.T) {
	q := queued{rate: 40_000, dead: 8, lost: 0.3, length: 1000 * ms, most: 2000 * ms, block: 500 * ms}
	stats := q.play(q.lanes()).Stats()
	var seen error
	if stats.Tiles > 60*stats.Output {
		seen = fmt.Errorf("searches compared %d tiles for each output", stats.Tiles/stats.Output)
	}
	if stats.Output < 10_000 || stats.Tiles > 300*stats.Output {
		t.Errorf("%d tiles for %d outputs", stats.Tiles, stats.Output)
	}
	knownbug.Always(t, seen)
}

// A leaf holds stamps in 16 bits. If those span too little, every entry that is seconds late in a lane passes as on time.
func TestASearchMeetsFewEntriesThoughNoTwoWaitAlike(t *testing.T) {
	q := queued{rate: 4000, connections: 4000, lost: 0.5, length: 3000 * ms, most: 3000 * ms, block: 100 * ms}
	if stats := q.play(q.lanes()).Stats(); stats.Output < 10_000 || stats.Passed > 60*stats.Output {
		t.Errorf("searches met %d entries for %d outputs", stats.Passed, stats.Output)
	}
}

func BenchmarkQueued(b *testing.B) {
	for _, most := range []Stamp{300, 2000} {
		for _, dead := range []int{0, 3, 6, 8} {
			b.Run(fmt.Sprintf("most%d-dead%d", most, dead), func(b *testing.B) {
				queued{rate: 100_000, dead: dead, lost: 0.3, length: 1000 * ms, most: most * ms, block: 500 * ms}.benchmark(b)
			})
		}
	}
}

// BenchmarkQueuedCrowd has a connection for nearly every unit, so that no two wait alike.
func BenchmarkQueuedCrowd(b *testing.B) {
	for _, most := range []Stamp{500, 3000} {
		for _, lost := range []float64{0.01, 0.5} {
			b.Run(fmt.Sprintf("most%d-lost%v", most, lost), func(b *testing.B) {
				queued{rate: 25_000, connections: 20_000, lost: lost, length: 3000 * ms, most: most * ms, block: 100 * ms}.benchmark(b)
			})
		}
	}
}

// BenchmarkQueuedSessions has the rate and the blocks of 21 operators with merged sessions, past their peak.
func BenchmarkQueuedSessions(b *testing.B) {
	for _, most := range []Stamp{20, 200, 1000} {
		for _, dead := range []int{0, 5} {
			b.Run(fmt.Sprintf("most%d-dead%d", most, dead), func(b *testing.B) {
				queued{rate: 150_000, dead: dead, lost: 0.05, length: 2000 * ms, most: most * ms, block: 20 * ms}.benchmark(b)
			})
		}
	}
}

func (q queued) benchmark(b *testing.B) {
	listed, count := q.lanes()
	for b.Loop() {
		stats := q.play(listed, count).Stats()
		b.ReportMetric(float64(stats.Searches)/float64(count), "searches/unit")
		b.ReportMetric(float64(stats.Tiles)/float64(count), "tiles/unit")
		b.ReportMetric(float64(stats.Sheets)/float64(count), "sheets/unit")
		b.ReportMetric(float64(stats.Passed)/float64(count), "passed/unit")
		b.ReportMetric(100*float64(stats.Floored)/float64(count), "floored-%")
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(count*b.N), "us/unit")
}
