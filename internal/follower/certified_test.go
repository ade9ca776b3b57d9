package follower

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater/client"
	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/internal/recency"
	"tidewater/protocol"
)

// chainOf returns the last of so many followers, each of which reads from the one before.
func chainOf(t *testing.T, network *doortest.Sequencer, length int) (last *running) {
	for url := network.URL(); length > 0; url, length = last.url, length-1 {
		last = start(t, Config{Genesis: network.Genesis.Keeping(nil), Upstreams: []string{url}})
	}
	return last
}

func (r *running) awaitReason(t *testing.T, reason string) {
	t.Helper()
	doortest.Eventually(t, "it says: "+reason, func() bool {
		var status struct{ Reason string }
		r.ask(t, http.MethodGet, "/v1/status", "", &status)
		return strings.Contains(status.Reason, reason)
	})
	if code := r.call(t, http.MethodGet, "/v1/positions/1000000", ""); code != protocol.CodeBehind {
		t.Errorf("a lookup gets %v", code)
	}
}

func TestAChainWithWrongWallClocksGetsReadyWithNoCall(t *testing.T) {
	for _, offset := range []protocol.Stamp{-3600 * protocol.Second, 3600 * protocol.Second} {
		network := doortest.Start(t, func(c *door.Config, _ *desk.Config) { c.Reserved = []protocol.PublicKey{{1}} })
		network.Settle()
		network.SetState(desk.State{Clock: offset})
		for _, back := range network.Desks {
			back.SetDoors(nil) // which tells the doors the time
		}
		network.Censor(true)
		network.KeepSealing()
		if chainOf(t, network, 3).awaitReady(t); len(network.Pending()) > 0 {
			t.Error("a follower sent a call")
		}
	}
}

func TestAChainChecksItsClocksWithANewCommittee(t *testing.T) {
	network := doortest.Start(t, nil)
	network.Settle()
	unaware := network.Genesis.Keeping(nil)
	seal(network, 1)
	network.Rotate()
	network.KeepSealing()
	start(t, Config{Genesis: unaware, Upstreams: []string{chainOf(t, network, 1).url}}).awaitReady(t)
}

// Otherwise checks would be lost until the feed had brought the change, which takes long down a chain.
func TestAClockOfANewCommitteeBringsItsHandover(t *testing.T) {
	network := doortest.Start(t, nil)
	network.Settle()
	unaware := network.Genesis.Keeping(nil)
	seal(network, 1)
	network.Rotate()
	c, err := client.New(client.Config{Genesis: unaware, Relays: []string{network.URL()}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := recency.Gather(t.Context(), unaware, recency.NodesOf(c, unaware, []string{network.URL()}).Sources(), protocol.Hash{1}, 1); err != nil {
		t.Error(err)
	}
}

// The upstream's feed, its Heads and its own signed clock all agree with the follower's wall clock.
func TestAStaleUpstreamIsFoundOutByTheOtherOperatorsClocks(t *testing.T) {
	var network *doortest.Sequencer
	network = doortest.Start(t, func(_ *door.Config, c *desk.Config) {
		c.Clocks.Sources = func() []recency.Source {
			return []recency.Source{func(_ context.Context, nonce protocol.Hash, _ int) ([]protocol.SignedClock, error) {
				now := network.State().Clock + 60*protocol.Second
				return []protocol.SignedClock{network.SignClock(1, nonce, now), network.SignClock(2, nonce, now)}, nil
			}}
		}
	})
	network.Settle()
	network.KeepSealing()
	chainOf(t, network, 1).awaitReason(t, noCertificate)
}

func TestAFollowerIsBehindUntilItsUpstreamGivesClocks(t *testing.T) {
	var upgraded atomic.Bool
	network := doortest.Start(t, func(_ *door.Config, c *desk.Config) {
		others := c.Clocks.Sources
		c.Clocks.Sources = func() []recency.Source {
			if upgraded.Load() {
				return others()
			}
			return nil
		}
	})
	network.Settle()
	txs := seal(network, 1)
	network.KeepSealing()
	f := chainOf(t, network, 1)
	f.expectFeed(t, 0, txs)
	f.awaitReason(t, noClocks)
	upgraded.Store(true)
	f.awaitReady(t)
}

func TestOthersCannotKeepAFollowerFromCheckingItsClock(t *testing.T) {
	network := doortest.Start(t, func(c *door.Config, _ *desk.Config) { c.Reserved = []protocol.PublicKey{{1}} })
	network.Settle()
	network.KeepSealing()
	upstream := chainOf(t, network, 1)
	ctx, stop := context.WithCancel(t.Context())
	var strangers sync.WaitGroup
	defer strangers.Wait()
	defer stop()
	for stranger := range 64 {
		strangers.Go(func() {
			for ctx.Err() == nil {
				_, _ = upstream.client.Clocks(ctx, 0, protocol.Hash{byte(stranger)}, 1+stranger%protocol.MaxClockHops)
			}
		})
	}
	start(t, Config{Genesis: network.Genesis, Upstreams: []string{upstream.url}}).awaitReady(t)
}

func TestBadQuestionsAboutClocksAreRefused(t *testing.T) {
	network := doortest.Start(t, nil)
	f := chainOf(t, network, 1)
	for path, want := range map[string]protocol.Code{
		protocol.ClockPath:               protocol.CodeMalformed,
		protocol.ClockPath + "?nonce=00": protocol.CodeMalformed,
		protocol.ClockCall(protocol.Hash{}, protocol.MaxClockHops+1): protocol.CodeMalformed,
		protocol.ClockCall(protocol.Hash{}, -1):                      protocol.CodeMalformed,
		protocol.ClockCall(protocol.Hash{}, 0):                       protocol.CodeNotFound,
		protocol.ClockCall(protocol.Hash{}, 1):                       protocol.CodeBehind, // the operator gives only its own
	} {
		if code := f.call(t, http.MethodGet, path, ""); code != want {
			t.Errorf("%s gets %v", path, code)
		}
	}
}
