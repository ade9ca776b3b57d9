package client_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// counts returns a copy of one of the network's counters.
func (f *fakeNetwork) counts(counter []int) []int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(counter)
}

// asked returns how many operators have been asked for a receipt.
func (f *fakeNetwork) asked() (count int) {
	for operator, watches := range f.counts(f.watches) {
		if watches > 0 || slices.ContainsFunc(f.received(operator), func(frame *protocol.Submit) bool { return frame.Receipts }) {
			count++
		}
	}
	return count
}

func TestAnIdleClientSendsNothingAndKeepsItsConnections(t *testing.T) {
	t.Parallel()
	f, line := newFakeNetwork(t, 5), new(line)
	began, probes := time.Now(), 0
	if f.dial(t, client.Config{Dial: line.dial}); time.Since(began) > 500*time.Millisecond {
		probes = 1 // after a slow greeting it asks for the time again
	}
	time.Sleep(4 * time.Second) // longer than a probe has
	line.mu.Lock()
	defer line.mu.Unlock()
	if read := f.counts(f.read); slices.Max(read) > probes || len(line.conns) != 5 {
		t.Errorf("it sent %v frames and pings, on %d connections", read, len(line.conns))
	}
}

func TestTrapAnOverdueClientAsksFPlusOne(t *testing.T) {
	t.Parallel()
	f := newFakeNetwork(t, 13)
	// Its Heads never show the receipt to be due, and nobody else speaks.
	liar := conduct{withhold: true, headLag: 100 * protocol.Second}
	f.set(liar)
	c := f.dial(t, client.Config{})
	wait := send(t, c, client.Batch{Txs: []protocol.Tx{f.tx(t)}})
	eventually(t, "a second is asked", func() bool { return f.asked() > 1 })
	time.Sleep(500 * time.Millisecond) // one at a time, they would come 2 s apart
	if asked := f.asked(); asked < 4 {
		t.Errorf("%d operators were asked", asked)
	}
	f.set(conduct{})
	if err := wait()[0].Err; err != nil {
		t.Error(err)
	}
}

func TestTrapAConnectionThatIsOnlyWrittenToNoticesUnacknowledgedWrites(t *testing.T) {
	for name, writes := range map[string]int{"after many writes": 16, "after a sleep": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, line := newFakeNetwork(t, 5), new(line)
			c := f.dial(t, client.Config{Dial: line.dial})
			frozen := (client.HoldSource(c) + 1) % 5
			eventually(t, "it is connected", func() bool { return client.NodeOf(c, frozen).Up })
			f.set(conduct{frozen: true}, frozen)
			eventually(t, "the client has heard nothing for a while", func() bool {
				node := client.NodeOf(c, frozen)
				return node.Up && time.Since(node.Since) > 400*time.Millisecond && time.Since(node.Heard) > 400*time.Millisecond
			})
			if writes == 1 {
				client.Sleep(c, time.Hour)
			}
			redialled := func() bool { // Status would probe
				line.mu.Lock()
				defer line.mu.Unlock()
				return len(line.conns) > 5
			}
			// A call that ends before this link's turn is not written to it.
			for before := f.counts(f.read)[frozen]; f.counts(f.read)[frozen] < before+writes && !redialled(); time.Sleep(5 * time.Millisecond) {
				f.mustSubmit(t, c, f.tx(t))
			}
			eventually(t, "it dials again", redialled)
			if err := c.Status()[frozen].Err; err == nil || !strings.Contains(err.Error(), "did not acknowledge") {
				t.Errorf("the cause is %v", err)
			}
		})
	}
}

// The fake never says unasked that it is ready again.
func TestTrapAStaleNotReadyDoesNotSilenceAnOperator(t *testing.T) {
	t.Parallel()
	f := newFakeNetwork(t, 5)
	f.set(conduct{swallow: true})
	c := f.dial(t, client.Config{})
	stale, tx := (client.HoldSource(c)+1)%5, f.tx(t)
	wait := send(t, c, client.Batch{Txs: []protocol.Tx{tx}})
	eventually(t, "all have it", func() bool { return slices.Min(f.counts(f.read)) > 0 })
	f.set(conduct{refuse: protocol.CodeBehind, starting: true}, stale)
	eventually(t, "its copy is turned away", func() bool { return len(f.received(stale)) > 1 })
	time.Sleep(100 * time.Millisecond)
	f.order([]protocol.Tx{tx})
	wait()
	time.Sleep(time.Second)
	f.set(conduct{})
	eventually(t, "it is written to again", func() bool {
		f.mustSubmit(t, c, f.tx(t))
		return len(f.received(stale)) > 2
	})
}

func TestAWrongClockDoesNotMatterAndIsNamedWhereItDoes(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{clock: 3600 * protocol.Second, refuse: protocol.CodeExpired})
	for _, relays := range [][]string{nil, {f.genesis.Operators[0].ClientURL}} {
		c := f.dial(t, client.Config{Relays: relays})
		tx, _ := c.Sign(f.account, 1, nil)
		id, _ := tx.Names(f.genesis.Network())
		corrected := id.Expiry() > protocol.StampOf(time.Now().Add(time.Hour))
		_, err := c.Submit(within(t), tx)
		if named := strings.Contains(err.Error(), "clock is off by -1h0m0s"); corrected != (relays == nil) || named == corrected {
			t.Errorf("with relays %v, the expiry is corrected: %v, and the error is %v", relays, corrected, err)
		}
	}
}
