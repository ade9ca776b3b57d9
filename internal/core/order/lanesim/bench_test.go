//go:build unix

package lanesim

import (
	"flag"
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/core/order"
	"tidewater/protocol"
)

var seconds = flag.Float64("seconds", 2, "length of each benchmark's traffic")

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func milliseconds(s protocol.Stamp) float64 { return float64(s) / float64(protocol.Millisecond) }

// BenchmarkScenario times Add, Report and Advance together, from a cold start.
func BenchmarkScenario(b *testing.B) {
	for _, s := range Scenarios() {
		b.Run(s.Name, func(b *testing.B) {
			s.Seconds = *seconds
			traffic, params := Generate(s), Params()
			params.Hold -= protocol.Stamp(s.Haste) * protocol.Millisecond
			runtime.GC()
			var o *order.Order
			var judge func() Outcome
			before := cpuTime(b)
			for b.Loop() {
				o = order.New(params)
				judge = traffic.Run(o)
			}
			cpu := cpuTime(b) - before
			outcome, stats, count := judge(), o.Stats(), float64(len(traffic.Sent))
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(b.Elapsed().Seconds()*1e6/count/float64(b.N), "wall-us/tx")
			b.ReportMetric(cpu.Seconds()*1e6/count/float64(b.N), "cpu-us/tx")
			b.ReportMetric(outcome.Advance.Seconds()*1e6/count, "advance-us/tx")
			b.ReportMetric(outcome.SlowestBlock.Seconds()*1e3, "slowest-ms")
			b.ReportMetric(milliseconds(outcome.Waits[len(outcome.Waits)*99/100]), "p99-ms")
			b.ReportMetric(100*float64(outcome.Alone)/count, "alone-%")
			b.ReportMetric(100*float64(stats.Forced)/count, "forced-%")
			b.ReportMetric(milliseconds(outcome.HighestFloor), "floor-ms")
			b.ReportMetric(float64(stats.Searches)/count, "searches/tx")
			b.ReportMetric(float64(stats.Tiles)/count, "tiles/tx")
			b.ReportMetric(float64(stats.Sheets)/count, "sheets/tx")
			b.ReportMetric(float64(stats.Rebuilds), "rebuilds")
			if len(traffic.Races) > 0 {
				score := Score{}
				score.Add(traffic, outcome.Positions)
				for _, lead := range Leads {
					b.ReportMetric(score.Percent(lead), fmt.Sprintf("stolen-%%@%03dms", lead.Milliseconds()))
				}
			}
		})
	}
}
