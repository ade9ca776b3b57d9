package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// line is a trader's way to every node, which can be dropped.
type line struct {
	mu     sync.Mutex
	down   bool
	narrow bool // only operator 0 can be reached
	conns  []net.Conn
}

func (l *line) dial(ctx context.Context, operator int, address string) (net.Conn, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.down || l.narrow && operator > 0 {
		return nil, errors.New("the line is down")
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		l.conns = append(l.conns, conn)
	}
	return conn, err
}

func (l *line) setDown(down bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.down = down; down {
		for _, conn := range l.conns {
			_ = conn.Close()
		}
	}
}

// nonces returns what an operator has read, without repeats.
func (f *fakeNetwork) nonces(operator int) (nonces []uint64) {
	for _, frame := range f.received(operator) {
		for _, tx := range frame.Txs {
			if !slices.Contains(nonces, tx.Nonce()) {
				nonces = append(nonces, tx.Nonce())
			}
		}
	}
	return nonces
}

// mustArriveInOrder waits until some operator has read the last transaction signed.
// None may have read one without all that were signed before it.
func (f *fakeNetwork) mustArriveInOrder(t *testing.T) {
	t.Helper()
	eventually(t, "the last transaction arrives", func() (arrived bool) {
		for operator := range f.keys {
			for i, nonce := range f.nonces(operator) {
				if nonce != uint64(i+1) {
					t.Fatalf("operator %d read call %d before call %d", operator, nonce, i+1)
				}
				arrived = arrived || nonce == f.nonce
			}
		}
		return arrived
	})
}

func TestACancelFollowsItsOrderAcrossADroppedLine(t *testing.T) {
	for _, route := range []string{"direct", "forwarded", "relayed"} {
		t.Run(route, func(t *testing.T) {
			f, line := newFakeNetwork(t, 5), new(line)
			f.set(conduct{swallow: true}) // so that all stays open
			config := client.Config{Dial: line.dial, Forward: route == "forwarded"}
			if route == "relayed" {
				config.Relays = []string{f.genesis.Operators[1].ClientURL, f.genesis.Operators[3].ClientURL}
			}
			c := f.dial(t, config)
			line.setDown(true)
			for _, order := range f.sign(t, 500, 8, 20*time.Second) {
				send(t, c, client.Batch{Txs: []protocol.Tx{order}})
			}
			eventually(t, "the drop shows", func() bool { return source(c) < 0 })
			line.setDown(false)
			eventually(t, "the line is back", func() bool { return source(c) >= 0 })
			send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
			f.mustArriveInOrder(t)
		})
	}
}

func TestTheFirstConnectionBackWaitsForTheOthersButNotForEver(t *testing.T) {
	f, line, c := cutOff(t)
	written := make(chan time.Time, 100)
	wait := send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}, Written: func(int) { written <- time.Now() }})
	line.mu.Lock()
	line.down, line.narrow = false, true
	back := time.Now()
	line.mu.Unlock()
	if err, waited := wait()[0].Err, (<-written).Sub(back); err != nil || waited < time.Second {
		t.Errorf("it was written after %v, and got %v", waited, err)
	}
}

func TestANewCarrierIsSentWhatCameBeforeFirst(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{swallow: true})
	c := f.dial(t, client.Config{Forward: true})
	carrier := client.HoldSource(c)
	for _, order := range f.sign(t, 500, 8, 20*time.Second) {
		send(t, c, client.Batch{Txs: []protocol.Tx{order}})
	}
	f.set(conduct{down: true}, carrier)
	eventually(t, "the source changes", func() bool { return source(c) != carrier })
	send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
	f.mustArriveInOrder(t)
}

func TestSendDoesNotOvertakeAGatheredSubmit(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{swallow: true})
	c := f.dial(t, client.Config{Gather: time.Hour})
	for range 2 { // the first leaves at once
		tx := f.tx(t)
		ctx := &leavingContext{Context: t.Context()}
		if _, err := c.Submit(ctx, tx); !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
	}
	send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
	f.mustArriveInOrder(t)
}

// leavingContext ends as soon as somebody waits for it.
type leavingContext struct {
	context.Context
	left bool
}

func (c *leavingContext) Done() <-chan struct{} {
	c.left = true
	done := make(chan struct{})
	close(done)
	return done
}

func (c *leavingContext) Err() error {
	if c.left {
		return context.Canceled
	}
	return nil
}

