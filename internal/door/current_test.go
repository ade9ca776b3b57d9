package door_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

// catchingUp runs a step, if one is set, the next time that it is asked how it is.
type catchingUp struct {
	desk.Backend
	mu   sync.Mutex
	step func()
}

func (c *catchingUp) State() desk.State {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.step != nil {
		c.step()
		c.step = nil
	}
	return c.Backend.State()
}

func TestANodeThatCatchesUpDuringALookupDoesNotSayNotFound(t *testing.T) {
	node := new(catchingUp)
	network := doortest.Start(t, func(_ *door.Config, c *desk.Config) {
		if node.Backend == nil {
			node.Backend = c.Backend
		}
		c.Backend = node
	})
	for nonce := range uint64(20) {
		tx := network.Sign(nonce, 10)
		node.mu.Lock()
		node.step = func() { network.Seal(tx) }
		node.mu.Unlock()
		get(t, network.URL()+"/v1/receipts/"+network.ID(tx).String(), nil)
	}
}

func TestANodeWhoseArchiveTrailsClaimsNothingAbsent(t *testing.T) {
	network := doortest.Start(t, nil)
	network.SetState(desk.State{ArchiveLag: 3 * time.Second})
	expired := network.SignUntil(1, 10, network.State().Clock-60*protocol.Second)
	for _, path := range []string{"/health/serving", "/v1/positions/0", "/v1/receipts/" + network.ID(expired).String()} {
		expectFailure(t, http.MethodGet, network.URL()+path, "", protocol.CodeBehind)
	}
	expectFailure(t, http.MethodPost, network.URL()+"/v1/transactions", bodyOf(expired), protocol.CodeBehind)
}

// Blocks that are final and not stored wait in memory, and their clients wait with them.
func TestNothingIsAdmittedWhileTheArchiveTrails(t *testing.T) {
	r := newRig(t, nil)
	r.archiveLag = admit.MaxLag + time.Second
	r.wait(time.Second)
	w := r.dial(1)
	w.submit(r.Sign(1, 8))
	if r.run(); w.refused(protocol.CodeBusy) != 1 {
		t.Errorf("the client heard %v", w.heard)
	}
}

// The node forgets expired IDs, so it may take back the admission of one that has a position.
func TestALateRefusalForExpiryIsLookedUpFirst(t *testing.T) {
	r := newRig(t, nil)
	w, txs := r.dial(1), signMany(r.sequencer, 0, 2, 8)
	w.submit(txs...)
	r.run()
	r.seal(txs[0])
	r.wait(21 * time.Second)
	r.drafted[0].Client.Refuse([]protocol.Refusal{{ID: r.ID(txs[0]), Code: protocol.CodeExpired}, {ID: r.ID(txs[1]), Code: protocol.CodeExpired}})
	if r.run(); len(heard[*protocol.Receipts](w)) != 1 || w.refused(protocol.CodeExpired) != 1 {
		t.Errorf("the client heard %v", w.heard)
	}
}

func TestEveryAnswerGoesByOneTestOfHealth(t *testing.T) {
	for _, state := range []desk.State{{Behind: "catching up"}, {Lag: time.Minute}, {ArchiveLag: time.Minute}, {Lag: -time.Minute}} {
		network := doortest.Start(t, nil)
		network.SetState(state)
		var status desk.Status
		code, _ := do(t, http.MethodPost, network.URL()+"/v1/transactions?wait=false", bodyOf(network.Sign(1, 8)), nil)
		if get(t, network.URL()+"/v1/status", &status); code != http.StatusServiceUnavailable || status.Serving || status.Ready {
			t.Errorf("in %+v, a transaction got %d, and the status is %+v", state, code, status)
		}
		for _, path := range []string{"/health/serving", "/health/ready", "/v1/positions/0", "/v1/committees/1"} {
			expectFailure(t, http.MethodGet, network.URL()+path, "", protocol.CodeBehind)
		}
	}
}

func TestANodeIsNotReadyOnceItsFeedIsTwoSecondsLate(t *testing.T) {
	r := newRig(t, nil)
	if r.lag = 2 * time.Second; r.desk.Unready() != "" {
		t.Error(r.desk.Unready())
	}
	if r.lag += time.Millisecond; r.desk.Unready() == "" {
		t.Error("it is still ready")
	}
}
