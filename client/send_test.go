package client_test

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// send sends a batch and returns a function that waits for its outcomes, by index.
func send(t testing.TB, c *client.Client, batch client.Batch) func() []client.Outcome {
	t.Helper()
	results := make(chan client.Outcome, 2*len(batch.Txs))
	batch.Done = func(outcomes []client.Outcome) {
		for _, outcome := range outcomes {
			results <- outcome
		}
	}
	if err := c.Send(batch); err != nil {
		t.Fatal(err)
	}
	return func() []client.Outcome {
		t.Helper()
		ctx := within(t)
		outcomes := make([]client.Outcome, len(batch.Txs))
		for range outcomes {
			select {
			case outcome := <-results:
				if outcomes[outcome.Index].ID != (protocol.ID{}) {
					t.Fatalf("transaction %d has two outcomes", outcome.Index)
				}
				outcomes[outcome.Index] = outcome
			case <-ctx.Done():
				t.Fatal("an outcome never came")
			}
		}
		return outcomes
	}
}

func (f *fakeNetwork) mustSubmit(t testing.TB, c *client.Client, tx protocol.Tx) *protocol.Receipt {
	t.Helper()
	receipt, err := c.Submit(within(t), tx)
	if err != nil {
		t.Error(err)
		return &protocol.Receipt{}
	}
	if id, _ := tx.Names(f.genesis.Network()); receipt.Entry.ID != id || receipt.Verify(f.genesis) != nil {
		t.Errorf("Submit returned a wrong receipt: %+v", receipt)
	}
	return receipt
}

func TestOneFrameGoesToAllAndOneIsAskedForReceipts(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{})
	txs := f.sign(t, 100, 50, 20*time.Second)
	written := make(chan int, 100)
	for i, outcome := range send(t, c, client.Batch{Txs: txs, Written: func(operator int) { written <- operator }})() {
		receipt, err := outcome.Receipt()
		if id, _ := txs[i].Names(f.genesis.Network()); err != nil || receipt.Verify(f.genesis) != nil || receipt.Entry.ID != id || receipt.Entry != outcome.Entry {
			t.Fatalf("transaction %d: %+v, %v", i, receipt, err)
		}
	}
	asked := 0
	for operator := range 5 {
		eventually(t, "the frame arrives", func() bool { return len(f.received(operator)) > 0 })
		frame := f.received(operator)[0]
		if !reflect.DeepEqual(frame.Txs, txs) || frame.Forward {
			t.Errorf("operator %d got another frame", operator)
		}
		if frame.Receipts {
			asked++
		}
	}
	eventually(t, "every write is reported", func() bool { return len(written) >= 5 })
	if asked != 1 || c.Pending() != 0 {
		t.Errorf("%d operators were asked for receipts, and %d transactions are pending", asked, c.Pending())
	}
}

func TestConcurrentSubmitsShareFrames(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{})
	txs := f.sign(t, 1000, 8, 20*time.Second)
	var calls sync.WaitGroup
	for _, tx := range txs {
		calls.Go(func() { f.mustSubmit(t, c, tx) })
	}
	calls.Wait()
	if frames := len(f.received(0)); frames >= len(txs) {
		t.Errorf("%d transactions took %d frames", len(txs), frames)
	}
}

func TestABusyClientKeepsItsFramesApart(t *testing.T) {
	const gather = 50 * time.Millisecond
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{Gather: gather})
	txs := f.sign(t, 2000, 8, 20*time.Second)
	var calls sync.WaitGroup
	began := time.Now()
	for _, tx := range txs {
		calls.Go(func() { f.mustSubmit(t, c, tx) })
	}
	calls.Wait()
	if frames, took := len(f.received(0)), time.Since(began); frames > 1+int(took/gather) {
		t.Errorf("%d frames were sent in %v", frames, took)
	}
}

