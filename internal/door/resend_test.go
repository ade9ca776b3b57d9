package door_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
)

// Frames of a few accounts are refused, sent again and outwaited at random, and nothing is released.
func TestNoCallPassesAnOpenCallOfItsAccount(t *testing.T) {
	for seed := range uint64(40) {
		r, random := newRig(t, nil), rand.New(rand.NewPCG(seed, 1))
		w, unlisted := r.dialOrdered(), map[protocol.PublicKey][]uint64{}
		var frames [][]protocol.Tx
		for step := range uint64(100) {
			at := random.IntN(len(frames) + 1 + len(frames)/3)
			if at >= len(frames) {
				at, frames = len(frames), append(frames, nil)
				for i := range 1 + random.Uint64N(2) {
					tx := r.SignUntil(251*(2*step+i)+random.Uint64N(4), 8, r.clock()+29*protocol.Second)
					frames[at], unlisted[tx.Account()] = append(frames[at], tx), append(unlisted[tx.Account()], tx.Nonce())
				}
			}
			if random.IntN(3) > 0 {
				w.submitInVain(frames[at]...)
			} else {
				w.submit(frames[at]...)
			}
			r.wait(time.Duration(random.IntN(5)) * 100 * time.Millisecond)
			r.strikeOff(seed, unlisted)
		}
	}
}

// strikeOff takes what has been admitted off its account's nonces, of which it must be the first. Repeats may come at any time.
func (r *rig) strikeOff(seed uint64, unlisted map[protocol.PublicKey][]uint64) {
	r.run()
	r.take()
	for _, frame := range r.drafted {
		for i, item := range frame.Items {
			nonces := unlisted[item.Body.Tx().Account()]
			switch at := slices.Index(nonces, item.Body.Tx().Nonce()); {
			case !frame.Admitted(i) || at < 0:
			case at > 0:
				r.Fatalf("seed %d: call %d has passed call %d", seed, nonces[at], nonces[0])
			default:
				unlisted[item.Body.Tx().Account()] = nonces[1:]
			}
		}
	}
	r.drafted = nil
}

// The lane would otherwise list the calls that wait, which are later ones, ahead of the order.
func TestACopyIsKnownAsOneWhileAnEarlierCopyWaitsInPlaceOfItsMark(t *testing.T) {
	r := newRig(t, nil)
	w, order := r.dialOrdered(), r.call(2)
	w.submitInVain(r.call(1))
	w.submitInVain(order)
	w.submit(r.call(3))
	w.submit(order)
	r.expectAdmitted()
	for _, resend := range []func(...protocol.Tx){w.submit, w.submitInVain} {
		resend(order)
		r.run()
		if len(r.drafted) != 1 || r.drafted[0].Accounts != 0 {
			t.Fatal("the backend takes the copy for a new frame")
		}
		r.expectAdmitted()
	}
}

// A replay after an outage brings a call whose mark has lapsed, and a peer that read it in time may still list it.
// With a turn, its relay would take the waiting call into the lane, past the refused one.
func TestACopyWhoseMarkHasLapsedTakesNoTurnBehindLaterCalls(t *testing.T) {
	r := newRig(t, nil)
	w, old := r.dialOrdered(), r.SignUntil(251, 8, r.clock()+100*protocol.Millisecond)
	w.submitInVain(old)
	r.wait(time.Second)
	w.submitInVain(r.call(2))
	w.submit(r.call(3))
	r.expectAdmitted()
	for _, c := range []struct {
		name string
		tx   protocol.Tx
		turn bool
	}{
		{"the lapsed copy", old, false},
		{"a new call that has expired, but can still be ordered", r.SignUntil(4*251, 8, r.clock()-protocol.Millisecond), true},
	} {
		w.submit(c.tx)
		r.run()
		if len(r.drafted) != 1 || (r.drafted[0].Accounts != 0) != c.turn {
			t.Fatalf("%s: want one frame with turn %v, got %+v", c.name, c.turn, r.drafted)
		}
		r.expectAdmitted()
	}
}
