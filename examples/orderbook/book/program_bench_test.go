package book

import (
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"tidewater/executor"
	"tidewater/internal/committeetest"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

var cores = flag.String("cores", "0-3", "the cores of BenchmarkProgram's book; run the benchmark itself on others")

func inParallel(count int, work func(i int)) {
	var all sync.WaitGroup
	workers := runtime.GOMAXPROCS(0)
	for worker := range workers {
		all.Go(func() {
			for i := worker; i < count; i += workers {
				work(i)
			}
		})
	}
	all.Wait()
}

// publish gives a network the traffic, in signed bundles of three calls and blocks of 20 ms.
func (t *traffic) publish(network *doortest.Sequencer, accounts int) {
	const bundleCalls, blockCalls = 3, 3 << 13
	keys := make([]*protocol.PrivateKey, accounts)
	inParallel(accounts, func(i int) {
		var seed [32]byte
		binary.BigEndian.PutUint32(seed[:], uint32(i))
		keys[i] = protocol.KeyFromSeed(seed)
	})
	var edge protocol.Edge
	for block := range slices.Chunk(t.calls, blockCalls) {
		start := edge.Size()
		now := timeOfCall(int(start))
		page := protocol.Proven{Entries: make([]protocol.Entry, blockCalls), Txs: make([]protocol.Tx, blockCalls), Calls: make([]protocol.BundledCall, blockCalls)}
		inParallel(blockCalls/bundleCalls, func(i int) {
			var calls []protocol.UnsignedCall
			for _, c := range block[i*bundleCalls:][:bundleCalls] {
				calls = append(calls, protocol.UnsignedCall{Key: keys[c.account], Nonce: c.nonce, Payload: t.text[c.start:c.end]})
			}
			bundle := must(protocol.SignBundle(network.Genesis.Network(), now+2*protocol.Second, protocol.ID{}, calls))
			for call, id := 0, bundle.Header().ID(); call < bundleCalls; call++ {
				at := i*bundleCalls + call
				page.Entries[at] = protocol.Entry{Position: start + uint64(at), Time: protocol.EntryTime(now, now-700*protocol.Millisecond), ID: id.Call(call), Ref: protocol.Ref(id)}
				page.Calls[at] = protocol.BundledCall{Bundle: bundle, Index: call}
			}
		})
		span := edge.Extend(protocol.Leaves(page.Entries))
		result := protocol.Result{Height: 1 + start/blockCalls, Size: edge.Size(), Root: edge.Root(), Time: page.Entries[0].Time}
		page.Certificate, page.Proof = committeetest.Certify(network.Genesis, network.Keys(), protocol.Commit{Result: result}), span.ProveRange(start, result.Size)
		must(0, network.Import(&page))
	}
}

// BenchmarkProgram times the whole program as it reads and verifies the feed of a node, and then after a kill.
func BenchmarkProgram(b *testing.B) {
	const accounts = 2_000_000
	network, dir, listener := doortest.Start(b, nil), b.TempDir(), doortest.Listen(b)
	must(0, listener.Close())
	newTraffic(accounts, false).publish(network, accounts)
	must(0, os.WriteFile(filepath.Join(dir, "genesis.json"), must(json.Marshal(network.Genesis)), 0o644))
	must(exec.Command("go", "build", "-buildvcs=false", "-o", dir, "..").Output())
	start := func() (*exec.Cmd, time.Time) {
		program := exec.CommandContext(b.Context(), "taskset", "-c", *cores, "./orderbook", "-via", network.URL(), "-listen", listener.Addr().String())
		program.Dir = dir
		must(0, program.Start())
		return program, time.Now()
	}
	reach := func(position uint64) time.Time {
		for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			socket, _, err := websocket.Dial(b.Context(), fmt.Sprintf("ws://%v/events?owner=%v", listener.Addr(), wallet), nil) //nolint:bodyclose // Dial closes it
			if err != nil {
				continue
			}
			var message executor.Message[Report]
			err = wsjson.Read(b.Context(), socket, &message)
			if _ = socket.CloseNow(); err == nil && message.Executed >= position {
				return time.Now()
			}
		}
		b.Fatal("the book did not reach position ", position)
		return time.Time{}
	}
	kill := func(program *exec.Cmd) time.Duration {
		must(0, program.Process.Kill())
		_ = program.Wait() // it was killed
		return program.ProcessState.UserTime() + program.ProcessState.SystemTime()
	}
	for b.Loop() {
		must(0, os.RemoveAll(filepath.Join(dir, "orderbook-data")))
		program, _ := start()
		began := reach(accounts)
		b.ReportMetric((positions-accounts)/reach(positions).Sub(began).Seconds(), "calls/s")
		b.ReportMetric(float64(kill(program).Nanoseconds())/positions, "cpu-ns/call")
		program, began = start()
		b.ReportMetric(reach(0).Sub(began).Seconds(), "open-s")
		b.ReportMetric(reach(positions).Sub(began).Seconds(), "restart-s")
		kill(program)
	}
}