func TestField10RetryGetsTheSamePosition(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{})
	tx := f.tx(t)
	first, second := send(t, c, client.Batch{Txs: []protocol.Tx{tx, tx}}), send(t, c, client.Batch{Txs: []protocol.Tx{tx}})
	want := f.mustSubmit(t, c, tx).Entry
	for _, outcome := range append(first(), second()...) {
		if outcome.Entry != want {
			t.Errorf("got %+v, want %+v", outcome, want)
		}
	}
	if late := f.mustSubmit(t, c, tx).Entry; late != want {
		t.Errorf("a late retry got %+v, want %+v", late, want)
	}
}

func TestFaultySourceIsReplaced(t *testing.T) {
	faults := map[string]conduct{"withholds": {withhold: true}, "dies": {down: true}}
	for name, tamper := range forgeries {
		faults[name] = conduct{tamper: tamper}
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			f := newFakeNetwork(t, 5)
			c := f.dial(t, client.Config{})
			faulty := client.HoldSource(c)
			f.set(fault, faulty)
			eventually(t, "the source changes", func() bool {
				f.mustSubmit(t, c, f.tx(t))
				return source(c) != faulty
			})
		})
	}
}

func TestReceiptComesPastFWithholders(t *testing.T) {
	f := newFakeNetwork(t, 9)
	c := f.dial(t, client.Config{})
	for range 2 {
		f.set(conduct{withhold: true}, client.HoldSource(c))
		f.mustSubmit(t, c, f.tx(t))
	}
}

func TestALaterReceiptExposesAWithheldOne(t *testing.T) {
	f := newFakeNetwork(t, 5)
	// Heartbeats so old that they never show a receipt to be due.
	f.set(conduct{headLag: 100 * protocol.Second})
	c := f.dial(t, client.Config{})
	victim, censor := f.tx(t), client.HoldSource(c)
	id, _ := victim.Names(f.genesis.Network())
	f.set(conduct{headLag: 100 * protocol.Second, hide: id}, censor)
	wait := send(t, c, client.Batch{Txs: []protocol.Tx{victim}, To: []int{censor}})
	// The next one goes to all, so it could overtake the victim, and would then prove nothing.
	eventually(t, "the victim is ordered", func() bool { return f.ordered(id) })
	f.mustSubmit(t, c, f.tx(t))
	if outcome := wait()[0]; outcome.Err != nil || c.Status()[censor].Healthy {
		t.Errorf("the victim got %v, and the censor is %+v", outcome.Err, c.Status()[censor])
	}
	if !client.TakenForCensor(c, censor) {
		t.Error("the censor passed for slow, so the later receipt told nothing")
	}
}

func TestAnOperatorThatSwallowsAForwardedFrameIsAvoided(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{Forward: true})
	censor := client.HoldSource(c)
	f.set(conduct{swallow: true}, censor)
	f.mustSubmit(t, c, f.tx(t))
	if c.Status()[censor].Healthy {
		t.Error("it would be given the next frame too")
	}
}

func TestDeafOperatorHoldsUpNobody(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{})
	f.set(conduct{deaf: true}, (client.HoldSource(c)+1)%5)
	txs := f.sign(t, 200, 4096, 20*time.Second)
	for range 40 { // twice what the link and its socket can hold
		for _, outcome := range send(t, c, client.Batch{Txs: txs})() {
			if outcome.Err != nil {
				t.Fatal(outcome.Err)
			}
		}
	}
}

func TestFramesForADeadLinkAreNotReplayed(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{})
	f.set(conduct{down: true}, 3)
	eventually(t, "the link is down", func() bool { return c.Status()[3].Err != nil })
	f.mustSubmit(t, c, f.tx(t))
	f.set(conduct{}, 3)
	eventually(t, "the link is back", func() bool { return c.Status()[3].Healthy })
	fresh := f.tx(t)
	f.mustSubmit(t, c, fresh)
	eventually(t, "the fresh frame arrives", func() bool { return len(f.received(3)) > 0 })
	if !slices.Equal(f.received(3)[0].Txs[0], fresh) {
		t.Error("the operator got a frame that was sent while it was down")
	}
}