// The order is lost in a blackout. Its copy is refused by operators that are still
// starting, which the caller is not told, since they might have kept the first.
func TestACancelFollowsItsOrderAcrossABlackout(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{swallow: true})
	c := f.dial(t, client.Config{})
	order := send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
	for operator := range 5 {
		eventually(t, "the order arrives", func() bool { return len(f.received(operator)) > 0 })
	}
	f.set(conduct{down: true})
	eventually(t, "the blackout shows", func() bool { return source(c) < 0 })
	f.set(conduct{refuse: protocol.CodeBehind, starting: true})
	for operator := range 5 {
		eventually(t, "the copy arrives", func() bool { return len(f.received(operator)) > 1 })
	}
	hear(c)
	if err := send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})()[0].Err; protocol.CodeOf(err) != protocol.CodeBehind {
		t.Fatalf("while the operators start, a call got %v", err)
	}
	f.set(conduct{})
	// It may be refused until their heartbeats say that they are ready, but it may not be first.
	var cancel client.Outcome
	eventually(t, "a cancel is ordered", func() bool {
		cancel = send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})()[0]
		return cancel.Err == nil
	})
	if order := order()[0]; order.Err != nil || order.Entry.Position > cancel.Entry.Position {
		t.Errorf("the cancel is at %d, and its order at %d (%v)", cancel.Entry.Position, order.Entry.Position, order.Err)
	}
}

// Two operators may have admitted the order. The rest would otherwise recover, and list the cancel first.
func TestOperatorsThatWereBehindForAnOrderGetItAgainBeforeItsCancel(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{})
	f.set(conduct{swallow: true})
	f.set(conduct{refuse: protocol.CodeBehind, starting: true}, 0, 1, 2)
	order := send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
	eventually(t, "the refusals are read", func() bool { return client.Refusers(c) == 3 })
	f.set(conduct{}, 0, 1, 2)
	cancel := send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
	if order, cancel := order()[0], cancel()[0]; order.Err != nil || cancel.Err != nil || order.Entry.Position > cancel.Entry.Position {
		t.Errorf("the order got %+v, and its cancel %+v", order, cancel)
	}
}

func TestAForgeryIsNotSentAgainOnTheNextConnection(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{strict: true})
	c := f.dial(t, client.Config{})
	txs := f.sign(t, 3, 8, 20*time.Second)
	txs[1][len(txs[1])-40] ^= 1
	var got string
	for _, outcome := range send(t, c, client.Batch{Txs: txs})() {
		got += fmt.Sprintln(outcome.Err == nil, client.Final(outcome.Err))
	}
	if got != "true false\nfalse true\ntrue false\n" {
		t.Errorf("ordered and final:\n%s", got)
	}
}

// cutOff returns a client that has noticed that its line is down.
func cutOff(t *testing.T) (*fakeNetwork, *line, *client.Client) {
	f, line := newFakeNetwork(t, 5), new(line)
	c := f.dial(t, client.Config{Dial: line.dial})
	line.setDown(true)
	eventually(t, "the drop shows", func() bool { return source(c) < 0 })
	return f, line, c
}

func TestAllThatAnOutageHeldIsSent(t *testing.T) {
	t.Parallel()
	f, line, c := cutOff(t)
	old := send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
	time.Sleep(2100 * time.Millisecond)
	recent := send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
	time.Sleep(100 * time.Millisecond)
	line.setDown(false)
	if old, recent := old()[0], recent()[0]; old.Err != nil || recent.Err != nil || old.Entry.Position > recent.Entry.Position {
		t.Errorf("the old call got %+v, and the recent one %+v", old, recent)
	}
}

func TestAnOrderIsNotSentAgainBehindItsCancel(t *testing.T) {
	for name, stalled := range map[string]bool{"the cancel has its receipt": false, "the cancel waits for it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeNetwork(t, 5)
			c := f.dial(t, client.Config{})
			txs := f.sign(t, 2, 8, 20*time.Second)
			id := txs[0].ID(f.genesis.Network())
			f.set(conduct{swallow: true})
			f.set(conduct{spurn: id, swallow: stalled}, 0, 1, 2)
			wait := send(t, c, client.Batch{Txs: txs})
			for operator := range 5 {
				eventually(t, "the frame arrives", func() bool { return len(f.received(operator)) > 0 })
			}
			f.set(conduct{})
			got := wait()
			kept := got[0].Err == nil && got[0].Entry.Position < got[1].Entry.Position
			if dropped := errors.Is(got[0].Err, client.ErrOvertaken) && !f.ordered(id); got[1].Err != nil || stalled && !kept || !stalled && !dropped {
				t.Errorf("the order got %+v, and the cancel %+v", got[0], got[1])
			}
		})
	}
}

