package follower

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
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
	var status struct{ Node struct{ Forwarding *int } }
	if r.ask(t, http.MethodGet, "/v1/status", "", &status); status.Node.Forwarding == nil {
		t.Fatal("no count in the status")
	}
	return *status.Node.Forwarding
}

func TestAFollowerAlwaysSaysThatItForwards(t *testing.T) {
	network := doortest.Start(t, nil)
	network.KeepSealing()
	f := start(t, Config{Genesis: network.Genesis})
	for _, query := range []string{"", "?forward=false"} {
		header := f.ask(t, http.MethodPost, "/v1/transactions"+query, posted(network.Sign(1, 8)), new(any))
		if got := header.Get("Tidewater-Fairness"); !strings.HasPrefix(got, "none") {
			t.Errorf("with %q it says %q", query, got)
		}
	}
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

// lateRefuser admits transactions, and refuses them when it is told to.
type lateRefuser struct {
	mu   sync.Mutex
	held map[*desk.Client][]protocol.Refusal
}

type refusingLate struct {
	desk.Backend
	*lateRefuser
}

func (r refusingLate) Draft(frames []desk.Frame) desk.Draft {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, frame := range frames {
		for _, item := range frame.Items {
			r.held[frame.Client] = append(r.held[frame.Client], protocol.Refusal{ID: item.ID, Code: protocol.CodeRateLimited})
		}
	}
	return nil
}

func (r *lateRefuser) refuse() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for sender, refusals := range r.held {
		sender.Refuse(refusals)
	}
	clear(r.held)
}

func TestEveryCopyGetsARefusalThatComesLater(t *testing.T) {
	late := &lateRefuser{held: map[*desk.Client][]protocol.Refusal{}}
	network := doortest.Start(t, func(_ *door.Config, c *desk.Config) { c.Backend = refusingLate{c.Backend, late} })
	f, _ := twiceForwarded(t, network, "", 0)
	f.awaitReady(t)
	const count = 4
	body, codes := posted(network.Sign(1, 8)), make(chan protocol.Code, count)
	for range count {
		go func() { codes <- f.settled(t, http.MethodPost, "/v1/transactions", body) }()
	}
	doortest.Eventually(t, "two copies are on their way", func() bool { return f.forwarding(t) >= 2 })
	time.Sleep(100 * time.Millisecond) // so that the others most likely wait
	doortest.Eventually(t, "every copy has an answer", func() bool { late.refuse(); return len(codes) == count })
	for range count {
		if code := <-codes; code != protocol.CodeRateLimited {
			t.Errorf("a copy got %v", code)
		}
	}
}

func TestAResendOfWhatLiesBeforeTheStartGetsItsReceipt(t *testing.T) {
	network := doortest.Start(t, nil)
	txs := seal(network, 5)
	network.KeepSealing()
	first := start(t, Config{Genesis: network.Genesis, From: 5})
	second := start(t, Config{Genesis: network.Genesis, From: 5, Upstreams: []string{first.url}})
	for _, f := range []*running{first, second} {
		if code := f.settled(t, http.MethodPost, "/v1/transactions", posted(txs[4])); code != 0 {
			t.Fatalf("got %v", code)
		}
		var receipt *protocol.Receipt
		var err error
		doortest.Eventually(t, "the follower is in step", func() bool {
			receipt, err = f.client.Submit(t.Context(), txs[3])
			return protocol.CodeOf(err) != protocol.CodeBehind
		})
		if err != nil || receipt.Entry.Position != 3 {
			t.Fatalf("receipt %v: %v", receipt, err)
		}
	}
}

func TestOnlyCopiesOnTheirWayAreRemembered(t *testing.T) {
	var c copies
	ref, third := protocol.Ref{1}, new(desk.Client)
	for range 2 {
		for _, want := range []route{toNearest, toAll, waits} {
			if got := c.add(ref, third); got != want {
				t.Fatalf("the route is %d, not %d", got, want)
			}
		}
		if len(c.end(routed{ref, toNearest})) != 0 || len(c.end(routed{ref, toAll})) != 1 || len(c.senders)+c.waiting != 0 {
			t.Fatalf("it keeps %v, and %d wait", c.senders, c.waiting)
		}
	}
}
