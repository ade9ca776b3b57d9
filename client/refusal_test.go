package client_test

import (
	"errors"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

func TestAnOrderedTransactionIsNotCalledExpired(t *testing.T) {
	for name, story := range map[string]struct {
		lifetime time.Duration
		lateness protocol.Stamp
		forward  bool
	}{
		"long expired":                 {lifetime: -time.Minute},
		"expired only for the nodes":   {lifetime: 20 * time.Second, lateness: 60 * protocol.Second},
		"long expired, and to forward": {lifetime: -time.Minute, forward: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFakeNetwork(t, 5)
			c := f.dial(t, client.Config{Forward: story.forward})
			tx := f.sign(t, 1, 8, story.lifetime)[0]
			f.order([]protocol.Tx{tx})
			f.set(conduct{punctual: true, lateness: story.lateness, pruned: true, withhold: true})
			f.set(conduct{punctual: true, lateness: story.lateness}, (client.HoldSource(c)+1)%5)
			f.mustSubmit(t, c, tx)
		})
	}
}

func TestExpiredTakesTheWordOfAnHonestNodeThatCanKnow(t *testing.T) {
	for name, others := range map[string]conduct{
		"the others have pruned": {punctual: true, pruned: true},
		"the others are behind":  {refuse: protocol.CodeBehind},
		"the others agree":       {punctual: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, agree := newFakeNetwork(t, 5), others.punctual && !others.pruned
			config := client.Config{Patience: 1500 * time.Millisecond}
			if agree {
				config.Patience = time.Minute
			}
			c := f.dial(t, config)
			f.set(others)
			f.set(conduct{refuse: protocol.CodeExpired}, 0)
			_, err := c.Submit(within(t), f.sign(t, 1, 8, -2*time.Minute)[0])
			if (protocol.CodeOf(err) == protocol.CodeExpired) != agree || errors.Is(err, client.ErrNoReceipt) == agree {
				t.Errorf("got %v", err)
			}
		})
	}
}
