package door_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

// bundle lives 2 s, and comes after another unless that is nil.
func (r *rig) bundle(nonce uint64, calls int, after protocol.Bundle) protocol.Bundle {
	return r.SignBundle(nonce, calls, r.clock()+2*protocol.Second, idOf(after))
}

func idOf(b protocol.Bundle) protocol.ID {
	if b == nil {
		return protocol.ID{}
	}
	return b.Header().ID()
}

func (w *wire) send(bundles ...protocol.Bundle) {
	for _, b := range bundles {
		w.say(&protocol.SubmitBundle{Receipts: true, Bundle: b})
	}
	w.run()
}

// taken returns the IDs that the backend has been given as admitted since the last call, and those that it only holds.
func (r *rig) taken() (admitted, held []protocol.ID) {
	r.take()
	for _, frame := range r.drafted {
		if frame.Admitted(0) {
			admitted = append(admitted, frame.Items[0].ID)
		} else {
			held = append(held, frame.Items[0].ID)
		}
	}
	r.drafted = nil
	return admitted, held
}

func (r *rig) expectTaken(bundles ...protocol.Bundle) {
	r.Helper()
	if admitted, _ := r.taken(); !slices.EqualFunc(admitted, bundles, func(id protocol.ID, b protocol.Bundle) bool { return id == idOf(b) }) {
		r.Fatalf("%d bundles are admitted, which are not the %d expected", len(admitted), len(bundles))
	}
}

func altered(b protocol.Bundle, at int) protocol.Bundle {
	return protocol.Bundle(flipped(protocol.Tx(b), at))
}

func TestBundlesAndTransactionsShareOneWayIn(t *testing.T) {
	r := newRig(t, nil)
	w, tx := r.dial(1), r.Sign(1, 8)
	first := r.bundle(2, 1, nil)
	second := r.bundle(3, protocol.MaxBundleCalls, first)
	w.say(&protocol.SubmitBundle{Bundle: first})
	w.submit(tx)
	w.send(second)
	if admitted, _ := r.taken(); !slices.Equal(admitted, []protocol.ID{idOf(first), r.ID(tx), idOf(second)}) {
		t.Fatalf("admitted %v, and the client heard %v", admitted, w.heard)
	}
	r.SealUnits(protocol.Unit(second))
	r.desk.Match()
	r.run()
	if got := heard[*protocol.BundleReceipts](w); len(got) != 1 || got[0].Placements[0].Calls != protocol.MaxBundleCalls {
		t.Fatalf("the client heard %v", w.heard)
	}
}

func TestAFalseCopyOfABundleIsNotHeldAgainstItsID(t *testing.T) {
	for code, at := range map[protocol.Code]int{protocol.CodeBadSignature: -1, protocol.CodeMalformed: -129} {
		r := newRig(t, nil)
		b, owner := r.bundle(1, 4, nil), r.dial(1)
		forge := func() {
			t.Helper()
			forger := r.dial(2)
			if forger.send(altered(b, at)); forger.refused(code) != 1 || len(r.drafted) > 0 {
				t.Fatalf("the forger heard %v, and the backend has %d frames", forger.heard, len(r.drafted))
			}
		}
		forge()
		forge()
		owner.send(b)
		r.expectTaken(b)
		forge() // nor does the true copy vouch for it
		if len(heard[*protocol.Refusals](owner)) > 0 || owner.closed {
			t.Errorf("the owner heard %v", owner.heard)
		}
	}
}

func TestNeitherFormatPassesForTheOther(t *testing.T) {
	r := newRig(t, nil)
	w, tx, b := r.dial(1), r.Sign(1, 8), r.bundle(1, 2, nil)
	tx[0], b[0] = protocol.BundleFormat, protocol.Version
	w.submit(tx, r.SignUntil(1, 8, 1<<47*protocol.Millisecond+r.clock()+protocol.Second))
	w.send(b)
	if w.refused(protocol.CodeUnsupportedVersion) != 2 || w.refused(protocol.CodeExpiryTooFar) != 1 || len(r.drafted) > 0 {
		t.Errorf("the client heard %v", w.heard)
	}
}

func TestABundleIsPosted(t *testing.T) {
	network := doortest.Start(t, nil)
	network.Desks[0].SetDoors(nil) // which tells the door
	network.KeepSealing()
	url, expiry := network.URL()+"/v1/bundles", network.State().Clock+20*protocol.Second
	body := func(b protocol.Bundle) string { return fmt.Sprintf(`{"bundle": "%x"}`, []byte(b)) }
	for i, calls := range []int{1, protocol.MaxBundleCalls} {
		b := network.SignBundle(uint64(i), calls, expiry, protocol.ID{})
		var accepted struct{ ID protocol.ID }
		if status, _ := do(t, http.MethodPost, url+"?wait=false", body(b), &accepted); status != http.StatusAccepted || accepted.ID != idOf(b) {
			t.Fatalf("status %d for %v", status, accepted.ID)
		}
		var answer struct{ Receipts []protocol.Receipt }
		if do(t, http.MethodPost, url, body(b), &answer); len(answer.Receipts) != calls {
			t.Fatalf("%d receipts for %d calls", len(answer.Receipts), calls)
		}
		for _, at := range []int{0, calls / 2, calls - 1} {
			if err := answer.Receipts[at].Verify(network.Genesis); err != nil || answer.Receipts[at].Entry.ID != idOf(b).Call(at) {
				t.Fatalf("receipt %d: %v", at, err)
			}
		}
		expectFailure(t, http.MethodPost, url, body(altered(b, -1)), protocol.CodeBadSignature)
		expectFailure(t, http.MethodPost, url, body(b[:len(b)-1]), protocol.CodeMalformed)
	}
	expectFailure(t, http.MethodPost, url, body(make([]byte, protocol.MaxBundleSize+1000)), protocol.CodeTooLarge)
}
