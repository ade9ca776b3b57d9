package door_test

import (
	"slices"
	"testing"

	"tidewater/internal/door/inorder"
	"tidewater/protocol"
)

// justExpired is a transaction of the same account as call.
func (r *rig) justExpired() protocol.Tx { return r.SignUntil(0, 8, r.clock()-20*protocol.Millisecond) }

// lookalike is a transaction of another account than call, which shares its bit of inorder.Accounts.
func (r *rig) lookalike() protocol.Tx {
	for nonce := uint64(1); nonce < 251; nonce++ {
		if tx := r.Sign(nonce, 8); inorder.AccountOf(tx) == inorder.AccountOf(r.call(1)) {
			return tx
		}
	}
	r.Fatal("no account shares its bit")
	return nil
}

func TestAnExpiredCallHoldsBackNoOtherAccount(t *testing.T) {
	for name, frames := range map[string][][]int{
		"the next frame":        {{0}, {2}},
		"the same frame":        {{0, 2}},
		"behind a waiting call": {{0}, {1}, {2}},
		"beside a waiting call": {{0}, {1, 2}},
		"all in one frame":      {{0, 1, 2}},
		"after a second copy":   {{0}, {0}, {2}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			w, txs := r.dialOrdered(), []protocol.Tx{r.justExpired(), r.call(1), r.lookalike()}
			var live []protocol.Tx
			for _, numbers := range frames {
				var frame []protocol.Tx
				for _, number := range numbers {
					if frame = append(frame, txs[number]); number > 0 {
						live = append(live, txs[number])
					}
				}
				r.expectAdmitted()
				w.submit(frame...)
			}
			r.expectAdmitted(live...)
		})
	}
}

// The client hears of the refusal alone, and so releases only that.
func TestAnExpiredCallDoesNotLengthenTheHoldOfARefusalBesideIt(t *testing.T) {
	r := newRig(t, nil)
	w, refused, next := r.dialOrdered(), r.call(1), r.call(2)
	w.submitInVain(r.justExpired(), refused)
	w.submit(next)
	w.release(refused)
	r.expectAdmitted()
	r.wait(2 * protocol.Heartbeat)
	r.expectAdmitted(next)
}

func TestAClientIsToldOfEachCallThatWaits(t *testing.T) {
	for name, hold := range map[string]func(*wire){
		"refused": func(w *wire) { w.submitInVain(w.call(1)) },
		"expired": func(w *wire) { w.submit(w.justExpired()) },
	} {
		r := newRig(t, nil)
		w, before, cancel := r.dialOrdered(), r.call(2), r.call(3)
		w.submit(before)
		r.expectAdmitted(before)
		hold(w)
		w.submit(cancel)
		r.expectAdmitted()
		if held := heard[*protocol.Held](w); len(held) != 1 || !slices.Equal(held[0].IDs, []protocol.ID{r.ID(cancel)}) {
			t.Errorf("behind a call that is %s, the client hears that %v wait", name, held)
		}
	}
}

func TestAnExpiredCallHoldsBackNoAccountThatWasLateItself(t *testing.T) {
	for name, frames := range map[string][][]int{
		"after its own":        {{0}, {1}},
		"before its own":       {{1}, {0}},
		"after, in one frame":  {{0, 1}},
		"before, in one frame": {{1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			w, cancel := r.dialOrdered(), r.call(1)
			late := []protocol.Tx{r.justExpired(), r.SignUntil(1, 8, r.clock()-10*protocol.Millisecond)}
			for _, numbers := range frames {
				var frame []protocol.Tx
				for _, number := range numbers {
					frame = append(frame, late[number])
				}
				w.submit(frame...)
			}
			r.expectAdmitted()
			r.desk.Relayed(r.ID(late[0]))
			w.submit(cancel)
			r.expectAdmitted(cancel)
		})
	}
}

func TestNoCallWaitsForALaterOneOfItsFrame(t *testing.T) {
	for name, quote := range map[string]func(*rig) protocol.Tx{
		"expired": (*rig).justExpired,
		"refused": func(r *rig) protocol.Tx { return r.SignUntil(0, 8, r.clock()+3600*protocol.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			w, cancel, missed, next := r.dialOrdered(), r.lookalike(), quote(r), r.call(2)
			w.submit(cancel, missed, next)
			r.expectAdmitted(cancel)
			if held := heard[*protocol.Held](w); len(held) != 1 || !slices.Equal(held[0].IDs, []protocol.ID{r.ID(next)}) {
				t.Errorf("the client hears that %v wait", held)
			}
			w.release(missed)
			r.expectAdmitted(next)
		})
	}
}

func TestTheBackendsRefusalRecallsTheStartOfAFrameWhoseRestWaits(t *testing.T) {
	r := newRig(t, nil)
	w, order := r.dialOrdered(), r.call(1)
	w.submit(order)
	w.submit(r.call(2), r.justExpired(), r.call(3))
	r.run()
	r.drafted[0].Client.Refuse([]protocol.Refusal{{ID: r.ID(order), Code: protocol.CodeBehind}})
	if f := r.drafted[1]; !f.Recalled.Load() || f.Withdrawn.Load() {
		t.Errorf("the start is recalled: %v; the rest has lost its turn: %v", f.Recalled.Load(), f.Withdrawn.Load())
	}
}