func TestALateReceiptIsAwaitedThoughALaterOneHasCome(t *testing.T) {
	t.Parallel()
	t.Run("sent to all", func(t *testing.T) { awaitALateReceipt(t, client.Config{}) })
	t.Run("forwarded", func(t *testing.T) { awaitALateReceipt(t, client.Config{Forward: true}) })
}

func awaitALateReceipt(t *testing.T, config client.Config) {
	t.Parallel()
	f := newFakeNetwork(t, 5)
	c := f.dial(t, config)
	txs := f.sign(t, 2, 8, 20*time.Second)
	f.set(conduct{hide: txs[0].ID(f.genesis.Network())})
	wait := send(t, c, client.Batch{Txs: txs})
	time.Sleep(5500 * time.Millisecond) // in which one that had been refused would end
	f.set(conduct{})
	if err := wait()[0].Err; err != nil {
		t.Error(err)
	}
}

func TestWhatARelayRefusedGoesToTheNextOnlyInItsTurn(t *testing.T) {
	for name, ownCancel := range map[string]bool{"behind its cancel": true, "behind another account's call": false} {
		t.Run(name, func(t *testing.T) {
			f := newFakeNetwork(t, 5)
			c := f.dial(t, client.Config{Relays: []string{f.genesis.Operators[0].ClientURL, f.genesis.Operators[1].ClientURL}})
			order := f.tx(t)
			if !ownCancel {
				f.account = protocol.KeyFromSeed([32]byte{0xfe})
			}
			id := order.ID(f.genesis.Network())
			f.set(conduct{spurn: id}, client.HoldSource(c))
			got := send(t, c, client.Batch{Txs: []protocol.Tx{order, f.tx(t)}})()
			if (got[0].Err != nil) != ownCancel || f.ordered(id) == ownCancel || got[1].Err != nil {
				t.Errorf("the order got %v, and the later call %v", got[0].Err, got[1].Err)
			}
		})
	}
}

func TestTheCallerIsToldOfPositionsOutOfOrder(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{swallow: true})
	expectMarks(t, f, f.dial(t, client.Config{}))
}

func TestTheCallerIsToldOfASwapBetweenAccounts(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{swallow: true})
	c := f.dial(t, client.Config{})
	first := f.tx(t)
	f.account = protocol.KeyFromSeed([32]byte{0xfe})
	second := f.tx(t)
	earlier, later := send(t, c, client.Batch{Txs: []protocol.Tx{first}}), send(t, c, client.Batch{Txs: []protocol.Tx{second}})
	f.order([]protocol.Tx{second})
	if got := later()[0]; got.Err != nil || got.OutOfOrder {
		t.Errorf("the later call got %+v", got)
	}
	f.order([]protocol.Tx{first})
	if got := earlier()[0]; got.Err != nil || !got.OutOfOrder {
		t.Errorf("the earlier call got %+v", got)
	}
}

func TestARelayWhoseClockIsAheadHidesNoPositionOutOfOrder(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{swallow: true, clock: 5 * protocol.Second})
	expectMarks(t, f, f.dial(t, client.Config{Relays: []string{f.genesis.Operators[0].ClientURL}}))
}

func expectMarks(t *testing.T, f *fakeNetwork, c *client.Client) {
	txs := f.sign(t, 4, 8, 20*time.Second)
	wait := send(t, c, client.Batch{Txs: txs})
	f.order([]protocol.Tx{txs[0], txs[2], txs[1], txs[3]})
	for i, outcome := range wait() {
		if outcome.Err != nil || outcome.OutOfOrder != (i == 1) {
			t.Errorf("call %d got %+v", i, outcome)
		}
	}
}

func TestABacklogWaitsForOperatorsThatAreStartingButNotForEver(t *testing.T) {
	t.Parallel()
	f, line, c := cutOff(t)
	f.set(conduct{refuse: protocol.CodeBehind, starting: true}, 0, 1)
	written := make(chan time.Time, 100)
	wait := send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}, Written: func(int) { written <- time.Now() }})
	back := time.Now()
	line.setDown(false)
	if err, waited := wait()[0].Err, (<-written).Sub(back); err != nil || waited < time.Second {
		t.Errorf("it was written after %v, and got %v", waited, err)
	}
}

