package door_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// halving has operators agree to admit half. Nonce 0's account has a reserved rate.
func halving(_ *door.Config, c *desk.Config) {
	c.Admission = admit.Config{Seed: 1, Reserved: map[protocol.PublicKey]float32{protocol.KeyFromSeed([32]byte{}).Public(): 1000},
		Agree: func(admit.Level) admit.Level {
			return admit.Level{Rest: 0.5, Advice: admit.AccountLimit, Salt: 7}
		}}
}

func overloaded(t *testing.T) *rig {
	r := newRig(t, halving)
	r.wait(5 * time.Second)
	return r
}

// unreserved signs one transaction for each of count frames.
func (r *rig) unreserved(count int) []protocol.Tx {
	return slices.DeleteFunc(signMany(r.sequencer, 1, 2*count, 8), func(tx protocol.Tx) bool { return tx.Nonce()%251 == 0 })[:count]
}

// caught returns transactions whose frames the door does not check. That is half of them, by
// lots that differ in each run, since an ID has its expiry.
func (r *rig) caught(count int) (txs []protocol.Tx) {
	for _, tx := range r.unreserved(100 + 3*count) {
		w := r.dial(200)
		w.submit(tx)
		if r.run(); len(r.admitted()) == 0 && w.refused(protocol.CodeBusy) == 1 {
			txs = append(txs, tx)
		}
	}
	if len(txs) < count {
		r.Fatalf("only %d frames were refused unchecked", len(txs))
	}
	return txs[:count]
}

func TestWhatWouldBeRefusedIsNotChecked(t *testing.T) {
	// A node that is shut still holds what the others admit.
	for name, lag := range map[string]time.Duration{"shedding": 0, "shut": 2 * admit.MaxLag} {
		r := overloaded(t)
		r.archiveLag = lag
		r.wait(admit.Interval)
		w := r.dial(1)
		for _, tx := range r.unreserved(1000) {
			w.submit(tx)
		}
		r.wait(protocol.Heartbeat)
		checked, admitted := r.admitted(), 0
		for _, was := range checked {
			if was {
				admitted++
			}
		}
		if len(checked) < 400 || len(checked) > 625 || lag == 0 && admitted < len(checked)-55 || w.refused(protocol.CodeBusy) != 1000-admitted {
			t.Errorf("%s: %d were checked, %d admitted and %d refused", name, len(checked), admitted, w.refused(protocol.CodeBusy))
		}
	}
}

func TestAReservedRateIsSparedByTheSieve(t *testing.T) {
	r := overloaded(t)
	w := r.dial(1)
	for i := range uint64(100) {
		w.submit(r.Sign(251*i, 8))
	}
	if r.run(); len(w.heard) > 0 || len(r.admitted()) != 100 {
		t.Errorf("it heard %v", w.heard)
	}
}

func TestAnUncheckedFrameIsAnsweredRightly(t *testing.T) {
	r := overloaded(t)
	txs := r.caught(2)
	final, elsewhere, expired := txs[0], txs[1], r.SignUntil(1, 8, r.clock()-protocol.Second)
	r.seal(final)
	asker, writer := r.dial(1), r.dial(2)
	asker.ask(final)
	asker.ask(elsewhere)
	writer.submit(final, expired)
	r.run()
	r.seal(elsewhere)
	if got := len(heard[*protocol.Receipts](asker)); got != 2 || asker.refused(protocol.CodeBusy) != 1 {
		t.Errorf("%d receipts and %d refusals for one that was final, and one that others admitted", got, asker.refused(protocol.CodeBusy))
	}
	if writer.refused(protocol.CodeBusy) != 0 || writer.refused(protocol.CodeExpired) != 1 || len(r.admitted()) > 0 {
		t.Errorf("for a final and an expired one it heard %v", writer.heard)
	}
}

func TestUncheckedForgeriesCostOnlyTheirStream(t *testing.T) {
	r := overloaded(t)
	own := r.Sign(0, 8)
	frame := slices.Repeat([]protocol.Tx{flipped(r.caught(1)[0], -1)}, 1000)
	forger, victim := r.dial(1), r.dial(1)
	for sent := 0; !forger.paused; sent++ {
		if forger.submit(frame...); sent > 2000 {
			t.Fatal("the forger is still read")
		}
		r.run()
		forger.heard = nil
	}
	// Beside a door that met no forger, the same lots give the same verdicts.
	untouched := newRigOn(r.sequencer, t, halving)
	untouched.wait(5 * time.Second)
	twin := untouched.dial(1)
	txs := []protocol.Tx{own}
	for nonce := uint64(1); nonce < 40; nonce++ {
		txs = append(txs, r.Sign(frame[0].Nonce()+251*nonce, 8))
	}
	for _, tx := range txs {
		victim.submit(tx)
		twin.submit(tx)
	}
	r.run()
	untouched.run()
	admitted := r.admitted()
	if victim.paused || victim.refused(protocol.CodeRateLimited) > 0 || !slices.Equal(admitted, untouched.admitted()) {
		t.Errorf("the account that was named heard %v", victim.heard)
	}
	taken := slices.DeleteFunc(admitted, func(was bool) bool { return !was })
	if len(taken) < 4 {
		t.Errorf("only %d of its calls were admitted", len(taken))
	}
}

