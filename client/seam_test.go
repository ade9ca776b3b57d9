package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/door/answer"
	"tidewater/internal/door/doortest"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/protocol"
)

// proxyTo passes requests on to the node that choose names.
func proxyTo(t testing.TB, choose func(*http.Request) string) string {
	server := httptest.NewServer(&httputil.ReverseProxy{ErrorHandler: func(http.ResponseWriter, *http.Request, error) {}, Rewrite: func(r *httputil.ProxyRequest) {
		target, _ := url.Parse(choose(r.In))
		r.SetURL(target)
	}})
	t.Cleanup(server.Close)
	return server.URL
}

func asksForAPosition(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/v1/positions/") }

func TestRetiredKeysForgeNothingForAReaderThatKnowsTheHandover(t *testing.T) {
	network, forger := doortest.Start(t, nil), doortest.Start(t, nil) // with the same keys
	first, forged := network.Sign(1, 8), forger.Sign(2, 8)
	forger.Seal(forged)
	network.Seal(first)
	for nonce := range uint64(20) {
		network.Seal(network.Sign(10+nonce, 8))
	}
	network.Rotate()
	network.KeepSealing()
	forger.KeepSealing()
	withTruePaths := proxyTo(t, func(r *http.Request) string {
		if asksForAPosition(r) {
			return network.URL()
		}
		return forger.URL()
	})
	dial := func(relays ...string) *client.Client {
		c, err := client.New(client.Config{Genesis: network.Genesis, Relays: relays})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.Close)
		return c
	}
	firstCall := func(ctx context.Context, c *client.Client) (id protocol.ID) {
		_ = c.Follow(ctx, 0, func(page *protocol.Proven) error { id = page.Entries[0].ID; return errDone })
		return id
	}
	for _, liar := range []string{forger.URL(), withTruePaths} {
		c := dial(liar)
		if _, err := c.Receipt(within(t), forger.ID(forged)); err == nil {
			t.Error("a lookup took a forged receipt")
		}
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		fed := make(chan protocol.ID)
		go func() { fed <- firstCall(brief, c) }()
		if _, err := c.Submit(brief, forged); err == nil {
			t.Error("a sender took a forged receipt")
		}
		if id := <-fed; id != (protocol.ID{}) {
			t.Error("a reader took a forged page")
		}
		cancel()
		c = dial(liar, network.URL())
		if _, err := c.Receipt(within(t), network.ID(first)); err != nil || firstCall(within(t), c) != network.ID(first) {
			t.Errorf("beside the liar, the true call is not found: %v", err)
		}
	}
}

func TestAReplayOfARetiredEpochGivesEveryPositionAndNoSettledTime(t *testing.T) {
	m := newMill(t, 64, feedtest.Crowd(rand.New(rand.NewPCG(1, 2)), 3))
	for range 100 {
		m.add(t, 700)
	}
	m.Rotate()
	var lookups atomic.Int32
	c := m.dial(t, client.Config{ByBlock: true, Relays: []string{proxyTo(t, func(r *http.Request) string {
		if asksForAPosition(r) {
			lookups.Add(1)
		}
		return m.URL()
	})}})
	var next uint64
	err := c.FollowSettled(within(t), 0, func(page *protocol.Proven) error {
		if page.Start() != next {
			t.Errorf("position %d came in place of %d", page.Start(), next)
		}
		next = page.End()
		return nil
	}, func(*protocol.Certificate) error { return errDone })
	if !errors.Is(err, errDone) || next != m.edge.Size() || lookups.Load() == 0 {
		t.Errorf("it read %d of %d positions, with %d lookups: %v", next, m.edge.Size(), lookups.Load(), err)
	}
}

// readRetired reads the first page of a retired epoch, from a node that answers for positions as choose says.
func readRetired(t *testing.T, choose func(node string) string) error {
	m := newMill(t, 64, feedtest.Crowd(rand.New(rand.NewPCG(1, 2)), 3))
	for range 100 { // more pages than a reader takes together, or the last would vouch for the first
		m.add(t, 10)
	}
	m.Rotate()
	c := m.dial(t, client.Config{ByBlock: true, Relays: []string{proxyTo(t, func(r *http.Request) string {
		if asksForAPosition(r) {
			return choose(m.URL())
		}
		return m.URL()
	})}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return c.Follow(ctx, 0, func(*protocol.Proven) error { return errDone })
}

func TestAReaderOnASlowLineWaitsLongerForThePathToTheSeam(t *testing.T) {
	t.Parallel()
	if err := readRetired(t, func(node string) string { time.Sleep(5500 * time.Millisecond); return node }); !errors.Is(err, errDone) {
		t.Errorf("it got no page: %v", err)
	}
}

func TestAGapOnThePathToTheSeamEndsAReaderAndIsNamed(t *testing.T) {
	gap := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { answer.Error(w, protocol.CodePruned.Err()) }))
	defer gap.Close()
	if err := readRetired(t, func(string) string { return gap.URL }); protocol.CodeOf(err) != protocol.CodePruned || !strings.Contains(err.Error(), "no path") {
		t.Errorf("it ended with %v", err)
	}
}
