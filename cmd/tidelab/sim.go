package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/lab/sim"
)

type simCommand struct {
	Seed    uint64 `default:"1" help:"The first seed."`
	Seeds   uint64 `default:"1" help:"How many seeds to run. One alone also prints all that happens."`
	Workers int    `help:"How many seeds to run at once. The default is one for each core."`
	Seams   bool   `help:"Also change the committee, up to three times in each run."`
	Plain   bool   `help:"Scale no threshold, aim no crash and draw no plot, as in the tests that name a seed."`
}

// simTotals sums up runs.
type simTotals struct {
	mutex            sync.Mutex
	failed           int
	simulated        time.Duration
	resumed, settled []timedSeed
	seen             map[string]int
}

type timedSeed struct {
	took time.Duration
	seed uint64
}

func (c *simCommand) draw(seed uint64) sim.Scenario {
	draw := sim.Draw
	if c.Seams {
		draw = sim.DrawSeams
	}
	if c.Plain {
		return draw(seed)
	}
	return sim.Conspire(sim.Stretch(draw(seed)))
}

func (c *simCommand) Run(ctx context.Context) error {
	totals := &simTotals{seen: map[string]int{}}
	if c.Seeds == 1 {
		scenario := c.draw(c.Seed)
		fmt.Println(scenario)
		outcome := sim.Run(scenario, os.Stdout)
		if totals.add(c.Seed, outcome); outcome.Violation != nil {
			return outcome.Violation
		}
		totals.print()
		return nil
	}
	if c.Workers <= 0 {
		c.Workers = runtime.GOMAXPROCS(0)
	}
	// A run's heap is a few megabytes, so collect seldom. But part of what finished runs leave outlives
	// one collection, and without a limit each goal would be a multiple of the last.
	debug.SetGCPercent(800)
	debug.SetMemoryLimit(int64(c.Workers) * 256 << 20)
	var taken atomic.Uint64
	var group sync.WaitGroup
	for range c.Workers {
		group.Go(func() {
			for ctx.Err() == nil {
				i := taken.Add(1) - 1
				if i >= c.Seeds {
					return
				}
				totals.add(c.Seed+i, sim.Run(c.draw(c.Seed+i), nil))
			}
		})
	}
	group.Wait()
	fmt.Printf("seeds %d to %d\n", c.Seed, c.Seed+min(taken.Load(), c.Seeds)-1)
	if totals.print(); totals.failed > 0 {
		return fmt.Errorf("%d seeds failed; replay one with --seed", totals.failed)
	}
	return ctx.Err()
}

func (t *simTotals) add(seed uint64, outcome sim.Outcome) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.simulated += outcome.Length
	for what, count := range outcome.Seen {
		t.seen[what] += count
	}
	if v := outcome.Violation; v != nil {
		lines := strings.SplitN(v.Error(), "\n", 3)
		fmt.Printf("seed %d FAILED %.300s\n", seed, strings.Join(lines[:min(2, len(lines))], " "))
		t.failed++
		return
	}
	t.resumed, t.settled = append(t.resumed, timedSeed{outcome.Resumed, seed}), append(t.settled, timedSeed{outcome.Settled, seed})
}

func (t *simTotals) print() {
	fmt.Printf("%d passed, %d failed, %v simulated\n", len(t.settled), t.failed, t.simulated.Round(time.Second))
	printSpread("receipts resumed after", t.resumed)
	printSpread("all were back after", t.settled)
	for _, what := range slices.Sorted(maps.Keys(t.seen)) {
		fmt.Printf("%12d %s\n", t.seen[what], what)
	}
}

func printSpread(what string, runs []timedSeed) {
	if n := len(runs); n > 0 {
		slices.SortFunc(runs, func(a, b timedSeed) int { return int(a.took - b.took) })
		fmt.Printf("%s: p50 %v, p99 %v, at most %v (seed %d)\n", what, runs[n/2].took, runs[n*99/100].took, runs[n-1].took, runs[n-1].seed)
	}
}
