package door_test

import (
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// After a join, the past comes more slowly than the feed grows.
func TestReceiptsDoNotWaitBehindAPastThatComesSlowly(t *testing.T) {
	r, source := newRig(t, nil), doortest.Start(t, nil)
	var past []protocol.Tx
	for nonce := range uint64(100) {
		past = append(past, r.Sign(nonce, 8))
	}
	source.Seal(past...)
	bring := func(position uint64) {
		page, err := source.Archive.Read(archive.Range{From: position, To: position + 1}, protocol.MaxProvenBytes, true)
		if err != nil || r.Import(page) != nil {
			t.Fatal("cannot copy the page", err)
		}
		r.desk.Match()
	}
	w, tx := r.dial(1), r.Sign(100, 8)
	w.watch(r.ID(tx), r.ID(r.Sign(101, 8)))
	source.Seal(tx)
	r.Join(r.ID(tx), 100)
	bring(100)
	for position := range uint64(2 * time.Second / protocol.Heartbeat) {
		bring(position)
		r.wait(protocol.Heartbeat)
	}
	if receipts, _ := w.answers(); receipts != 1 {
		t.Errorf("it heard %v", w.heard)
	}
}

// following is a rig whose desk is a follower's.
type following struct {
	desk.Backend
	horizon protocol.Stamp
}

func (f *following) State() desk.State {
	state := f.Backend.State()
	state.Final, state.Horizon = state.Clock, f.horizon
	return state
}

func TestAFollowerCallsABundleExpiredOnceTheOperatorsHaveClosedItsExpiry(t *testing.T) {
	var follower following
	r := newRig(t, func(_ *door.Config, c *desk.Config) {
		follower.Backend, c.Backend = c.Backend, &follower
		c.Gather = func(uint32, []protocol.ID, func([]desk.Fate)) {}
	})
	expiry := (r.clock() - 3*protocol.Second).WholeMilliseconds()
	follower.horizon = expiry
	w := r.dial(1)
	w.send(r.SignBundle(1, 2, expiry, protocol.ID{}))
	r.wait(time.Second)
	if _, refusals := w.answers(); refusals > 0 {
		t.Fatalf("while it could be ordered, it heard %v", w.heard)
	}
	follower.horizon = expiry + protocol.Millisecond
	if r.wait(time.Second); w.refused(protocol.CodeExpired) != 1 {
		t.Errorf("it heard %v", w.heard)
	}
}
