package follower

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

func TestAnUrgentFloodThroughAFollowerCostsItsMakersNoCancel(t *testing.T) {
	network := doortest.Start(t, func(_ *door.Config, config *desk.Config) {
		config.Admission.Level = func() admit.Level { return admit.Level{Usual: 1, Share: 20} }
	})
	network.KeepSealing()
	f := start(t, Config{Genesis: network.Genesis})
	f.awaitReady(t)
	stream, _ := f.client.Stream(client.StreamConfig{Lifetime: 20 * time.Second})
	var makers []*protocol.PrivateKey
	for range 8 {
		key := protocol.GenerateKey()
		doortest.Eventually(t, "an order rests", func() bool {
			_, err := stream.Submit(t.Context(), client.Call{Key: key})
			return err == nil
		})
		makers = append(makers, key)
	}
	// post sends an urgent bundle over a connection of its own, so that nothing tells a maker from the flood but its account.
	post := func(key *protocol.PrivateKey, calls int) protocol.Code {
		expiry := advice.Expiry(protocol.StampOf(time.Now().Add(20*time.Second)), true)
		bundle, _ := protocol.SignBundle(network.Genesis.Network(), expiry, protocol.ID{}, slices.Repeat([]client.Call{{Key: key, Nonce: client.NextNonce()}}, calls))
		return f.settled(t, "POST", "/v1/bundles", fmt.Sprintf(`{"bundle":"%x"}`, []byte(bundle)))
	}
	for _, key := range makers {
		doortest.Eventually(t, "the flood is refused", func() bool {
			var flood sync.WaitGroup
			var refused atomic.Int32
			for range 60 {
				flood.Go(func() {
					if post(protocol.GenerateKey(), 1) == protocol.CodeBusy {
						refused.Add(1)
					}
				})
			}
			flood.Wait()
			return refused.Load() > 30
		})
		for _, calls := range []int{2, 2, 2, 1} { // three replacements, and a cancel
			if code := post(key, calls); code != 0 {
				t.Errorf("%d urgent calls get %v", calls, code)
			}
		}
	}
}