// tap sums what a door says that it has read.
type tap struct {
	deskapi.Desk
	flow deskapi.Flow
}

func (t *tap) Hand(batch *deskapi.Batch) {
	t.flow.Read += batch.Flow.Read
	t.flow.Missed += batch.Flow.Missed
	t.Desk.Hand(batch)
}

func TestTheDeskHearsOfWhatADoorMissed(t *testing.T) {
	window := deskapi.Credit{Items: 10, Bytes: 1 << 20}
	r := newRig(t, func(_ *door.Config, c *desk.Config) {
		c.Limits = desk.Limits{FirstWindow: window, Window: window, Watches: 4000, MailBytes: 1 << 20}
	})
	r.door = door.New(r.config)
	line := door.Beside(r.door, func(d deskapi.Door) *tap { return &tap{Desk: r.desk.Attach(d)} })
	w, txs := r.dial(1), signMany(r.sequencer, 0, 80, 8)
	for i, frame := range slices.Collect(slices.Chunk(txs, 10)) {
		if w.submit(frame...); i >= 4 {
			r.run()
			r.passes(2 * deskapi.MaxHold)
		}
	}
	r.wait(protocol.Heartbeat)
	if line.flow != (deskapi.Flow{Read: 80, Missed: 40}) || w.refused(protocol.CodeBusy) != 40 {
		t.Errorf("the desk heard %+v", line.flow)
	}
}

func TestAStreamsRefusalsShareWritesAndKeepTheirOrder(t *testing.T) {
	r := overloaded(t)
	txs, w := r.caught(40), r.dial(1)
	for i, tx := range txs {
		w.submit(tx)
		if r.run(); i == 0 && w.refused(protocol.CodeBusy) != 1 {
			t.Fatal("the first refusal was held")
		}
	}
	r.wait(protocol.Heartbeat)
	var told []protocol.ID
	for _, frame := range heard[*protocol.Refusals](w) {
		for _, refusal := range frame.Items {
			told = append(told, refusal.ID)
		}
	}
	if !slices.EqualFunc(told, txs, func(id protocol.ID, tx protocol.Tx) bool { return id == r.ID(tx) }) || w.writes != 2 {
		t.Errorf("it heard of %d refusals in %d writes", len(told), w.writes)
	}
	r.wait(protocol.Heartbeat)
	w.submit(txs[0])
	if r.run(); w.refused(protocol.CodeBusy) != len(txs)+1 {
		t.Error("a refusal was held after a calm heartbeat")
	}
}

// Two doors fall behind with the same stream, at different moments.
func TestLateDoorsCatchUpByRefusingTheSameFrames(t *testing.T) {
	checked := func(r *rig, txs []protocol.Tx, unread func(frame int) time.Duration) map[protocol.ID]bool {
		w, ids := r.dial(1), map[protocol.ID]bool{}
		for i, tx := range txs {
			r.now += time.Millisecond
			w.unread = unread(i)
			w.submit(tx)
			r.run()
		}
		for _, frame := range r.drafted {
			ids[frame.Items[0].ID] = true
		}
		return ids
	}
	first := overloaded(t)
	txs := first.unreserved(1000)
	second, calm := newRigOn(first.sequencer, t, halving), newRigOn(first.sequencer, t, nil)
	second.wait(5 * time.Second)
	if taken := len(checked(calm, txs, func(int) time.Duration { return time.Minute })); taken != len(txs) {
		t.Errorf("with no overload, only %d of a backlog were taken", taken)
	}
	a := checked(first, txs, func(i int) time.Duration { return time.Duration(i%2) * time.Second })
	b := checked(second, txs, func(i int) time.Duration { return time.Duration(1-i%2) * time.Second })
	inA := len(a)
	if maps.Copy(a, b); inA < 100 || inA > 300 || len(a) > inA+15 {
		t.Errorf("one door checked %d of the 500 that pass the sieve, and the two together %d", inA, len(a))
	}
}
