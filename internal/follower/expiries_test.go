package follower

import (
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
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

// answers waits until a resend and a watch of tx both get want. Any other answer must be one that proves nothing.
func (r *running) answers(t *testing.T, network *doortest.Sequencer, tx protocol.Tx, want protocol.Code) {
	t.Helper()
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
	network := doortest.Start(t, nil)
	now := network.State().Clock
	held, bodiless, lost := network.SignUntil(1, 8, now-60*protocol.Second), network.SignUntil(2, 8, now-50*protocol.Second), network.SignUntil(3, 8, now-55*protocol.Second)
	_, ref := bodiless.Names(network.Genesis.Network())
	names := func() ([]protocol.ID, []protocol.Ref) { return []protocol.ID{network.ID(held)}, []protocol.Ref{ref} }
	network.SetState(desk.State{Lingering: &desk.Lingering{Time: now, Names: names}})
	network.KeepSealing()
	first := start(t, Config{Genesis: network.Genesis})
	second := start(t, Config{Genesis: network.Genesis, Upstreams: []string{first.url}})
	for _, node := range []*running{{url: network.URL()}, first, second} {
		node.answers(t, network, lost, protocol.CodeExpired)
		node.answers(t, network, held, protocol.CodeTimeout)
		node.answers(t, network, bodiless, protocol.CodeTimeout)
	}
}

func TestWithNoWordFromTheOperatorsNothingIsCalledExpired(t *testing.T) {
	for name, word := range map[string]string{
		"none":                            "",
		"of a feed that it does not have": `{"size": 1, "closed": [{"from": "0", "to": "90000000000000000"}]}`,
	} {
		t.Run(name, func(t *testing.T) {
			network := doortest.Start(t, func(_ *door.Config, inner *desk.Config) {
				inner.Exports = map[string]desk.Export{"GET 127.0.0.1" + protocol.ExpiriesPath: doortest.Export(func(w http.ResponseWriter, _ *http.Request) {
					_, _ = w.Write([]byte(word))
				})}
			})
			network.KeepSealing()
			began := time.Now().Add(-wordPatience)
			f := start(t, Config{Genesis: network.Genesis, Now: func() time.Duration { return time.Since(began) }})
			f.answers(t, network, network.SignUntil(1, 8, network.State().Clock-60*protocol.Second), protocol.CodeTimeout)
		})
	}
}

func TestItTakesEnoughWordsToCloseAnExpiry(t *testing.T) {
	liar, slow := protocol.Periods{}.Add(0, 1000), protocol.Periods{}.Add(0, 10).Add(11, 20)
	current, silent := protocol.Periods{}.Add(0, 10).Add(11, 25).Add(26, 30), protocol.Periods{}
	if got := vouched([]protocol.Periods{liar, slow, silent, current}, 2); !slices.Equal(got, current) {
		t.Errorf("closed: %v", got)
	}
	if got := vouched([]protocol.Periods{liar, silent}, 2); got != nil {
		t.Errorf("a liar alone closed %v", got)
	}
}

func TestOneUpstreamClosesNoExpiryThatAnotherLeavesOpen(t *testing.T) {
	genesis, upTo := doortest.Start(t, nil).Genesis, func(end protocol.Stamp) protocol.Periods { return protocol.Periods{}.Add(0, end) }
	type words = []*protocol.Expiries
	says := func(end protocol.Stamp, relayed bool) *protocol.Expiries {
		word := &protocol.Expiries{Closed: upTo(end)}
		if relayed {
			word.Drafts = slices.Repeat([]protocol.Periods{upTo(end)}, protocol.ExpiryDrafts)
		}
		return word
	}
	liar, honest := says(1000, false), says(10, false)
	for name, c := range map[string]struct {
		named bool
		words words
		want  protocol.Stamp
	}{
		"one operator":                  {false, words{liar, nil, nil, nil, nil}, 0},
		"two operators":                 {false, words{liar, nil, nil, honest, nil}, 10},
		"five named":                    {true, words{liar, honest, honest, honest, honest}, 10},
		"one has yet to answer":         {true, words{liar, {}}, 0},
		"a liar that calls it relayed":  {true, words{says(1000, true), honest}, 10},
		"one is down":                   {true, words{nil, honest}, 10},
		"a follower leaves it open":     {true, words{liar, says(10, true)}, 10},
		"only the ring has an operator": {true, words{says(10, true), nil}, 10},
	} {
		f := &follower{config: Config{Genesis: genesis}, words: make([]atomic.Pointer[protocol.Expiries], len(c.words))}
		for i, w := range c.words {
			f.words[i].Store(w)
		}
		if c.named {
			f.config.Upstreams = make([]string, len(c.words))
		}
		if got, _ := newJudge(f).vouchedClosed(); !slices.Equal(got, upTo(c.want)) {
			t.Errorf("%s: it closed %v", name, got)
		}
	}
}

// Each follower's upstreams are the operator, the liar, or other followers by their numbers. All must close just what the operator does.
func TestALiarClosesNoExpiryThatAFollowerWithUpstreamsLeavesOpen(t *testing.T) {
	const operator, liar, relayingLiar = -1, -2, -3
	genesis, right, wrong := doortest.Start(t, nil).Genesis, protocol.Periods{}.Add(0, 10), protocol.Periods{}.Add(0, 1000)
	for name, upstreams := range map[string][][]int{
		"beside a follower":            {{operator}, {0, liar}},
		"posing as a follower":         {{operator}, {0, relayingLiar}},
		"two followers above":          {{operator}, {0, liar}, {1}, {2}},
		"at each step of a chain":      {{operator, liar}, {0, liar}, {1, liar}, {2, liar}},
		"a ring":                       {{operator, 1}, {0, operator}},
		"a ring with one operator":     {{operator, 2}, {0}, {1}},
		"a ring with a liar":           {{operator, 1}, {0, liar}},
		"a long chain with no liar":    {{operator}, {0}, {1}, {2}, {3}, {4}},
		"a ring whose members all ask": {{operator, 1, 2}, {0, 2}, {0, 1}},
	} {
		words := map[int]*protocol.Expiries{operator: {Closed: right}, liar: {Closed: wrong},
			relayingLiar: {Closed: wrong, Drafts: slices.Repeat([]protocol.Periods{wrong}, protocol.ExpiryDrafts)}}
		for number := range upstreams {
			words[number] = &protocol.Expiries{Drafts: make([]protocol.Periods, protocol.ExpiryDrafts)}
		}
		for range len(upstreams) + protocol.ExpiryDrafts + 1 {
			heard := maps.Clone(words)
			for number, named := range upstreams {
				f := &follower{config: Config{Genesis: genesis, Upstreams: make([]string, len(named))}, words: make([]atomic.Pointer[protocol.Expiries], len(named))}
				for i, upstream := range named {
					f.words[i].Store(heard[upstream])
				}
				closed, drafts := newJudge(f).vouchedClosed()
				if words[number] = (&protocol.Expiries{Closed: closed, Drafts: drafts}); closed.Has(10) {
					t.Fatalf("%s: follower %d believes the liar", name, number)
				}
			}
		}
		for number := range upstreams {
			if got := words[number].Closed; !slices.Equal(got, right) {
				t.Errorf("%s: follower %d has closed %v", name, number, got)
			}
		}
	}
}

func TestAnUpstreamSetsNoClockAndClosesNothingPastWhatIsSigned(t *testing.T) {
	network := doortest.Start(t, nil)
	network.Settle()
	network.KeepSealing()
	liar := doortest.Start(t, func(_ *door.Config, c *desk.Config) { c.Clocks.Sources = func() []recency.Source { return nil } })
	ahead := 40 * protocol.Second
	liar.SetState(desk.State{Clock: ahead, Final: network.State().Clock + ahead, Lingering: &desk.Lingering{}, Closed: protocol.Periods{}.Add(0, protocol.MaxStamp)})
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
	if latest := network.State().Clock + ahead/4; max(word.Closed.End(), head.Time, head.Clock) > latest || len(word.Drafts) == 0 {
		t.Errorf("at %v it says %+v and %+v", network.State().Clock, word, head)
	}
	if code := f.settled(t, http.MethodPost, "/v1/transactions", posted(network.Sign(1, 8))); code == protocol.CodeExpired {
		t.Error("a fresh transaction is called expired")
	}
}

func TestAWordLapsesWhenItsUpstreamGivesNoOther(t *testing.T) {
	for _, next := range []string{"", `{"size": 1000000}`} {
		var said atomic.Pointer[string]
		said.Store(new(`{"closed": [{"from": "0", "to": "10"}]}`))
		network := doortest.Start(t, func(_ *door.Config, inner *desk.Config) {
			inner.Exports = map[string]desk.Export{"GET 127.0.0.1" + protocol.ExpiriesPath: doortest.Export(func(w http.ResponseWriter, _ *http.Request) {
				_, _ = w.Write([]byte(*said.Load()))
			})}
		})
		network.KeepSealing()
		f := start(t, Config{Genesis: network.Genesis})
		for _, periods := range []int{1, 0} {
			doortest.Eventually(t, "it closes what is said now", func() bool {
				var word protocol.Expiries
				f.ask(t, http.MethodGet, protocol.ExpiriesPath, "", &word)
				return len(word.Closed) == periods
			})
			said.Store(&next)
		}
	}
}
