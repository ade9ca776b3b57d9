package test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// startTraders has four clients send 50 calls a second each, on Streams. finish demands a receipt for every call, and logs the waits.
func startTraders(t *testing.T, n *network) (finish func()) {
	ctx, stop := context.WithCancel(t.Context())
	var (
		calls sync.WaitGroup
		mu    sync.Mutex
		waits []time.Duration
	)
	for range 4 {
		key := protocol.GenerateKey()
		stream, err := dial(t, n.Genesis).Stream(client.StreamConfig{})
		must(t, err)
		call := func() {
			began := time.Now()
			if _, err := stream.Submit(within(t), client.Call{Key: key, Payload: []byte("trade")}); err != nil {
				t.Errorf("a call failed after %v: %v", time.Since(began), err)
			}
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(began))
		}
		calls.Go(func() { wait.Every(ctx, 20*time.Millisecond, func() { calls.Go(call) }) })
	}
	t.Cleanup(calls.Wait)
	return func() {
		stop()
		calls.Wait()
		slices.Sort(waits)
		t.Logf("%d calls on Streams waited: p50 %v, p99 %v, at most %v", len(waits), waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
	}
}

// replaceDoor and replaceCore stop a process of one release, and wait until that of another is ready.
func replaceDoor(t *testing.T, from, to *network, operator, door int) {
	t.Helper()
	must(t, from.EndDoor(operator, door, syscall.SIGTERM))
	must(t, to.StartDoor(within(t), operator, door))
}

func replaceCore(t *testing.T, from, to *network, operator int) {
	t.Helper()
	must(t, from.Stop(operator))
	to.restart(t, operator)
}

func TestOperatorsAndDoorsUpgradeOneByOneAndNoCallFails(t *testing.T) {
	n := startDoors(t, 2)
	later, last := n.laterRelease(t), n.Genesis.N()-1
	load, finishTraders := startLoad(t, n), startTraders(t, n)
	says := func(want string, upgraded int) {
		t.Helper()
		eventually(t, "the status says "+want, func() bool {
			status, _ := runProgram(t, later.program, n.dir, "status")
			return strings.Contains(status, want) && strings.Count(status, protocol.ReleaseVersion) == n.Genesis.N() && strings.Count(status, "-later") == upgraded
		})
	}
	// So each release's core has a door of the other.
	n.eachOperator(func(operator int) {
		replaceDoor(t, n, later.network, operator, 0)
		replaceCore(t, n, later.network, operator)
		replaceDoor(t, n, later.network, operator, 1)
	})

	name := n.Genesis.Operators[last].Name
	replaceCore(t, later.network, n, last)
	replaceDoor(t, later.network, n, last, 1)
	load.awaitProgress(t)
	says(name+" runs an earlier release", last)
	replaceCore(t, n, later.network, last)
	says(name+" has 1 door of an earlier release", last+1)
	replaceDoor(t, n, later.network, last, 1)

	must(t, later.try(later.approveRules()...))
	load.awaitProgress(t)
	finishTraders()
	if load.finish(t, n); len(load.failures) > 0 {
		t.Errorf("%d calls of format 1 failed, one with: %v", len(load.failures), load.failures[0])
	}
	later.mustAudit()
	must(t, later.Stop(last))
	failWith(t, "a downgrade is not safe", n.dir, "start", "--config", n.ConfigPath(last))
}
