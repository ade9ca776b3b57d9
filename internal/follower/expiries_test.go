package follower

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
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

func TestOneOperatorClosesNoExpiry(t *testing.T) {
	word := protocol.Periods{}.Add(0, 1000)
	j := newJudge(&follower{config: Config{Genesis: doortest.Start(t, nil).Genesis}, closed: make([]atomic.Pointer[protocol.Periods], 5)})
	if j.closed[0].Store(&word); j.vouchedClosed() != nil {
		t.Error("one operator was believed")
	}
	if j.closed[3].Store(&word); !slices.Equal(j.vouchedClosed(), word) {
		t.Errorf("two closed %v", j.vouchedClosed())
	}
}