func TestLostTransactionIsSentAgain(t *testing.T) {
	for name, fault := range map[string]conduct{"outage": {down: true}, "swallowed": {swallow: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeNetwork(t, 5)
			c := f.dial(t, client.Config{})
			f.set(fault)
			eventually(t, "the fault shows", func() bool { return !fault.down || source(c) < 0 })
			wait := send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
			time.Sleep(200 * time.Millisecond)
			f.set(conduct{})
			if err := wait()[0].Err; err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestSomeRefusalsAreNotAnOutcome(t *testing.T) {
	for _, code := range []protocol.Code{protocol.CodeBusy, protocol.CodeBadSignature, protocol.CodeExpired} {
		f := newFakeNetwork(t, 5)
		c := f.dial(t, client.Config{})
		f.set(conduct{refuse: code}, 0, 1, 2)
		f.mustSubmit(t, c, f.tx(t))
	}
}

func TestRefusalIsClearAndNotFinal(t *testing.T) {
	for name, others := range map[string]conduct{
		"all refuse":    {refuse: protocol.CodeBusy},
		"one is down":   {down: true},
		"one is silent": {swallow: true},
		"one lies":      {refuse: protocol.CodeBadSignature},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFakeNetwork(t, 5)
			c := f.dial(t, client.Config{})
			f.set(conduct{refuse: protocol.CodeBusy})
			f.set(others, 0)
			_, err := c.Submit(within(t), f.tx(t))
			if refused, ok := errors.AsType[*client.RefusedError](err); !ok || refused.Count < 4 || protocol.CodeOf(err) != protocol.CodeBusy || client.Final(err) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestRefusedRetryDoesNotEndAnAdmittedTransaction(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{})
	f.set(conduct{swallow: true}) // admitted, just as an outage begins
	tx := f.tx(t)
	wait := send(t, c, client.Batch{Txs: []protocol.Tx{tx}})
	arrivals := func(count int) func() bool {
		return func() bool {
			return !slices.ContainsFunc([]int{0, 1, 2, 3, 4}, func(operator int) bool { return len(f.received(operator)) < count })
		}
	}
	eventually(t, "the frame arrives", arrivals(1))
	f.set(conduct{refuse: protocol.CodeBehind})
	eventually(t, "the retry arrives", arrivals(2))
	time.Sleep(100 * time.Millisecond)
	f.order([]protocol.Tx{tx})
	if err := wait()[0].Err; err != nil {
		t.Fatal(err)
	}
}

func TestOnlyWhatTheClientCanConfirmIsFinal(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{})
	f.set(conduct{refuse: protocol.CodeBadSignature})
	good, bad := f.tx(t), f.tx(t)
	bad[len(bad)-40] ^= 1
	outcomes := send(t, c, client.Batch{Txs: []protocol.Tx{good, bad}})()
	if err := outcomes[0].Err; err == nil || client.Final(err) {
		t.Errorf("a good transaction that was called bad got %v", err)
	}
	if err := outcomes[1].Err; protocol.CodeOf(err) != protocol.CodeBadSignature || !client.Final(err) {
		t.Errorf("a bad transaction got %v", err)
	}
}

func TestBadInputIsRefusedBeforeItIsSent(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{})
	forged := f.tx(t)
	forged[len(forged)-40] ^= 1
	foreign, _ := protocol.SignTx(protocol.Hash{1}, f.account, 1, protocol.StampOf(time.Now()), nil)
	for code, tx := range map[protocol.Code]protocol.Tx{
		protocol.CodeMalformed:    f.tx(t)[:40],
		protocol.CodeTooLarge:     f.sign(t, 1, 4097, time.Second)[0],
		protocol.CodeWrongNetwork: foreign,
		protocol.CodeBadSignature: forged,
	} {
		if _, err := c.Submit(within(t), tx); protocol.CodeOf(err) != code || !client.Final(err) {
			t.Errorf("got %v, want %v", err, code)
		}
	}
	if err := c.Send(client.Batch{Txs: slices.Repeat([]protocol.Tx{f.tx(t)}, protocol.MaxFrameItems+1)}); err == nil || client.Final(err) {
		t.Errorf("an oversized batch of good transactions got %v", err)
	}
	if err := c.Send(client.Batch{Txs: []protocol.Tx{f.tx(t)}, To: []int{5}}); err == nil {
		t.Error("a batch for an unknown operator was taken")
	}
	if len(f.received(0)) > 0 || c.Pending() > 0 {
		t.Error("something was sent")
	}
}

func TestSilenceEndsAsUnknown(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{Patience: 50 * time.Millisecond})
	f.set(conduct{swallow: true})
	if _, err := c.Submit(within(t), f.sign(t, 1, 8, 100*time.Millisecond)[0]); !errors.Is(err, client.ErrNoReceipt) || client.Final(err) {
		t.Errorf("got %v", err)
	}
}

func TestForwardUsesOneNodeAtATime(t *testing.T) {
	for name, fault := range map[string]conduct{"honest": {}, "refuses": {refuse: protocol.CodeBusy}, "swallows": {swallow: true}} {
		t.Run(name, func(t *testing.T) {
			f := newFakeNetwork(t, 5)
			c := f.dial(t, client.Config{Forward: true})
			f.set(fault, client.HoldSource(c))
			f.mustSubmit(t, c, f.tx(t))
			var frames []*protocol.Submit
			for operator := range 5 {
				frames = append(frames, f.received(operator)...)
			}
			if len(frames) > 2 || (name == "honest" && len(frames) > 1) || !frames[0].Forward {
				t.Errorf("the operators got %d frames: %+v", len(frames), frames)
			}
		})
	}
}

func TestRelayIsTheOnlyNodeUsed(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{Relays: []string{f.genesis.Operators[2].ClientURL}})
	f.mustSubmit(t, c, f.tx(t))
	if len(c.Status()) != 1 || len(f.received(2)) != 1 || !f.received(2)[0].Forward {
		t.Errorf("the relay got %+v", f.received(2))
	}
	f.set(conduct{refuse: protocol.CodeBusy})
	if _, err := c.Submit(within(t), f.tx(t)); protocol.CodeOf(err) != protocol.CodeBusy {
		t.Errorf("got %v", err)
	}
}

