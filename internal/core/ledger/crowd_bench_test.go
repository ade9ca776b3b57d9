//go:build linux

package ledger

import (
	"cmp"
	"context"
	"runtime"
	"runtime/pprof"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/core/rules"
	"tidewater/internal/set"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

var crowds = []crowd{
	{name: "healthy"},
	{name: "healthy-20k", rate: 20e3},
	{name: "healthy-1M", rate: 1e6, loss: 0.0001},
	{name: "healthy-2M", rate: 2e6, loss: 0.0001},
	{name: "routes20-400k", spread: 20 * ms, loss: 0.0001},
	{name: "routes5-1M", rate: 1e6, spread: 5 * ms, loss: 0.0001},
	{name: "routes20-1M", rate: 1e6, spread: 20 * ms, loss: 0.0001},
	{name: "routes20-2M", rate: 2e6, spread: 20 * ms, loss: 0.0001},
	{name: "detours10-1M", rate: 1e6, spread: 10 * ms, apart: true, loss: 0.0001},
	{name: "detours10-dead5-1M", rate: 1e6, spread: 10 * ms, apart: true, faulty: 5, loss: 0.0001},
	{name: "loss0.1-1M", rate: 1e6, loss: 0.001},
	{name: "dead5-1M", rate: 1e6, faulty: 5, loss: 0.0001},
	{name: "dead5-loss0.1-1M", rate: 1e6, faulty: 5, loss: 0.001},
	{name: "sessions-1M", rate: 1e6, sessions: 4},
	{name: "sessions-dead5-loss0.1", sessions: 4, faulty: 5, loss: 0.001},
	{name: "sessions-reverse5", sessions: 4, faulty: 5, lie: reversing},
	{name: "loss0.01", loss: 0.0001},
	{name: "loss0.1", loss: 0.001},
	{name: "dead5", faulty: 5},
	{name: "dead5-loss0.01", faulty: 5, loss: 0.0001},
	{name: "dead5-loss0.1", faulty: 5, loss: 0.001},
	{name: "n101-50k", lanes: 101, rate: 50e3},
	{name: "n101-150k", lanes: 101, rate: 150e3},
	{name: "singles", retail: 1},
	{name: "backwards1", faulty: 1, lie: backwards, format1: true},
	{name: "reverse1", faulty: 1, lie: reversing},
	{name: "reverse5", faulty: 5, lie: reversing},
	{name: "scramble1", faulty: 1, lie: scrambled},
	{name: "scramble5", faulty: 5, lie: scrambled},
	{name: "scatter5", faulty: 5, lie: scattered},
	{name: "reverse5-in-turn", faulty: 5, lie: reversing, inTurn: true},
	{name: "scramble5-in-turn", faulty: 5, lie: scrambled, inTurn: true},
	{name: "scatter5-in-turn", faulty: 5, lie: scattered, inTurn: true},
	{name: "reverse5-1M", rate: 1e6, faulty: 5, lie: reversing},
	{name: "scatter5-1M", rate: 1e6, faulty: 5, lie: scattered},
	{name: "scatter5-in-turn-1M", rate: 1e6, faulty: 5, lie: scattered, inTurn: true},
	{name: "scramble5-loss0.01", faulty: 5, lie: scrambled, loss: 0.0001},
}

// slowCrowds are the retail burst, with the lanes of machines that fall behind in it.
var slowCrowds = []crowd{
	{name: "healthy"},
	{name: "dead5", faulty: 5},
	{name: "late1-3s", slow: slowness{lanes: 1, wait: 3 * second}},
	{name: "late3-200ms", slow: slowness{lanes: 3, wait: 200 * ms, lag: 100 * ms}},
	{name: "late5-1s", slow: slowness{lanes: 5, wait: second, lag: 300 * ms}},
	{name: "late10-1s", slow: slowness{lanes: 10, wait: second, lag: 300 * ms}},
	{name: "lag5-1s", slow: slowness{lanes: 5, lag: 1200 * ms}},
	{name: "part5", slow: slowness{lanes: 5, refused: 0.5}},
	{name: "relays3-1s", slow: slowness{lanes: 3, wait: 100 * ms, refused: 0.5, relay: second}},
	{name: "relays6-500ms", slow: slowness{lanes: 6, wait: 300 * ms, refused: 0.5, relay: 500 * ms, lag: 300 * ms}},
	{name: "relays10-1s", slow: slowness{lanes: 10, wait: 300 * ms, refused: 0.3, relay: second, lag: 300 * ms}},
	{name: "dead5-late1-1s", faulty: 5, slow: slowness{lanes: 1, wait: second, lag: 300 * ms}},
	{name: "dead5-relays1", faulty: 5, slow: slowness{lanes: 1, wait: 300 * ms, refused: 0.5, relay: 500 * ms, lag: 300 * ms}},
	{name: "reverse5", faulty: 5, lie: reversing, inTurn: true},
	{name: "scatter5", faulty: 5, lie: scattered, inTurn: true},
}

// BenchmarkRetail is BenchmarkCrowd with half of the calls single, on merged sessions or with each client on its own.
func BenchmarkRetail(b *testing.B) {
	for _, c := range slowCrowds {
		c.lanes, c.rate, c.retail, c.regulars, c.spread, c.apart, c.loss = 21, 400e3, 0.42, 0.5, 20*ms, true, 0.0001
		b.Run("apart/"+c.name, func(b *testing.B) { benchmarkCrowd(b, c) })
		c.sessions = 4
		b.Run("sessions/"+c.name, func(b *testing.B) { benchmarkCrowd(b, c) })
	}
}

// hugePages gives the heap those of a node. A miss costs far more without them.
var hugePages = sync.OnceFunc(func() { tune.DoorHeap(16 << 30) })

// spend runs work under a profiler's label, and returns the processor time that its thread used.
func spend(b *testing.B, label string, work func()) time.Duration {
	now := func() time.Duration {
		var t unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t); err != nil {
			b.Fatal(err)
		}
		return time.Duration(t.Nano())
	}
	began := now()
	pprof.Do(context.Background(), pprof.Labels("stage", label), func(context.Context) { work() })
	return now() - began
}

