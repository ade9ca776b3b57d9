package client_test

import (
	"slices"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

func reachedTooFew(t *testing.T, c *client.Client, tx protocol.Tx) bool {
	t.Helper()
	receipt, err := c.Submit(within(t), tx)
	if err != nil {
		t.Fatal(err)
	}
	return receipt.ReachedTooFew
}

func TestACallerIsToldOnlyIfMoreThanFOperatorsAreMissed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		down    []int
		forward bool
		told    bool
	}{
		"all are up":          {},
		"f are down":          {down: []int{4}},
		"f+1 are down":        {down: []int{3, 4}, told: true},
		"one is up":           {down: []int{1, 2, 3, 4}, told: true},
		"it chose to forward": {down: []int{1, 2, 3, 4}, forward: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeNetwork(t, 5)
			for _, operator := range test.down {
				f.set(conduct{down: true}, operator)
			}
			c, err := client.New(client.Config{Genesis: f.genesis, Forward: test.forward})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			// The first call is made before any connection, and the last is a repeat, which is answered at once.
			first, up := f.tx(t), 5-len(test.down)
			f.set(conduct{swallow: true}, []int{0, 1, 2, 3, 4}[:up]...)
			for i, tx := range []protocol.Tx{first, f.tx(t)} {
				order := sendUnordered(t, f, c, tx)
				for operator := range up {
					eventually(t, "it arrives", func() bool { return slices.Contains(f.nonces(operator), tx.Nonce()) })
				}
				if told := order(); told != test.told {
					t.Errorf("call %d has ReachedTooFew %v", i, told)
				}
			}
			time.Sleep(protocol.Heartbeat)
			if told := reachedTooFew(t, c, first); told != test.told {
				t.Errorf("the repeat has ReachedTooFew %v", told)
			}
		})
	}
}

// sendUnordered sends a transaction to operators that swallow it. The result orders it, and returns its mark.
func sendUnordered(t *testing.T, f *fakeNetwork, c *client.Client, tx protocol.Tx) func() (tooFew bool) {
	t.Helper()
	txs, outcomes := []protocol.Tx{tx}, make(chan client.Outcome, 1)
	if err := c.Send(client.Batch{Txs: txs, Done: func(done []client.Outcome) { outcomes <- done[0] }}); err != nil {
		t.Fatal(err)
	}
	return func() bool {
		f.order(txs)
		outcome := <-outcomes
		if outcome.Err != nil {
			t.Fatal(outcome.Err)
		}
		return outcome.ReachedTooFew
	}
}

func TestOperatorsThatRefuseATransactionAreNotReached(t *testing.T) {
	t.Parallel()
	f := newFakeNetwork(t, 5)
	f.set(conduct{swallow: true})
	f.set(conduct{refuse: protocol.CodeBusy}, 3, 4)
	c := f.dial(t, client.Config{})
	order := sendUnordered(t, f, c, f.tx(t))
	eventually(t, "both have refused", func() bool { return client.Refusers(c) == 2 })
	if !order() {
		t.Error("the caller is not told")
	}
}

func TestAStallAfterTheCallRaisesNoFalseAlarm(t *testing.T) {
	t.Parallel()
	f := newFakeNetwork(t, 5)
	f.set(conduct{swallow: true})
	c := f.dial(t, client.Config{})
	source, order := client.HoldSource(c), sendUnordered(t, f, c, f.tx(t))
	one, other := (source+1)%5, (source+2)%5
	eventually(t, "both have it", func() bool { return len(f.received(one)) > 0 && len(f.received(other)) > 0 })
	since := time.Now()
	eventually(t, "all have confirmed it", func() bool {
		return !slices.ContainsFunc(c.Status(), func(node client.NodeStatus) bool { return node.Heard.Before(since) })
	})
	f.set(conduct{frozen: true}, one, other)
	time.Sleep(protocol.Heartbeat) // Status probes them
	eventually(t, "both are overdue", func() bool { nodes := c.Status(); return !nodes[one].Healthy && !nodes[other].Healthy })
	if order() {
		t.Error("the caller is told that they were not reached")
	}
}

func TestOperatorsThatAnswerNoProbeAreNotReached(t *testing.T) {
	t.Parallel()
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{})
	source := client.HoldSource(c)
	one, other := (source+1)%5, (source+2)%5
	f.set(conduct{frozen: true}, one, other)
	client.Sleep(c, time.Hour)
	eventually(t, "both are overdue", func() bool { nodes := c.Status(); return !nodes[one].Healthy && !nodes[other].Healthy })
	if !reachedTooFew(t, c, f.tx(t)) {
		t.Error("the caller is not told")
	}
}

func TestACallerIsToldAtOnceOfLinesThatHaveDiedSilently(t *testing.T) {
	t.Parallel()
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{})
	source := client.HoldSource(c)
	f.set(conduct{frozen: true}, (source+1)%5, (source+2)%5)
	if !reachedTooFew(t, c, f.tx(t)) {
		t.Error("two of five operators read nothing, and the receipt has no mark")
	}
}
