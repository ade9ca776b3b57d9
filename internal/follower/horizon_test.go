package follower

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tidewater/internal/core/ledger"
	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/internal/net/clock"
	"tidewater/internal/recency"
	"tidewater/protocol"
)

// watch returns the refusal that ends a watch.
func (r *running) watch(t *testing.T, id protocol.ID) protocol.Code {
	socket, _, err := websocket.Dial(t.Context(), r.url+protocol.StreamPath, nil) //nolint:bodyclose // The library closes it.
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = socket.CloseNow() }()
	err = socket.Write(t.Context(), websocket.MessageBinary, (&protocol.Watch{IDs: []protocol.ID{id}}).AppendFrame(nil))
	for message := []byte(nil); err == nil; _, message, err = socket.Read(t.Context()) {
		if len(message) > 0 && protocol.FrameKind(message[0]) == protocol.KindRefusals {
			return protocol.Code(message[len(message)-1])
		}
	}
	t.Fatal(err)
	return 0
}

// awaitExpired waits until a resend and a watch of tx both get that. Any other answer must be one that proves nothing.
func (r *running) awaitExpired(t *testing.T, network *doortest.Sequencer, tx protocol.Tx) {
	t.Helper()
	const want = protocol.CodeExpired
	doortest.Eventually(t, "it says "+want.String(), func() bool {
		resend, watch := r.call(t, http.MethodPost, "/v1/transactions", posted(tx)), r.watch(t, network.ID(tx))
		for _, code := range []protocol.Code{resend, watch} {
			if code != want && code != protocol.CodeBehind && code != protocol.CodeTimeout {
				t.Fatalf("a resend gets %v and a watch %v, not %v", resend, watch, want)
			}
		}
		return resend == want && watch == want
	})
}

func TestWhatTheOperatorsHoldAsPendingIsNotCalledExpired(t *testing.T) {
	t.Parallel()
	network := doortest.Start(t, nil)
	now := network.State().Clock
	held, bodiless, lost := network.SignUntil(1, 8, now-60*protocol.Second), network.SignUntil(2, 8, now-50*protocol.Second), network.SignUntil(3, 8, now-55*protocol.Second)
	_, ref := bodiless.Names(network.Genesis.Network())
	names := func() ([]protocol.ID, []protocol.Ref) { return []protocol.ID{network.ID(held)}, []protocol.Ref{ref} }
	network.SetState(desk.State{Lingering: &desk.Lingering{Time: now, Names: names}})
	network.KeepSealing()
	first := start(t, Config{Genesis: network.Genesis})
	second := start(t, Config{Genesis: network.Genesis, Upstreams: []string{first.url}})
	var asking sync.WaitGroup
	defer asking.Wait()
	for i, node := range []*running{{url: network.URL()}, first, second} {
		node.awaitExpired(t, network, lost)
		for _, tx := range []protocol.Tx{held, bodiless} {
			asking.Go(func() {
				t.Run(fmt.Sprint(i), func(t *testing.T) {
					if code := node.settled(t, http.MethodPost, "/v1/transactions", posted(tx)); code != protocol.CodeTimeout {
						t.Errorf("a resend gets %v", code)
					}
				})
			})
		}
	}
}

// lyingNetwork is one whose nodes all say that every expiry is closed.
func lyingNetwork(t *testing.T) *doortest.Sequencer {
	return doortest.Start(t, func(_ *door.Config, inner *desk.Config) {
		inner.Exports = map[string]desk.Export{"GET 127.0.0.1" + protocol.ExpiriesPath: doortest.Export(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write([]byte(`{"closed": [{"from": "0", "to": "90000000000000000"}]}`))
		})}
	})
}

func (r *running) closed(t *testing.T) protocol.Periods {
	var word protocol.Expiries
	r.ask(t, http.MethodGet, protocol.ExpiriesPath, "", &word)
	return word.Closed
}

func TestAFollowerTakesNoUpstreamsWordThatACallHasExpired(t *testing.T) {
	t.Parallel()
	network := lyingNetwork(t)
	network.SetState(desk.State{Crossover: 1})
	network.KeepSealing()
	first := start(t, Config{Genesis: network.Genesis, Upstreams: []string{network.URL()}})
	second := start(t, Config{Genesis: network.Genesis, Upstreams: []string{first.url}})
	doortest.Eventually(t, "it has closed a period", func() bool { return len(second.closed(t)) > 0 })

	pending := network.SignUntil(1, 8, network.State().Clock+protocol.Second)
	network.SetState(desk.State{Crossover: 1, Horizon: pending.Expiry()})
	doortest.Eventually(t, "the call has expired", func() bool { return network.State().Clock > pending.Expiry()+protocol.Second })
	for _, f := range []*running{first, second} {
		f.awaitExpired(t, network, network.SignUntil(2, 8, pending.Expiry()-60*protocol.Second))
		if code := f.settled(t, http.MethodPost, "/v1/transactions", posted(pending)); code != protocol.CodeTimeout || f.closed(t).Has(pending.Expiry()) {
			t.Fatalf("a call that holds the horizon gets %v, and it has closed %v", code, f.closed(t))
		}
	}
	network.SetState(desk.State{Crossover: 1})
	doortest.Eventually(t, "it has closed the expiry", func() bool { return second.closed(t).Has(pending.Expiry()) })
	second.awaitExpired(t, network, pending)
}

