package client_test

import (
	"errors"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/protocol"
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

// hear waits until every node's heartbeat, and so its allowance, has come anew.
func hear(c *client.Client) {
	for range 2 {
		for since, number := time.Now(), 0; number < len(c.Status()); time.Sleep(time.Millisecond) {
			if c.Status()[number].Heard.After(since) {
				number++
			}
		}
	}
}

func TestAnAllowanceHoldsBackOnlyTheExcessOfABatch(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{allowance: 40}, 1, 3)
	c := f.dial(t, client.Config{})
	hear(c)
	txs := f.sign(t, 100, 8, 20*time.Second)
	// A quarter of a second's worth may go at once.
	if count := heldBack(t, c, txs); count != 89 || c.Pending() != 0 || c.Allowance() != 40 {
		t.Fatalf("at %v a second %d were held back, and %d are pending", c.Allowance(), count, c.Pending())
	}
	for _, frame := range f.received(0) {
		if len(frame.Txs) != 11 {
			t.Fatalf("a frame of %d was sent", len(frame.Txs))
		}
	}
	f.set(conduct{}, 3)
	hear(c)
	if count := heldBack(t, c, txs); count != 0 {
		t.Fatalf("one operator's allowance held back %d", count)
	}
}

func TestRelaysMustAllAdvise(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{allowance: 40}, 0, 1)
	var relays []string
	for _, operator := range f.genesis.Operators[:3] {
		relays = append(relays, operator.ClientURL)
	}
	c := f.dial(t, client.Config{Relays: relays})
	hear(c)
	if count := heldBack(t, c, f.sign(t, 100, 8, 20*time.Second)); count != 0 {
		t.Fatalf("two relays of three held back %d", count)
	}
	f.set(conduct{allowance: 80}, 2)
	hear(c)
	if count := heldBack(t, c, f.sign(t, 100, 8, 20*time.Second)); count != 79 {
		t.Fatalf("all three held back %d", count)
	}
}

func TestCloseDeliversWhatWasHeldBack(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{allowance: 1e-9})
	c := f.dial(t, client.Config{})
	hear(c)
	heldBack(t, c, f.sign(t, 1, 8, 20*time.Second))
	outcomes := send(t, c, client.Batch{Txs: f.sign(t, 20, 8, 20*time.Second)})
	c.Close()
	for _, outcome := range outcomes() {
		if protocol.CodeOf(outcome.Err) != protocol.CodeBusy {
			t.Fatal(outcome.Err)
		}
	}
}

func TestALoadTestCanIgnoreAdvice(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{allowance: 1e-9})
	c := f.dial(t, client.Config{IgnoreAdvice: true})
	hear(c)
	if count := heldBack(t, c, f.sign(t, 20, 8, 20*time.Second)); count != 0 {
		t.Errorf("%d were held back", count)
	}
}