// BenchmarkCrowd runs 3.4 s of the crowd's burst through both stages, and leaves the start out of its
// figures. They are processor time, so a busy machine moves them less. Use -benchtime 1x.
func BenchmarkCrowd(b *testing.B) {
	for _, c := range crowds {
		c.lanes, c.rate, c.retail = cmp.Or(c.lanes, 21), cmp.Or(c.rate, 400e3), cmp.Or(c.retail, 0.14)
		if !c.format1 {
			b.Run("bundles/"+c.name, func(b *testing.B) { benchmarkCrowd(b, c) })
		}
		if c.format1 = true; !c.inTurn {
			b.Run("format1/"+c.name, func(b *testing.B) { benchmarkCrowd(b, c) })
		}
	}
}

func benchmarkCrowd(b *testing.B, c crowd) {
	length, warmUp := 3400*ms+c.slow.lag+c.slow.relay, 1400*ms
	hugePages()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	config := testConfig(b, c.lanes, 30*second)
	config.Unheeded = set.Of(c.faultyLanes()...) // an operator heeds only its own
	blocks, frames := c.blocks(config.Genesis.Network(), length)
	runtime.GC()
	var ordering, sealing, orderPause, sealPause time.Duration
	var outputs, units float64
	var longest protocol.Stamp
	for b.Loop() {
		orderer, sealer, err := Restore(config, GenesisCheckpoint(config.Genesis), nil, nil)
		if err != nil {
			b.Fatal(err)
		}
		var ordered *Ordered
		var sealed *Sealed
		var checkpoint protocol.Hash
		skipped := 0
		for _, in := range blocks {
			order := spend(b, "order", func() { ordered = orderer.Order(in) })
			if ordered.TakesCheckpoint() && ordered.Watermark > start {
				// The block's own time would mostly measure its traffic, so take the checkpoint again.
				orderPause = spend(b, "checkpoint", func() { orderer.beginCheckpoint(ordered) })
			}
			seal := spend(b, "seal", func() { sealed = sealer.Seal(ordered) })
			for _, count := range ordered.OutOfTurn {
				skipped += count
			}
			if ordered.Watermark > start+warmUp {
				ordering, sealing, outputs = ordering+order, sealing+seal, outputs+float64(len(sealed.Entries))
				units, longest = units+float64(len(ordered.Txs)), max(longest, ordered.Watermark-orderer.rule.Settled())
				if sealed.Checkpoint != nil {
					sealPause = spend(b, "checkpoint", func() { sealer.finishCheckpoint(*ordered.checkpoint, ordered.Pending).Hash() })
					checkpoint = sealed.Result.Checkpoint
				}
			}
		}
		if ordered.Naming != 1 || ordered.Rules != rules.Known[len(rules.Known)-1] {
			b.Fatalf("the blocks have the rules %+v with naming %d, which no new network makes", ordered.Rules, ordered.Naming)
		}
		b.Logf("the last checkpoint is %s", checkpoint) // which two builds must agree on
		stats := orderer.rule.Stats()
		calls := float64(sealed.Result.Size)
		b.ReportMetric(float64(stats.Searches)/float64(stats.Output), "searches/unit")
		b.ReportMetric(float64(stats.Tiles)/float64(stats.Output), "tiles/unit")
		b.ReportMetric(float64(stats.Sheets)/float64(stats.Output), "sheets/unit")
		b.ReportMetric(float64(stats.Passed)/float64(stats.Output), "passed/unit")
		b.ReportMetric(float64(skipped)/calls, "skips/tx")
		b.ReportMetric(100*float64(stats.Forced)/float64(stats.Output), "forced-%")
		b.ReportMetric(100*float64(stats.Floored)/float64(stats.Output), "floored-%")
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(frames)/length.Duration().Seconds(), "frames/s")
	b.ReportMetric(float64(ordering)/outputs, "order-ns/tx")
	b.ReportMetric(float64(ordering)/units, "order-ns/unit")
	b.ReportMetric(float64(longest)/float64(ms), "longest-wait-ms")
	b.ReportMetric(float64(sealing)/outputs, "seal-ns/tx")
	b.ReportMetric(orderPause.Seconds()*1e3, "checkpoint-order-ms")
	b.ReportMetric(sealPause.Seconds()*1e3, "checkpoint-seal-ms")
}