// A liar passes on the proof, and holds back the block that orders a call.
func TestAProofOfTheHorizonClosesNothingUntilTheFeedHasCaughtUp(t *testing.T) {
	t.Parallel()
	network := lyingNetwork(t)
	network.SetState(desk.State{Crossover: 1, Horizon: protocol.MaxStamp})
	network.Seal(network.Sign(1, 8))
	f := start(t, Config{Genesis: network.Genesis})
	f.awaitReady(t)
	if time.Sleep(time.Second); len(f.closed(t)) > 0 {
		t.Fatalf("it closed %v", f.closed(t))
	}
	network.KeepSealing()
	doortest.Eventually(t, "it has closed a period", func() bool { network.Seal(network.Sign(uint64(time.Now().UnixNano()), 8)); return len(f.closed(t)) > 0 })
}

func TestAnUpstreamThatClosesNothingKeepsNoExpiryOpen(t *testing.T) {
	t.Parallel()
	network, cutOff := doortest.Start(t, nil), doortest.Start(t, nil)
	network.SetState(desk.State{Crossover: 1})
	cutOff.SetState(desk.State{Behind: "cut off", Lingering: new(desk.Lingering)})
	network.KeepSealing()
	f := start(t, Config{Genesis: network.Genesis, Upstreams: []string{cutOff.URL(), network.URL()}})
	tx := network.SignUntil(1, 8, network.State().Clock-60*protocol.Second)
	doortest.Eventually(t, "it has closed the expiry", func() bool { return f.closed(t).Has(tx.Expiry()) })
	f.awaitExpired(t, network, tx)
}

func TestAProofOfTheHorizonCountsAsNoForwardedCall(t *testing.T) {
	t.Parallel()
	network := doortest.Start(t, nil)
	network.SetState(desk.State{Horizon: 1})
	network.KeepSealing()
	f := start(t, Config{Genesis: network.Genesis})
	f.awaitReady(t)
	time.Sleep(3 * judgeInterval)
	var status struct{ Node struct{ Forwarding *int } }
	if f.ask(t, http.MethodGet, "/v1/status", "", &status); *status.Node.Forwarding != 0 {
		t.Errorf("it is forwarding %d calls", *status.Node.Forwarding)
	}
}

func TestTheCrossoverIsTheSeamToEditionEight(t *testing.T) {
	network := doortest.Start(t, nil)
	var want ledger.Crossover
	for term, edition := range []int{7, 7, 8, 8} {
		if edition == 8 {
			network.SetState(desk.State{Crossover: 1})
			want = cmp.Or(want, ledger.Crossover(network.Archive.Head().Result.Time))
		}
		network.Seal()
		if got := crossoverBy(network.Genesis, network.Archive.Head()); got != want {
			t.Errorf("in term %d it is %d, and not %d", term, got, want)
		}
		network.Rotate()
	}
}

func TestAnUpstreamSetsNoClockAndClosesNothingPastWhatIsSigned(t *testing.T) {
	network := doortest.Start(t, nil)
	network.SetState(desk.State{Crossover: 1})
	network.KeepSealing()
	liar := doortest.Start(t, func(_ *door.Config, c *desk.Config) { c.Clocks.Sources = func() []recency.Source { return nil } })
	ahead := 40 * protocol.Second
	liar.SetState(desk.State{Clock: ahead, Final: network.State().Clock + ahead, Horizon: protocol.MaxStamp, Crossover: 1})
	for _, back := range liar.Desks {
		back.SetDoors(nil) // which tells the doors the time
	}
	f := start(t, Config{Genesis: network.Genesis, Upstreams: []string{liar.URL(), network.URL()}})
	f.awaitReady(t)
	var word protocol.Expiries
	doortest.Eventually(t, "it has closed a period", func() bool {
		f.ask(t, http.MethodGet, protocol.ExpiriesPath, "", &word)
		return len(word.Closed) > 0
	})
	head := f.client.Status()[0].Head
	if latest := network.State().Clock + ahead/4; max(word.Closed.End(), head.Time, head.Clock) > latest {
		t.Errorf("at %v it says %+v and %+v", network.State().Clock, word, head)
	}
	if code := f.settled(t, http.MethodPost, "/v1/transactions", posted(network.Sign(1, 8))); code == protocol.CodeExpired {
		t.Error("a fresh transaction is called expired")
	}
}

// One operator signs a low clock, an honest one trails as far as it may, and the upstream holds back the block that orders a call.
func TestAnHonestClockThatTrailsClosesNoExpiryEarly(t *testing.T) {
	t.Parallel()
	var made atomic.Pointer[doortest.Sequencer]
	network := doortest.Start(t, func(_ *door.Config, c *desk.Config) {
		c.Clocks.Sources = func() []recency.Source {
			return []recency.Source{func(_ context.Context, nonce protocol.Hash, _ int) ([]protocol.SignedClock, error) {
				n, now := made.Load(), protocol.StampOf(time.Now())
				return []protocol.SignedClock{n.SignClock(1, nonce, now-5*protocol.Second), n.SignClock(2, nonce, now-clock.Tolerance), n.SignClock(3, nonce, now)}, nil
			}}
		}
	})
	made.Store(network)
	tx := network.SignUntil(1, 8, network.State().Clock-protocol.Second)
	network.SetState(desk.State{Crossover: 1, Horizon: tx.Expiry()})
	network.Seal()
	f := start(t, Config{Genesis: network.Genesis, Upstreams: []string{network.URL()}})
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		network.Seal()
	}
	withheld := network.State().Clock
	time.Sleep(100 * time.Millisecond)
	network.SetState(desk.State{Crossover: 1, Horizon: withheld})
	if time.Sleep(900 * time.Millisecond); f.closed(t).Has(tx.Expiry()) {
		t.Error("it closed the expiry of a call that the withheld block may order")
	}
}
