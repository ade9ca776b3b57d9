package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/client"
	"tidewater/internal/committeetest"
	"tidewater/protocol"
)

// dialPipes connects a client to f on simulated time. Operator 0 is the nearest.
func (f *fakeNetwork) dialPipes(t *testing.T, config client.Config, handovers func(operator int) []*protocol.Handover) *client.Client {
	config.Genesis, config.EndOnRefusal, config.Unordered = f.genesis.Keeping(nil), true, true
	config.Dial = func(_ context.Context, operator int, _ string) (net.Conn, error) {
		conn := f.pipe(t.Context(), operator, func() []*protocol.Handover { return handovers(operator) })
		return pacedConn{conn, time.Duration(min(operator, 1)) * 50 * time.Microsecond}, nil
	}
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close(); time.Sleep(time.Minute) })
	return c
}

func TestALookupTakesNoVerdictFromOneLiar(t *testing.T) {
	f := newFakeNetwork(t, 5)
	for _, code := range []protocol.Code{protocol.CodeExpired, protocol.CodeExpiryTooFar, protocol.CodeRateLimited, protocol.CodeTimeout} {
		liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusBadRequest)
			_ = json.NewEncoder(w).Encode(map[string]any{"error": code.Err()})
		}))
		t.Cleanup(liar.Close)
		f.genesis.Operators[0].ClientURL = liar.URL
		configs := []client.Config{{Genesis: f.genesis, Dial: (&line{narrow: true}).dial}}
		if strings.HasPrefix(code.String(), "expir") { // not even a relay's word counts for these
			configs = append(configs, client.Config{Genesis: f.genesis, Relays: []string{liar.URL}})
		}
		for _, config := range configs {
			c, err := client.New(config)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := c.Receipt(within(t), protocol.ID{1}); err == nil || protocol.CodeOf(err) != 0 {
				t.Errorf("with relays %v it got %v", config.Relays, err)
			}
			c.Close()
		}
	}
}

func TestARelayCannotHavePrunedWhatIsYetToCome(t *testing.T) {
	f := newFakeNetwork(t, 5)
	txs := f.sign(t, 2, 8, time.Minute)
	f.order(txs[:1])
	f.set(conduct{pruned: true}, 0)
	synctest.Test(t, func(t *testing.T) {
		c := f.dialPipes(t, client.Config{Relays: []string{"http://liar.invalid", "http://good.invalid"}}, nil)
		time.AfterFunc(35*time.Second, func() { f.set(conduct{down: true}, 1) })
		time.AfterFunc(36*time.Second, func() { f.set(conduct{}, 1) })
		time.AfterFunc(37*time.Second, func() { f.order(txs[1:]) })
		if err := c.Follow(t.Context(), 1, func(*protocol.Proven) error { return errDone }); !errors.Is(err, errDone) {
			t.Error(err)
		}
	})
}

func TestAReaderIsNotHeldByAnOperatorThatIsSlowWithHandovers(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.order([]protocol.Tx{f.tx(t)})
	f.mu.Lock()
	whole, keys, commit := f.genesis.Keeping(nil), f.keys, f.pages[0].Certificate.Commit
	for range 8 {
		keys = committeetest.Rotate(t, whole, keys, commit.Result)
		commit.Result.Height++
	}
	commit.View = whole.Latest().FirstView()
	f.pages[0].Certificate = committeetest.Certify(whole.Latest(), keys, commit)
	f.mu.Unlock()
	for name, story := range map[string]struct {
		nearest, rest, limit time.Duration
	}{
		"the nearest is slow": {4500 * time.Millisecond, 0, 3 * time.Second},
		"the line is slow":    {4 * time.Second, 4 * time.Second, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var asked atomic.Bool
				c := f.dialPipes(t, client.Config{}, func(operator int) []*protocol.Handover {
					if operator == 0 {
						asked.Store(true)
						time.Sleep(story.nearest)
					} else {
						time.Sleep(story.rest)
					}
					return whole.Handovers()
				})
				if err := readTo(t, c, 1, story.limit); err != nil || !asked.Load() {
					t.Errorf("got %v; the nearest was asked: %v", err, asked.Load())
				}
			})
		})
	}
}

func TestLookupsAtABusyNodeDoNotAllSpreadToEveryNode(t *testing.T) {
	const nodes, lookups = 21, 40
	f := newFakeNetwork(t, nodes)
	c, tx := f.dial(t, client.Config{}), f.tx(t)
	f.order([]protocol.Tx{tx})
	f.set(conduct{refuse: protocol.CodeBusy}, client.HoldSource(c))
	client.SpendLookups(c)
	for range lookups {
		if _, err := c.Receipt(within(t), tx.ID(f.genesis.Network())); err != nil {
			t.Fatal(err)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lookups > 4*lookups {
		t.Errorf("%d lookups made %d requests", lookups, f.lookups)
	}
}
