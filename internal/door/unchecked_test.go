package door_test

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

// halving admits half of what light connections send. Nonce 0's account has a reserved rate.
func halving(_ *door.Config, c *desk.Config) {
	c.Admission = admit.Config{Seed: 1, Reserved: map[protocol.PublicKey]float32{protocol.KeyFromSeed([32]byte{}).Public(): 1000},
		Level: func() admit.Level { return halved }}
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

// spent returns a stream that has used up its allowance, so that the door checks nothing more of it.
func (r *rig) spent(address byte) *wire {
	w, txs := r.dial(address), signMany(r.sequencer, 251*(4000+int(address))+1, 240, 8)
	w.submit(txs[:20]...)
	r.wait(protocol.Heartbeat)
	w.submit(txs[20:]...)
	r.wait(3 * protocol.Heartbeat)
	r.admitted()
	w.heard, w.writes = nil, 0
	return w
}

func TestWhatIsPastAnAllowanceIsNotChecked(t *testing.T) {
	// A node that is shut still holds what the others admit.
	for name, lag := range map[string]time.Duration{"shedding": 0, "shut": 2 * admit.MaxLag} {
		r := overloaded(t)
		w, light := r.spent(1), r.dial(2)
		r.archiveLag = lag
		r.wait(admit.Interval)
		for _, tx := range r.unreserved(1000) {
			w.submit(tx)
		}
		light.submit(r.Sign(5000, 8))
		r.wait(protocol.Heartbeat)
		if checked := r.admitted(); len(checked) != 1 || w.refused(protocol.CodeBusy) != 1000 {
			t.Errorf("%s: %d were checked and %d refused", name, len(checked), w.refused(protocol.CodeBusy))
		}
	}
}

func TestAReservedRateIsPartOfTheAllowance(t *testing.T) {
	r := overloaded(t)
	w := r.dial(1)
	for i := range uint64(2000) {
		if w.submit(r.Sign(251*i, 8)); i%45 == 0 {
			r.wait(admit.Interval)
			r.take()
		}
	}
	if r.run(); w.refused(protocol.CodeBusy) > 0 || w.allowance() < 950 || w.allowance() > 1050 {
		t.Errorf("it heard %v", w.heard)
	}
}

func TestAnUncheckedFrameIsAnsweredRightly(t *testing.T) {
	r := overloaded(t)
	txs, asker, writer := r.unreserved(2), r.spent(1), r.spent(2)
	final, elsewhere, expired := txs[0], txs[1], r.SignUntil(1, 8, r.clock()-protocol.Second)
	r.seal(final)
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
	frame := slices.Repeat([]protocol.Tx{flipped(r.Sign(0, 8), -1)}, 1000)
	forger, victim := r.spent(1), r.dial(1)
	for sent := 0; !forger.paused; sent++ {
		if forger.submit(frame...); sent > 2000 {
			t.Fatal("the forger is still read")
		}
		r.run()
		forger.heard = nil
	}
	for nonce := range uint64(40) {
		victim.submit(r.Sign(251*nonce, 8))
	}
	r.run()
	if admitted := r.admitted(); victim.paused || len(victim.heard) > 0 || len(admitted) != 40 {
		t.Errorf("the account that was named heard %v", victim.heard)
	}
}

func TestAStreamsRefusalsShareWritesAndKeepTheirOrder(t *testing.T) {
	r := overloaded(t)
	txs, w := r.unreserved(40), r.spent(1)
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
	if !slices.EqualFunc(told, txs, func(id protocol.ID, tx protocol.Tx) bool { return id == r.ID(tx) }) || w.writes > 3 {
		t.Errorf("it heard of %d refusals in %d writes", len(told), w.writes)
	}
	r.wait(protocol.Heartbeat)
	w.submit(txs[0])
	if r.run(); w.refused(protocol.CodeBusy) != len(txs)+1 {
		t.Error("a refusal was held after a calm heartbeat")
	}
}
