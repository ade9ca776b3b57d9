package test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// BenchmarkClientCost reports the processor time that this process, which holds
// only the client, spends on a transaction from Send to its verified outcome.
// Signing is left out. Run it with -benchtime 60000x.
func BenchmarkClientCost(b *testing.B) {
	for _, operators := range []int{5, 21} {
		for _, frame := range []int{10, 70, 100, 1000} {
			rate := 20_000
			if frame == 70 {
				rate = 70_000 // a maker that gathers for 1 ms
			}
			b.Run(fmt.Sprintf("operators=%d/frame=%d", operators, frame), func(b *testing.B) {
				if b.N < frame {
					return
				}
				c := dialUnordered(b, startNetworkOf(b, operators).Genesis)
				accounts := make([]*protocol.PrivateKey, 1000)
				for i := range accounts {
					accounts[i] = protocol.GenerateKey()
				}
				txs := make([]protocol.Tx, b.N)
				for i := range txs {
					txs[i], _ = c.Sign(accounts[i%len(accounts)], uint64(i), make([]byte, 110))
				}
				var open sync.WaitGroup
				var failed atomic.Int64
				done := func(outcomes []client.Outcome) {
					for i := range outcomes {
						if outcomes[i].Err != nil {
							failed.Add(1)
						}
					}
					open.Add(-len(outcomes))
				}
				open.Add(b.N)
				b.ResetTimer()
				before, due := processorTime(b), time.Now()
				for batch := range slices.Chunk(txs, frame) {
					time.Sleep(time.Until(due))
					must(b, c.Send(client.Batch{Txs: batch, Done: done}))
					due = due.Add(time.Duration(frame) * time.Second / time.Duration(rate))
				}
				open.Wait()
				b.ReportMetric(float64(processorTime(b)-before)/1000/float64(b.N), "cpu-us/tx")
				b.ReportMetric(float64(failed.Load()), "failed")
			})
		}
	}
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
