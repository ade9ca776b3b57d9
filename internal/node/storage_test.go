package node

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/replica"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// stuckStore holds up the Store stage while stuck is set, and counts what waits for it.
type stuckStore struct {
	replica.Env
	stuck   *atomic.Bool
	waiting *atomic.Int64
}

func (e stuckStore) Go(stage replica.Stage, work func() replica.Event) {
	if stage != replica.Store {
		e.Env.Go(stage, work)
		return
	}
	e.waiting.Add(1)
	e.Env.Go(stage, func() replica.Event {
		for e.stuck.Load() {
			time.Sleep(time.Millisecond)
		}
		e.waiting.Add(-1)
		return work()
	})
}

// slowStart holds up the first pieces of the Store stage's work, so that the node runs on between the steps of a join.
type slowStart struct {
	replica.Env
	pieces *atomic.Int64
}

func (e slowStart) Go(stage replica.Stage, work func() replica.Event) {
	e.Env.Go(stage, func() replica.Event {
		if stage == replica.Store && e.pieces.Add(1) <= 5 {
			time.Sleep(100 * time.Millisecond)
		}
		return work()
	})
}

type status struct {
	Height uint64
	First  uint64
	Time   protocol.Stamp
	Node   Summary
}

// firstStatus asks operator 0.
func (n *network) firstStatus() status { return n.statusOf(0) }

func (n *network) statusOf(operator int) (status status) {
	response, err := http.Get("http://" + n.configs[operator].ClientListen + "/v1/status")
	n.must(err)
	defer http.DefaultClient.CloseIdleConnections()
	defer response.Body.Close()
	n.must(json.NewDecoder(response.Body).Decode(&status))
	return status
}

func (n *network) until(done func() bool) {
	for n.Helper(); !done(); time.Sleep(20 * time.Millisecond) {
		n.must(n.ctx.Err())
	}
}

func TestAStuckStoreStageHoldsUpSealing(t *testing.T) {
	t.Parallel()
	n, stuck, waiting := newNetwork(t), new(atomic.Bool), new(atomic.Int64)
	defer stuck.Store(false)
	n.must(n.stop(2))
	n.configs[2].WrapEnv = func(e replica.Env) replica.Env { return stuckStore{e, stuck, waiting} }
	n.start(2)
	n.awaitReady(2)
	stuck.Store(true)
	goal := n.firstStatus().Height + 3*maxStoreWork
	n.until(func() bool { return n.firstStatus().Height >= goal })
	// Blocks that were sealed already still join the queue.
	if waiting.Load() >= 3*maxStoreWork {
		t.Errorf("%d pieces of work wait", waiting.Load())
	}
	stuck.Store(false)
	n.await(2, n.submit())
}

func TestWhatPeersPrunedIsLostToAnOperatorThatKeepsAll(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	// They are more than an operator asks its peers for at once.
	var submitting errgroup.Group
	for account := range byte(12) { // one account's would wait for each other
		tx, err := protocol.SignTx(n.configs[0].Genesis.Network(), protocol.KeyFromSeed([32]byte{9, account}), 1,
			protocol.StampOf(time.Now().Add(3*time.Second).Truncate(time.Millisecond)), nil)
		n.must(err)
		submitting.Go(func() error { _, err := n.client.Submit(n.ctx, tx); return err })
	}
	n.must(submitting.Wait())
	// A joining operator fetches the position for as long as its ID could be repeated.
	goal := protocol.StampOf(time.Now().Add(12 * time.Second))
	n.until(func() bool { return n.firstStatus().Time >= goal })
	replace := func(operator int, retain int64) {
		n.must(n.stop(operator))
		n.configs[operator].FS, n.configs[operator].RetainBytes = disk.NewMemory(0), retain
		n.configs[operator].WrapEnv = func(e replica.Env) replica.Env { return slowStart{e, new(atomic.Int64)} }
		n.start(operator)
		n.await(operator, "/health/serving")
	}
	// With so little room, none of them takes the first back.
	for operator := range n.operators {
		replace(operator, 100)
		n.awaitReady(operator)
		if status := n.get(operator, "/v1/positions/0"); status != http.StatusGone {
			t.Fatalf("operator %d answers %d for a position that it will never fetch", operator, status)
		}
	}
	replace(0, 0)
	n.until(func() bool { s := n.firstStatus(); return s.Node.PrunedByPeers > 0 && s.Node.Missing == 0 })
	var gone uint64
	for position := range 12 {
		if n.get(0, fmt.Sprint("/v1/positions/", position)) == http.StatusGone {
			gone++
		}
	}
	if s := n.firstStatus(); s.Node.Lost != gone || s.Node.PrunedByPeers != gone || n.get(0, "/health/ready") == http.StatusOK || n.get(0, "/v1/positions/0") != http.StatusGone {
		t.Fatalf("an operator that is to keep everything says %+v", s)
	}

	// Setting a size accepts the loss.
	n.must(n.stop(0))
	n.configs[0].RetainBytes = 1 << 40
	n.start(0)
	n.awaitReady(0)
	if s := n.firstStatus(); s.Node.Lost != 0 || s.Node.PrunedByPeers != gone {
		t.Fatalf("an operator with retention says %+v", s)
	}
}

// forbidding is a disk whose old data may not be read while forbidden is set.
type forbidding struct {
	disk.FS
	forbidden *atomic.Bool
}

func (f forbidding) ReadUncached(name string, p []byte, offset int64) (int, error) {
	if f.forbidden.Load() {
		return 0, fs.ErrPermission
	}
	return f.FS.ReadUncached(name, p, offset)
}

func TestAnOperatorThatCannotReadItsDataIsNotReady(t *testing.T) {
	t.Parallel()
	n, forbidden := newNetwork(t), new(atomic.Bool)
	n.must(n.stop(2))
	n.configs[2].FS = forbidding{n.disks[2], forbidden}
	n.start(2)
	n.awaitReady(2)
	forbidden.Store(true)
	n.until(func() bool {
		return n.get(2, "/health/serving") == http.StatusOK && n.get(2, "/health/ready") == http.StatusServiceUnavailable
	})
	forbidden.Store(false)
	n.awaitReady(2)
}