func TestARefusedCallIsReleasedOnceItHasItsOutcomeAndNoSooner(t *testing.T) {
	for name, refusers := range map[string][]int{"a receipt": {0, 1, 2}, "a refusal": {0, 1, 2, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			f := newFakeNetwork(t, 5)
			c := f.dial(t, client.Config{})
			order := f.tx(t)
			id := order.ID(f.genesis.Network())
			releasers := func() (operators []int) {
				f.mu.Lock()
				defer f.mu.Unlock()
				for operator, ids := range f.released {
					if slices.Contains(ids, id) {
						operators = append(operators, operator)
					}
				}
				return operators
			}
			f.set(conduct{swallow: true})
			f.set(conduct{spurn: id, swallow: true}, refusers...)
			wait := send(t, c, client.Batch{Txs: []protocol.Tx{order}})
			if len(refusers) < 5 {
				eventually(t, "the refusals are read", func() bool { return client.Refusers(c) == 3 })
				send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
				eventually(t, "the cancel arrives", func() bool { return len(f.nonces(0)) == 2 })
				if early := releasers(); early != nil {
					t.Fatalf("it is released at %v while it may be ordered", early)
				}
				f.order([]protocol.Tx{order})
			}
			wait()
			send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
			eventually(t, "it is released", func() bool { return slices.Equal(releasers(), refusers) })
		})
	}
}

// refusedByAllButOne ends a call as refused, while operator 4 stays silent.
func refusedByAllButOne(t *testing.T) (*fakeNetwork, *client.Client, protocol.ID) {
	f := newFakeNetwork(t, 5)
	c, order := f.dial(t, client.Config{}), f.tx(t)
	id := order.ID(f.genesis.Network())
	f.set(conduct{swallow: true})
	f.set(conduct{spurn: id, swallow: true}, 0, 1, 2, 3)
	if err := send(t, c, client.Batch{Txs: []protocol.Tx{order}})()[0].Err; protocol.CodeOf(err) != protocol.CodeBusy {
		t.Fatalf("it ended with %v", err)
	}
	return f, c, id
}

// The silent operator may only be keeping it waiting, and would list it after the others have gone on.
func TestACallThatEndsAsRefusedIsLeftWaitingAtNoOperator(t *testing.T) {
	t.Parallel()
	f, c, id := refusedByAllButOne(t)
	cancel := f.tx(t)
	send(t, c, client.Batch{Txs: []protocol.Tx{cancel}})
	eventually(t, "the cancel arrives", func() bool { return slices.Contains(f.nonces(4), cancel.Nonce()) })
	f.mu.Lock()
	defer f.mu.Unlock()
	if !slices.Contains(f.released[4], id) {
		t.Error("the operator that did not refuse it was told nothing before the cancel")
	}
}

func TestTheLastCallIsWithdrawnThoughNoneFollows(t *testing.T) {
	t.Parallel()
	f, _, id := refusedByAllButOne(t)
	eventually(t, "the operator that did not refuse it is told", func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return slices.Contains(f.released[4], id)
	})
}

// afterALostCopy returns the outcome of a call that every operator read before the line dropped, and that meets then from there on.
func afterALostCopy(t *testing.T, f *fakeNetwork, tx protocol.Tx, then conduct) (*client.Client, func() []client.Outcome) {
	line := new(line)
	c := f.dial(t, client.Config{Dial: line.dial})
	f.set(conduct{frozen: true})
	written := make(chan int, 100)
	wait := send(t, c, client.Batch{Txs: []protocol.Tx{tx}, Written: func(operator int) { written <- operator }})
	for seen := map[int]bool{}; len(seen) < 5; {
		seen[<-written] = true
	}
	line.setDown(true)
	eventually(t, "the drop shows", func() bool { return source(c) < 0 })
	f.set(then)
	line.setDown(false)
	return c, wait
}

