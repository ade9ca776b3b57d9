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

// The order is lost in a blackout, and its copy is refused by operators that are still starting.
func TestACancelFollowsItsOrderAcrossABlackout(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{swallow: true})
	c := f.dialAsIs(t, client.Config{})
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
	f.set(conduct{})
	mustFollow(t, order, send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}}))
}

func mustFollow(t *testing.T, order, cancel func() []client.Outcome) {
	t.Helper()
	if order, cancel := order()[0], cancel()[0]; order.Err != nil || cancel.Err != nil || order.Entry.Position > cancel.Entry.Position {
		t.Errorf("the order got %+v, and its cancel %+v", order, cancel)
	}
}

func TestACancelFollowsAnOrderThatOperatorsRefusedAtFirst(t *testing.T) {
	for name, refusers := range map[string][]int{"some": {0, 1, 2}, "all": {0, 1, 2, 3, 4}} {
		for _, refusal := range []conduct{{refuse: protocol.CodeBehind, starting: true}, {refuse: protocol.CodeBusy}} {
			t.Run(fmt.Sprint(name, " say ", refusal.refuse), func(t *testing.T) {
				t.Parallel()
				f := newFakeNetwork(t, 5)
				c := f.dialAsIs(t, client.Config{})
				f.set(conduct{swallow: true})
				f.set(refusal, refusers...)
				order := send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
				eventually(t, "the refusals are read", func() bool { return client.Refusers(c) == len(refusers) })
				f.set(conduct{})
				mustFollow(t, order, send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}}))
			})
		}
	}
}

func TestSubmitsOfOneAccountAllGetTheirReceipts(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dialAsIs(t, client.Config{})
	var submits sync.WaitGroup
	for _, tx := range f.sign(t, 8, 8, 29*time.Second) {
		submits.Go(func() {
			if receipt, err := c.Submit(within(t), tx); err != nil || receipt.Entry.ID != tx.ID(f.genesis.Network()) {
				t.Errorf("call %d got %+v and %v", tx.Nonce(), receipt, err)
			}
		})
	}
	submits.Wait()
}

func TestAnEndedContextFreesNoTurn(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{swallow: true})
	c, order := f.dialAsIs(t, client.Config{}), f.tx(t)
	if _, err := c.Submit(&leavingContext{Context: t.Context()}, order); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	cancel := send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
	c.Close()
	if err := cancel()[0].Err; !errors.Is(err, client.ErrNotSent) || !errors.Is(err, client.ErrClosed) {
		t.Errorf("the cancel ended with %v", err)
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
	mustFollow(t, old, recent)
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

func TestWhatARelayRefusedGoesToTheNextBeforeItsCancel(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dialAsIs(t, client.Config{Relays: []string{f.genesis.Operators[0].ClientURL, f.genesis.Operators[1].ClientURL}})
	order := f.tx(t)
	f.set(conduct{spurn: order.ID(f.genesis.Network())}, client.HoldSource(c))
	mustFollow(t, send(t, c, client.Batch{Txs: []protocol.Tx{order}}), send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}}))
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

// afterALostCopy returns the outcome of a call that every operator read before the line dropped, and that meets then from there on.
func afterALostCopy(t *testing.T, f *fakeNetwork, tx protocol.Tx, then conduct) func() []client.Outcome {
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
	return wait
}

func TestARefusalThatCoversALostCopyEndsTheCall(t *testing.T) {
	for _, code := range []protocol.Code{protocol.CodeExpired, protocol.CodeExpiryTooFar} {
		t.Run(code.String(), func(t *testing.T) {
			t.Parallel()
			f := newFakeNetwork(t, 5)
			wait := afterALostCopy(t, f, f.tx(t), conduct{refuse: code})
			if err := wait()[0].Err; protocol.CodeOf(err) != code {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}

func TestWhatAllRefuseAfterALostCopyIsSentAgain(t *testing.T) {
	t.Parallel()
	f := newFakeNetwork(t, 5)
	wait := afterALostCopy(t, f, f.tx(t), conduct{refuse: protocol.CodeBusy})
	for operator := range 5 {
		eventually(t, "the replay is repeated", func() bool { return len(f.received(operator)) > 1 })
	}
	f.set(conduct{})
	if err := wait()[0].Err; err != nil {
		t.Fatal(err)
	}
}

func TestADeadSpareRelayKeepsNoRefusalStanding(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{refuse: protocol.CodeExpiryTooFar}, 0)
	f.set(conduct{down: true}, 1)
	c := f.dial(t, client.Config{Relays: []string{f.genesis.Operators[0].ClientURL, f.genesis.Operators[1].ClientURL}})
	if err := send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})()[0].Err; protocol.CodeOf(err) != protocol.CodeExpiryTooFar {
		t.Errorf("it ended with %v", err)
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
