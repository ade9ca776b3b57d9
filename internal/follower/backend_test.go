package follower

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// swallower admits transactions, and orders none.
type swallower struct{ desk.Backend }

func (swallower) Draft([]desk.Frame) desk.Draft { return nil }

// twiceForwarded starts a follower with two upstreams and a stopped clock. It returns a function that
// posts a new transaction twice, and gives its body if both copies got the answer that is wanted.
func twiceForwarded(t *testing.T, network *doortest.Sequencer, query string, want protocol.Code) (*running, func() (string, bool)) {
	network.KeepSealing()
	upstreams := []string{network.URL(), network.Genesis.Operators[1].ClientURL}
	f := start(t, Config{Genesis: network.Genesis, Upstreams: upstreams, Now: func() time.Duration { return 0 }})
	var nonce uint64
	return f, func() (string, bool) {
		nonce++
		body := posted(network.Sign(nonce, 8))
		first, second := f.call(t, http.MethodPost, "/v1/transactions"+query, body), f.call(t, http.MethodPost, "/v1/transactions"+query, body)
		return body, first == want && second == want
	}
}

func (r *running) forwarding(t *testing.T) int {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, r.url+"/v1/status", nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	var status struct{ Node struct{ Forwarding *int } }
	if err := json.NewDecoder(response.Body).Decode(&status); err != nil || status.Node.Forwarding == nil {
		t.Fatalf("no count in the status: %v", err)
	}
	return *status.Node.Forwarding
}

func TestATransactionThatKeepsComingBackIsNeitherSentOnNorRefused(t *testing.T) {
	network := doortest.Start(t, func(_ *door.Config, c *desk.Config) { c.Backend = swallower{c.Backend} })
	f, post := twiceForwarded(t, network, "?timeout_ms=100", protocol.CodeTimeout)
	var before int
	doortest.Eventually(t, "a third copy waits like the others", func() bool {
		body, ok := post()
		before = f.forwarding(t)
		return ok && before >= 2 && f.call(t, http.MethodPost, "/v1/transactions?timeout_ms=100", body) == protocol.CodeTimeout
	})
	if after := f.forwarding(t); after > before {
		t.Fatalf("it forwarded %d, and then %d", before, after)
	}
}

func TestAThirdCopyGetsTheRefusalOfTheOthers(t *testing.T) {
	network := doortest.Start(t, func(_ *door.Config, c *desk.Config) { c.Backend = refuser{c.Backend} })
	f, post := twiceForwarded(t, network, "", protocol.CodeRateLimited)
	doortest.Eventually(t, "a third copy is refused like the others", func() bool {
		body, ok := post()
		return ok && f.call(t, http.MethodPost, "/v1/transactions", body) == protocol.CodeRateLimited
	})
}

func TestAResendOfWhatLiesBeforeTheStartIsPruned(t *testing.T) {
	network := doortest.Start(t, nil)
	txs := seal(network, 5)
	network.KeepSealing()
	f := start(t, Config{Genesis: network.Genesis, From: 5})
	if code := f.settled(t, http.MethodPost, "/v1/transactions", posted(txs[4])); code != protocol.CodePruned {
		t.Fatalf("got %v", code)
	}
	// The follower has seen the receipt, and cannot pass it on. A client waits for one until the expiry.
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := f.client.Submit(ctx, txs[3])
	knownbug.Always(t, err)
}

func TestAClientsRetryIsNotTakenForAnEcho(t *testing.T) {
	var c copies
	for now := time.Duration(0); now < time.Minute; now += 2*copyMemory + time.Millisecond {
		if first, echo := c.count(protocol.ID{1}, now), c.count(protocol.ID{1}, now); first != 1 || echo != 2 {
			t.Fatalf("at %v it counted %d and %d", now, first, echo)
		}
	}
}