func TestPendingIsBoundedAndCloseEndsIt(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{MaxPending: 3})
	f.set(conduct{swallow: true})
	tx := f.tx(t)
	wait := send(t, c, client.Batch{Txs: []protocol.Tx{tx, f.tx(t), tx}})
	if _, err := c.Submit(within(t), f.tx(t)); !errors.Is(err, client.ErrFull) {
		t.Errorf("a full client answered %v", err)
	}
	c.Close()
	for _, outcome := range wait() {
		if !errors.Is(outcome.Err, client.ErrClosed) {
			t.Errorf("got %v", outcome.Err)
		}
	}
	if _, err := c.Submit(context.Background(), tx); !errors.Is(err, client.ErrClosed) {
		t.Errorf("a closed client answered %v", err)
	}
}

func TestDialNamesAWrongNetwork(t *testing.T) {
	f := newFakeNetwork(t, 5)
	other, _ := protocol.NewGenesis(protocol.Genesis{Name: "other", Operators: f.genesis.Operators})
	if _, err := client.Dial(within(t), client.Config{Genesis: other}); err == nil || !strings.Contains(err.Error(), f.genesis.Network().String()) {
		t.Errorf("got %v", err)
	}
}

func TestCachedCommitDoesNotExcuseFalseVotes(t *testing.T) {
	f := newFakeNetwork(t, 5)
	cache := client.NewCertificateCache(f.genesis)
	good := f.mustSubmit(t, f.dial(t, client.Config{Certificates: cache}), f.tx(t)).Certificate
	for name, change := range map[string]func(*protocol.Vote){
		"signature": func(vote *protocol.Vote) { vote.Signature[0] ^= 1 },
		"operator":  func(vote *protocol.Vote) { vote.Operator += 1 << 16 }, // the same binary form
	} {
		bad := protocol.Certificate{Commit: good.Commit, Votes: slices.Clone(good.Votes)}
		change(&bad.Votes[0])
		if cache.Verify(&bad) == nil || cache.Verify(good) != nil {
			t.Errorf("a changed %s confuses the cache", name)
		}
	}
}