func TestARefusalThatCoversALostCopyEndsTheCall(t *testing.T) {
	for _, code := range []protocol.Code{protocol.CodeExpired, protocol.CodeExpiryTooFar} {
		t.Run(code.String(), func(t *testing.T) {
			t.Parallel()
			f := newFakeNetwork(t, 5)
			_, wait := afterALostCopy(t, f, f.tx(t), conduct{refuse: code})
			if err := wait()[0].Err; protocol.CodeOf(err) != code {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}

func (f *fakeNetwork) awaitRelease(t *testing.T, operator int, tx protocol.Tx) {
	t.Helper()
	eventually(t, "it is released", func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return slices.Contains(f.released[operator], tx.ID(f.genesis.Network()))
	})
}

// An operator may have the lost copy in its log. If the others let later calls go on, it would be ordered behind them.
func TestWhatAllRefuseAfterALostCopyIsSentAgainAndNotReleased(t *testing.T) {
	t.Parallel()
	f := newFakeNetwork(t, 5)
	tx := f.tx(t)
	c, wait := afterALostCopy(t, f, tx, conduct{refuse: protocol.CodeBusy})
	for operator := range 5 {
		eventually(t, "the replay is repeated", func() bool { return len(f.received(operator)) > 1 })
	}
	f.mu.Lock()
	if released := slices.Concat(f.released...); len(released) > 0 {
		t.Errorf("it was released %d times while it was open", len(released))
	}
	f.mu.Unlock()
	f.set(conduct{})
	if err := wait()[0].Err; err != nil {
		t.Fatal(err)
	}
	send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
	for operator := range 5 {
		f.awaitRelease(t, operator, tx)
	}
}

// Only the call that was written can be in an operator's log.
func TestACallThatExpiredInAnOutageKeepsItsPlaceIfItWasWritten(t *testing.T) {
	t.Parallel()
	f, line := newFakeNetwork(t, 5), new(line)
	c := f.dial(t, client.Config{Dial: line.dial})
	f.set(conduct{swallow: true})
	short, cancel := f.sign(t, 2, 8, 10*time.Second), f.sign(t, 1, 8, 29*time.Second)
	send(t, c, client.Batch{Txs: short[:1]})
	for operator := range 5 {
		eventually(t, "the order arrives", func() bool { return len(f.received(operator)) > 0 })
	}
	line.setDown(true)
	eventually(t, "the drop shows", func() bool { return source(c) < 0 })
	send(t, c, client.Batch{Txs: short[1:]})
	send(t, c, client.Batch{Txs: cancel})
	f.mu.Lock()
	clear(f.frames)
	f.mu.Unlock()
	f.set(conduct{swallow: true, clock: 11 * protocol.Second})
	line.setDown(false)
	for operator := range 5 {
		eventually(t, "the cancel arrives", func() bool { return slices.Contains(f.nonces(operator), cancel[0].Nonce()) })
		if got, want := f.nonces(operator), []uint64{short[0].Nonce(), cancel[0].Nonce()}; !slices.Equal(got, want) {
			t.Errorf("operator %d was sent the calls %v, and not %v", operator, got, want)
		}
	}
}

func TestASpareRelayKeepsNoRefusalStanding(t *testing.T) {
	for name, spare := range map[string]conduct{"dead": {down: true}, "silent": {swallow: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeNetwork(t, 5)
			f.set(conduct{down: spare.down}, 1)
			c := f.dial(t, client.Config{Relays: []string{f.genesis.Operators[0].ClientURL, f.genesis.Operators[1].ClientURL}})
			first, tx := client.HoldSource(c), f.tx(t)
			f.set(conduct{refuse: protocol.CodeExpiryTooFar}, first)
			f.set(spare, 1-first)
			wait := send(t, c, client.Batch{Txs: []protocol.Tx{tx}})
			if !spare.down {
				f.awaitRelease(t, first, tx)
			} else if err := wait()[0].Err; protocol.CodeOf(err) != protocol.CodeExpiryTooFar {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}

// The others' refusals are still on their way when it is sent the order again.
func TestOneOperatorThatResetsItsConnectionKeepsNoRefusalFromCounting(t *testing.T) {
	f, line := newFakeNetwork(t, 5), new(line)
	c := f.dial(t, client.Config{Dial: line.dial})
	f.set(conduct{refuse: protocol.CodeBusy, mute: true})
	wait := send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
	for operator := range 5 {
		eventually(t, "the order arrives", func() bool { return len(f.received(operator)) > 0 })
	}
	line.mu.Lock()
	_ = line.conns[0].Close()
	line.mu.Unlock()
	eventually(t, "a second copy arrives", func() bool {
		return slices.ContainsFunc([]int{0, 1, 2, 3, 4}, func(operator int) bool { return len(f.received(operator)) > 1 })
	})
	f.set(conduct{refuse: protocol.CodeBusy})
	if err := wait()[0].Err; protocol.CodeOf(err) != protocol.CodeBusy {
		t.Errorf("it ended with %v", err)
	}
}
