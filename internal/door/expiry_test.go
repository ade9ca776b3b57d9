package door_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

// answers counts the receipts and refusals that w has heard.
func (w *wire) answers() (receipts, refusals int) {
	for _, frame := range heard[*protocol.Receipts](w) {
		receipts += len(frame.Entries)
	}
	for _, frame := range heard[*protocol.Refusals](w) {
		refusals += len(frame.Items)
	}
	return receipts, refusals
}

func TestAnOrderedTransactionIsNotCalledExpiredWhateverTheFlags(t *testing.T) {
	r := newRig(t, nil)
	ordered, never := r.SignUntil(1, 8, r.clock()-60*protocol.Second), r.SignUntil(2, 8, r.clock()-60*protocol.Second)
	r.seal(ordered)
	w := r.dial(1)
	w.submit(ordered, never)
	r.run()
	if receipts, refusals := w.answers(); receipts != 1 || refusals != 1 || w.refused(protocol.CodeExpired) != 1 {
		t.Errorf("%d receipts and %d refusals", receipts, refusals)
	}
}

func TestANodeThatCannotKnowDoesNotSayExpired(t *testing.T) {
	r, source := newRig(t, nil), newRig(t, nil).sequencer
	txs := []protocol.Tx{r.SignUntil(1, 8, r.clock()-60*protocol.Second), r.Sign(2, 8)}
	w := r.dial(1)
	r.behind = "catching up"
	w.submit(txs[0])
	r.run()

	r.behind = ""
	source.Seal(txs...)
	page, err := source.Archive.At(1)
	if err != nil || r.Archive.Import(page) != nil {
		t.Fatal("cannot copy the page", err)
	}
	w.submit(txs[0])
	if r.run(); w.refused(protocol.CodeBehind) != 1 || w.refused(protocol.CodeNotHeld) != 1 {
		t.Errorf("a node that was behind, and then had a hole, said %v", w.heard)
	}
}

// A copy that came in time may still be on its way through the order.
func TestExpiredIsNotSaidWhileTheFeedMayStillOrderIt(t *testing.T) {
	r := newRig(t, nil)
	r.archiveLag = time.Second
	inTime, never := r.SignUntil(1, 8, r.clock()-protocol.Millisecond), r.SignUntil(2, 8, r.clock()-protocol.Millisecond)
	w := r.dial(1)
	w.submit(inTime, never)
	r.wait(time.Second)
	r.seal(inTime)
	if _, refusals := w.answers(); refusals > 0 {
		t.Fatalf("before the feed had passed the expiry, it heard %v", w.heard)
	}
	r.wait(time.Second)
	if receipts, refusals := w.answers(); receipts != 1 || refusals != 1 || w.refused(protocol.CodeExpired) != 1 {
		t.Errorf("%d receipts and %d refusals", receipts, refusals)
	}

	w.submit(r.SignUntil(3, 8, r.clock()-protocol.Millisecond))
	r.run()
	r.archiveLag = admit.MaxLag + time.Second
	if r.wait(time.Second); w.refused(protocol.CodeBehind) != 1 {
		t.Errorf("once the feed had stopped, it heard %v", w.heard)
	}
}

func TestAnExpiryThatTheFeedHasPassedIsAnsweredAheadOfOneThatItHasNot(t *testing.T) {
	r := newRig(t, nil)
	r.archiveLag = time.Second
	w := r.dial(1)
	w.submit(r.SignUntil(1, 8, r.clock()-protocol.Millisecond))
	w.submit(r.SignUntil(2, 8, r.clock()-2*protocol.Second))
	if r.run(); w.refused(protocol.CodeExpired) != 1 {
		t.Errorf("it heard %v", w.heard)
	}
}

func TestAPostThatDoesNotWaitKnowsWhatWasOrdered(t *testing.T) {
	network := doortest.Start(t, nil)
	tx := network.Sign(1, 8)
	network.Seal(tx)
	network.SetState(desk.State{Clock: 60 * protocol.Second})
	for _, query := range []string{"wait=false", "timeout_ms=0"} {
		var accepted struct{ ID protocol.ID }
		if status, _ := do(t, http.MethodPost, network.URL()+"/v1/transactions?"+query, bodyOf(tx), &accepted); status != http.StatusAccepted || accepted.ID != network.ID(tx) {
			t.Errorf("with %s, status %d and ID %v", query, status, accepted.ID)
		}
	}
}

