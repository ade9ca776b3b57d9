package ledger

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// BenchmarkLedger runs 400,000 transactions a second through both stages and the
// ordering rule. Lanes list each frame from 0 to 100 ms after it was sent. The
// tables are full after 1,000 blocks, so use -benchtime 1500x.
func BenchmarkLedger(b *testing.B) {
	for _, shape := range []benchShape{
		{name: "frames", frame: 40},
		{name: "scattered-expiry", frame: 40, scattered: true},
		{name: "broken-frames", frame: 40, broken: true},
		{name: "broken-long-frames", frame: 160, broken: true},
		{name: "singles", frame: 1},
	} {
		b.Run(shape.name, func(b *testing.B) { benchmarkLedger(b, shape) })
	}
}

type benchShape struct {
	name      string
	frame     int
	scattered bool // expiries
	broken    bool // one lane lists each frame backwards
}

func benchmarkLedger(b *testing.B, shape benchShape) {
	frame := shape.frame
	const perBlock, lanes, tick = 4000, 21, 10 * ms
	config := testConfig(b, lanes, 30*second)
	orderer, sealer, err := Restore(config, GenesisCheckpoint(config.Genesis), nil, nil)
	if err != nil {
		b.Fatal(err)
	}
	random, body := rand.New(rand.NewPCG(1, 2)), make(protocol.Tx, protocol.TxOverhead)
	var recent [lanes/2 + 1][]*pool.Run
	var ordering, sealing, orderPause, sealPause time.Duration
	parent, now := consensus.GenesisBlock(lanes), start
	for b.Loop() {
		copy(recent[1:], recent[:])
		recent[0] = nil
		for range perBlock / frame {
			run, txs := &pool.NewRuns(1)[0], make([]pool.Tx, frame)
			for i := range txs {
				expiry := now + 10*second
				if shape.scattered {
					expiry -= protocol.Stamp(random.Int64N(int64(9 * second)))
				}
				txs[i].Ref, txs[i].ID = randomName(random, expiry), randomName(random, expiry)
				txs[i].Body = protocol.Unit(body)
				txs[i].Check.Settle(pool.Valid)
				run.Txs = append(run.Txs, &txs[i])
			}
			recent[0] = append(recent[0], run)
		}
		in := Input{Block: &consensus.Block{Height: parent.Height + 1, Parent: parent.Hash(), Cut: parent.Cut}}
		for i := range lanes {
			segment := &lane.Segment{Header: lane.Header{ByID: true, Frontier: now + tick}}
			var entries []lane.Entry
			for j, run := range recent[i/2] {
				if shape.broken && i == 2 {
					run = pool.NewRun(slices.Clone(run.Txs))
					slices.Reverse(run.Txs)
				}
				entries = append(entries, lane.Entry{Stamp: now + 1 + protocol.Stamp(j*frame)*tick/perBlock, Run: run})
			}
			segment.Entries = lane.EntriesOf(entries)
			in.Segments = append(in.Segments, []*lane.Segment{segment})
		}
		parent, now = in.Block, now+tick

		began := time.Now()
		ordered := orderer.Order(in)
		between := time.Now()
		if c := sealer.Seal(ordered).Checkpoint; c != nil {
			orderPause, sealPause = between.Sub(began), time.Since(between)
			orderer.Forget(c)
			sealer.Forget(c)
		}
		ordering, sealing = ordering+between.Sub(began), sealing+time.Since(between)
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	refs := orderer.ordered.len()
	b.ReportMetric(float64(ordering)/float64(b.N*perBlock), "order-ns/tx")
	b.ReportMetric(float64(sealing)/float64(b.N*perBlock), "seal-ns/tx")
	b.ReportMetric(orderPause.Seconds()*1e3, "checkpoint-order-ms")
	b.ReportMetric(sealPause.Seconds()*1e3, "checkpoint-seal-ms")
	b.ReportMetric(float64(memory.HeapAlloc)/float64(refs+sealer.ids.len()+1), "B/name")
}

// BenchmarkTable fills a table with one expiry, the worst case for its longest
// pause. Use -benchtime 12000000x.
func BenchmarkTable(b *testing.B) {
	random, table := rand.New(rand.NewPCG(1, 2)), newTable(Config{})
	var number uint64
	var longest time.Duration
	last := time.Now()
	for b.Loop() {
		name := randomName(random, start)
		table.add(find(&name), number)
		if number++; number%warmSpan == 0 {
			longest, last = max(longest, time.Since(last)), time.Now()
		}
	}
	b.ReportMetric(float64(longest.Milliseconds()), "longest-ms")
}
