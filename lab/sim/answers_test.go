package sim

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/core/replica"
	"tidewater/internal/door/socket"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// Its door stays open for 2 s, and what it read then once expired without a word.
func TestWhatOnlyACutOffOperatorReadIsRefusedOnceItHasExpired(t *testing.T) {
	t.Parallel()
	// Its old chain is taken too late, its lane restarts, or it joins from a checkpoint as well.
	for _, length := range []time.Duration{1500 * ms, 4 * second, 20 * second} {
		outcome := direct(t, story(2*second+length), func(w *world) {
			w.clients.stopped = true
			w.runUntil(2 * second)
			w.machines[1].cutOff(Fault{Kind: Partition, Who: []int{1}, For: length})
			w.submit([]pool.Item{w.fresh(500 * ms), w.fresh(600 * ms)}, []int{1}, 0, false)
		})
		if refused := outcome.Seen["refusals of what was admitted"]; refused != 2 {
			t.Errorf("after %v, %d were refused", length, refused)
		}
	}
}

// A POST with wait=false is one forwarded frame, on a stream that ends with a 202 once the desk has
// admitted it. The simulator has no HTTP, so the test closes the stream then, as the handler does.
func TestWhatACutOffOperatorAcceptsWithoutWaitingIsOrdered(t *testing.T) {
	t.Parallel()
	dropped := func(cut time.Duration) error {
		var id protocol.ID
		var positions map[protocol.ID]uint64
		var accepted bool
		direct(t, story(2*second), func(w *world) {
			w.clients.stopped = true
			w.runUntil(3 * second) // past the storm, in which doors shed
			w.machines[1].cutOff(Fault{Kind: Partition, Who: []int{1}, For: cut})
			item, p := w.fresh(4*second), w.machines[1].process
			p.write([]pool.Item{item}, 0, true)
			w.runUntil(w.now + 50*ms)
			id, positions, accepted = item.ID, w.judge.positions, p.wires[0].waiting[item.ID]
			p.wires[0].Close(socket.Normal, "")
			w.runUntil(10 * second)
		})
		if _, ordered := positions[id]; ordered || !accepted && cut > 0 {
			return nil
		}
		return errors.New("it was accepted 4 s before its expiry, and was neither ordered nor refused")
	}
	if err := dropped(0); err != nil {
		t.Fatal("with no cut:", err)
	}
	knownbug.Always(t, dropped(6*second))
}

// The ledger forgets an expired ID, which must not be taken for one that has no position.
func TestWhatIsOrderedJustBeforeItExpiresIsNotRefused(t *testing.T) {
	t.Parallel()
	outcome := direct(t, story(12*second), func(w *world) {
		w.clients.stopped = true
		for w.runUntil(2 * second); w.now < 10*second; w.runUntil(w.now + 50*ms) {
			w.submit([]pool.Item{w.fresh(400 * ms)}, everyone, 0, false)
		}
	})
	mustSee(t, outcome, "positions", 160)
	if refused := outcome.Seen["refusals of what was admitted"]; refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

// The block that orders them takes a checkpoint, at which the ledger forgets them. The archive has them only after a sync.
func TestWhatIsOrderedLongAfterItsExpiryIsNotRefusedWhileTheDiskIsSlow(t *testing.T) {
	t.Parallel()
	outcome := direct(t, story(3*second), func(w *world) {
		w.clients.stopped = true
		w.runUntil(4 * second) // past the storm, in which doors shed
		for range 6 {
			// They are pending, and overdue, until their bodies can be fetched.
			w.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagSupply }
			w.machines[1].process.write([]pool.Item{w.fresh(500 * ms)}, 0, false)
			w.runUntil(w.now + 3*second)
			w.network.loses = nil
			w.machines[1].slowDisk = spell{w.now + 6*second, 4 * second}
			w.runUntil(w.now + 14*second + 300*ms)
		}
	})
	mustSee(t, outcome, "positions", 6)
	if refused := outcome.Seen["refusals of what was admitted"]; refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}