// A node that has just started knows no position until it has ordered its last blocks again.
func TestAWatchAtANodeThatHasJustStartedIsAnsweredFromItsDisk(t *testing.T) {
	network := doortest.Start(t, nil)
	tx := network.Sign(1, 8)
	network.Seal(tx)
	r := newRigOn(network, t, nil)
	r.discard, r.lag = true, 2*time.Second
	r.began = network.Archive.Head().Result.Time - protocol.SpanOf(r.now)
	watcher, sender := r.dial(1), r.dial(2)
	watcher.say(&protocol.Watch{IDs: []protocol.ID{r.ID(tx)}})
	sender.ask(tx)
	batch, _ := r.door.Next()
	r.door.Finish(batch)
	r.discard = false
	r.run()
	for _, w := range []*wire{watcher, sender} {
		if receipts, _ := w.answers(); receipts != 1 {
			t.Errorf("it heard %v", w.heard)
		}
	}
}

// What waits for the node is not what the client has left unread.
func TestAPromptReaderIsAnsweredHoweverManyLookupsWait(t *testing.T) {
	r := newRig(t, smallTables)
	final, lapsed := r.Sign(1, 8), r.SignUntil(2, 8, r.clock()-60*protocol.Second)
	r.seal(final)
	w := r.dial(1)
	w.say(&protocol.Watch{IDs: slices.Repeat([]protocol.ID{r.ID(final)}, 1000)})
	r.run()
	if receipts, _ := w.answers(); w.closed || receipts != 1000 {
		t.Fatalf("closed: %v, after %d receipts", w.closed, receipts)
	}
	w.say(&protocol.Watch{IDs: slices.Repeat([]protocol.ID{r.ID(lapsed)}, 4000)})
	r.run()
	if expired, limit := w.refused(protocol.CodeExpired), w.refused(protocol.CodeLimit); w.closed || expired < 1000 || limit == 0 || expired+limit != 4000 {
		t.Errorf("closed: %v, after %d expired and %d over the limit", w.closed, expired, limit)
	}
}

func TestWatchesThatLapseTogetherAreAllAnswered(t *testing.T) {
	r := newRig(t, smallTables)
	w, txs := r.dial(1), signMany(r.sequencer, 0, 3500, 8)
	w.ask(txs...)
	r.run()
	r.now += time.Minute
	r.SetState(desk.State{Clock: 60 * protocol.Second})
	r.seal()
	if r.wait(5 * time.Second); w.closed || w.refused(protocol.CodeExpired) != len(txs) {
		t.Errorf("closed: %v, after %d refusals", w.closed, w.refused(protocol.CodeExpired))
	}
}

// After a pause its clock is old until its peers confirm the gap.
func TestANodeThatIsBehindDoesNotCallAnExpiryTooFar(t *testing.T) {
	for reason, want := range map[string]protocol.Code{"": protocol.CodeExpiryTooFar, "checking its clock": protocol.CodeBehind} {
		r := newRig(t, nil)
		r.behind = reason
		w, tx := r.dial(1), r.SignUntil(1, 8, r.clock()+60*protocol.Second)
		w.submit(tx)
		w.say(&protocol.Watch{IDs: []protocol.ID{r.ID(tx)}})
		r.run()
		r.wait(time.Second) // a second `behind` is held for the heartbeat
		if w.refused(want) != 2 || len(r.drafted) > 0 {
			t.Errorf("want %v twice and nothing to list, but it heard %v and %d frames were drafted", want, w.heard, len(r.drafted))
		}
	}
}

func TestAJoinersDoorsCheckNothingThatItsCheckpointWillCover(t *testing.T) {
	r := newRig(t, nil)
	r.behind, r.needlessUntil = "fetching a checkpoint", r.clock()+2*protocol.Second
	w := r.dial(1)
	for kept, wait := range []time.Duration{time.Second, 2 * time.Second} {
		r.wait(wait)
		w.submit(r.SignUntil(1, 8, r.clock()+protocol.Second))
		if r.run(); len(r.drafted) != kept {
			t.Errorf("%d frames were checked and kept, want %d", len(r.drafted), kept)
		}
	}
	if r.wait(time.Second); w.refused(protocol.CodeBehind) != 2 {
		t.Errorf("it heard %v", w.heard)
	}
}
