package follower

import (
	"slices"
	"sync/atomic"
	"testing"

	"tidewater/client"
	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

// splitting admits one transaction on the far side of a split, from where it comes only when the test seals it.
type splitting struct {
	desk.Backend
	stranded *atomic.Pointer[protocol.ID]
	admitted *atomic.Bool
}

func (s splitting) Draft(frames []desk.Frame) desk.Draft {
	return s.Backend.Draft(slices.DeleteFunc(slices.Clone(frames), func(frame desk.Frame) bool {
		stranded := frame.Items[0].ID == *s.stranded.Load()
		if stranded {
			s.admitted.Store(true)
		}
		return stranded
	}))
}

func TestACancelSentThroughAFollowerInASplitFollowsItsOrder(t *testing.T) {
	for _, unordered := range []bool{false, true} {
		split := splitting{stranded: new(atomic.Pointer[protocol.ID]), admitted: new(atomic.Bool)}
		split.stranded.Store(new(protocol.ID))
		network := doortest.Start(t, func(_ *door.Config, config *desk.Config) {
			config.Backend = splitting{config.Backend, split.stranded, split.admitted}
		})
		sealing := func(what string, done func() bool) {
			t.Helper()
			doortest.Eventually(t, what, func() bool { network.Seal(); return done() })
		}
		f := start(t, Config{Genesis: network.Genesis})
		sealing("the follower is ready", func() bool { return f.client.Status()[0].Head.Ready })
		trader, err := client.Dial(t.Context(), client.Config{Genesis: network.Genesis.Keeping(nil), Relays: []string{f.url}, Unordered: unordered})
		if err != nil {
			t.Fatal(err)
		}
		defer trader.Close()
		send := func(key *protocol.PrivateKey, payload string) (protocol.Tx, chan client.Outcome) {
			ended := make(chan client.Outcome, 1)
			tx, err := trader.Sign(key, client.NextNonce(), []byte(payload))
			if payload == "order" {
				split.stranded.Store(new(network.ID(tx)))
			}
			if err == nil {
				err = trader.Send(client.Batch{Txs: []protocol.Tx{tx}, Done: func(outcomes []client.Outcome) { ended <- outcomes[0] }})
			}
			if err != nil {
				t.Fatal(err)
			}
			return tx, ended
		}

		key := protocol.GenerateKey()
		stranded, order := send(key, "order")
		sealing("the order is admitted", split.admitted.Load)
		_, cancel := send(key, "cancel")
		_, stranger := send(protocol.GenerateKey(), "another account's")
		sealing("the other account is not held up", func() bool { return len(stranger) > 0 && (!unordered || len(cancel) > 0) })
		network.Seal(stranded)
		sealing("both have ended", func() bool { return len(order) > 0 && len(cancel) > 0 })

		placed, cancelled := <-order, <-cancel
		if swapped := cancelled.Entry.Position < placed.Entry.Position; placed.Err != nil || cancelled.Err != nil || swapped != unordered || placed.OutOfOrder != swapped {
			t.Errorf("with Unordered %v, the order ended as %+v, and its cancel as %+v", unordered, placed, cancelled)
		}
	}
}
