package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// heldBack sends a batch and returns how many of it were refused unsent. The rest must be ordered.
func heldBack(t *testing.T, c *client.Client, txs []protocol.Tx) (count int) {
	t.Helper()
	for _, outcome := range send(t, c, client.Batch{Txs: txs})() {
		if refused, ok := errors.AsType[*client.RefusedError](outcome.Err); ok && refused.Count == 0 && refused.Code == protocol.CodeBusy {
			count++
		} else if outcome.Err != nil {
			t.Fatal(outcome.Err)
		}
	}
	return count
}

// hear waits until every node's heartbeat, and so its advice, has come anew.
func hear(c *client.Client) {
	for range 2 {
		for since, number := time.Now(), 0; number < len(c.Status()); time.Sleep(time.Millisecond) {
			if c.Status()[number].Heard.After(since) {
				number++
			}
		}
	}
}

func TestAdviceHoldsBackTheHeavyAccountAlone(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{advice: 40}, 1, 3)
	c := f.dial(t, client.Config{})
	hear(c)
	txs := f.sign(t, 100, 8, 20*time.Second)
	f.account = protocol.KeyFromSeed([32]byte{0xfe})
	txs = append(txs, f.sign(t, 2, 8, 20*time.Second)...)
	// A quarter of a second's worth may go at once.
	if count := heldBack(t, c, txs); count != 89 || c.Pending() != 0 {
		t.Fatalf("%d were held back, and %d are pending", count, c.Pending())
	}
	for _, frame := range f.received(0) {
		if len(frame.Txs) != 13 || frame.Txs[12].Account() != f.account.Public() {
			t.Fatalf("a frame of %d was sent", len(frame.Txs))
		}
	}
	f.set(conduct{}, 3)
	hear(c)
	if count := heldBack(t, c, txs); count != 0 {
		t.Fatalf("one operator's advice held back %d", count)
	}
}

func TestRelaysMustAllAdvise(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{advice: 40}, 0, 1)
	var relays []string
	for _, operator := range f.genesis.Operators[:3] {
		relays = append(relays, operator.ClientURL)
	}
	c := f.dial(t, client.Config{Relays: relays})
	hear(c)
	if count := heldBack(t, c, f.sign(t, 100, 8, 20*time.Second)); count != 0 {
		t.Fatalf("two relays of three held back %d", count)
	}
	f.set(conduct{advice: 80}, 2)
	hear(c)
	if count := heldBack(t, c, f.sign(t, 40, 8, 20*time.Second)); count != 0 {
		t.Fatalf("%d were held back within the account's usual rate", count)
	}
	f.account = protocol.KeyFromSeed([32]byte{0xfe})
	if count := heldBack(t, c, f.sign(t, 100, 8, 20*time.Second)); count != 79 {
		t.Fatalf("all three held back %d", count)
	}
}

func TestCloseDeliversWhatWasHeldBack(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{advice: 1e-9})
	c := f.dial(t, client.Config{})
	hear(c)
	outcomes := send(t, c, client.Batch{Txs: f.sign(t, 20, 8, 20*time.Second)})
	c.Close()
	for _, outcome := range outcomes() {
		if protocol.CodeOf(outcome.Err) != protocol.CodeBusy {
			t.Fatal(outcome.Err)
		}
	}
}

// A follower sends for strangers, who could otherwise shut an account out by replaying it.
func TestRepeatsOfAPendingTransactionCostItsAccountNothing(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{advice: 8, swallow: true})
	c := f.dial(t, client.Config{})
	hear(c)
	txs := f.sign(t, 2, 8, 20*time.Second)
	send(t, c, client.Batch{Txs: txs[:1]})
	send(t, c, client.Batch{Txs: slices.Repeat(txs[:1], 50)})
	f.set(conduct{advice: 8})
	if heldBack(t, c, txs[1:]) != 0 {
		t.Error("the account's second transaction was held back")
	}
}

func TestALoadTestCanIgnoreAdvice(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{advice: 1e-9})
	c := f.dial(t, client.Config{IgnoreAdvice: true})
	hear(c)
	if count := heldBack(t, c, f.sign(t, 20, 8, 20*time.Second)); count != 0 {
		t.Errorf("%d were held back", count)
	}
}

// crowdWindow has the operators refuse a call as busy, and then fills the smallest window with calls that they keep.
func crowdWindow(t *testing.T, f *fakeNetwork, c *client.Client) {
	t.Helper()
	txs := f.sign(t, advice.WindowFloor, 8, 20*time.Second)
	f.set(conduct{swallow: true})
	send(t, c, client.Batch{Txs: txs})
	refused := f.tx(t)
	f.set(conduct{swallow: true, spurn: refused.ID(f.genesis.Network())})
	if _, err := c.Submit(within(t), refused); protocol.CodeOf(err) != protocol.CodeBusy || errors.Is(err, client.ErrNotSent) {
		t.Fatalf("a refused call ended with %v", err)
	}
}

func TestACallBeyondTheWindowEndsAsBusyAndIsNotSent(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c, tx := f.dial(t, client.Config{}), f.tx(t)
	crowdWindow(t, f, c)
	_, err := c.Submit(within(t), tx)
	if refused, ok := errors.AsType[*client.RefusedError](err); !ok || !errors.Is(err, client.ErrNotSent) || refused.Count != 0 || protocol.CodeOf(err) != protocol.CodeBusy {
		t.Fatalf("it ended with %v", err)
	}
	hear(c)
	for _, frame := range f.received(0) {
		if slices.Equal(frame.Txs[0], tx) {
			t.Error("it was sent")
		}
	}
}

func TestALoadTestHasNoWindow(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{IgnoreAdvice: true})
	crowdWindow(t, f, c)
	f.set(conduct{})
	if _, err := c.Submit(within(t), f.tx(t)); err != nil {
		t.Error(err)
	}
}
