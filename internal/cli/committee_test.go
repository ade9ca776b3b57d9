package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/committeetest"
	"tidewater/internal/config"
	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

// nowhere is an address at which nothing can listen.
const nowhere = "127.0.0.1:0"

func TestAChangeIsCheckedForSeatsThatMoveAndHistoryThatLeaves(t *testing.T) {
	const ready, fetching, pruning = `"ready":true`, `"ready":false`, `"ready":true,"first":7`
	const down = "no answer"
	replace := func(next []protocol.Operator, _ *protocol.Genesis) { next[4].Name = "newcomer" }
	for name, test := range map[string]struct {
		stayers, last string
		edit          func(next []protocol.Operator, g *protocol.Genesis)
		want          string
	}{
		"one moves": {ready, ready, func(next []protocol.Operator, _ *protocol.Genesis) { next[0].PeerAddress = nowhere }, ""},
		"two move": {ready, ready, func(next []protocol.Operator, _ *protocol.Genesis) {
			next[0].PeerAddress, next[1].ClientURL = nowhere, "http://"+nowhere
		}, "2 seats would be empty"},
		"all listen at their new addresses": {ready, ready, func(next []protocol.Operator, g *protocol.Genesis) {
			for seat, o := range g.Operators {
				next[seat].PeerAddress, next[seat].ClientURL = strings.TrimPrefix(o.ClientURL, "http://"), o.ClientURL+"/"
			}
		}, ""},
		"two move behind proxies that pass no WebSocket": {ready, ready, func(next []protocol.Operator, g *protocol.Genesis) {
			next[0].ClientURL, next[1].ClientURL = g.Operators[0].ClientURL+"/plain", g.Operators[1].ClientURL+"/plain"
		}, "opens no WebSocket"},
		"one leaves":                       {ready, ready, replace, ""},
		"one leaves, and all prune":        {pruning, pruning, replace, ""},
		"the others still fetch":           {fetching, ready, replace, "operator-4 may hold history"},
		"the one that keeps it all leaves": {pruning, ready, replace, "operator-4 may hold history"},
		"one that is down leaves":          {ready, down, replace, ""},
		"one that is down may keep it all": {pruning, down, replace, "operator-4 may hold history that those who stay lack; start it"},
	} {
		t.Run(name, func(t *testing.T) {
			enterNetwork(t)
			network := doortest.Start(t, nil)
			streams := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
				r.Out.URL.Scheme, r.Out.URL.Host, _ = strings.Cut(network.URL(), "://")
			}}
			draft := new(*network.Genesis)
			draft.Operators = slices.Clone(draft.Operators)
			for seat, state := range []string{test.stayers, test.stayers, test.stayers, test.stayers, test.last} {
				server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == protocol.StreamPath {
						streams.ServeHTTP(w, r)
						return
					}
					fmt.Fprintf(w, `{"network":"%s","serving":true,%s,"node":{"operator":%d}}`, draft.Network(), state, seat)
				}))
				defer server.Close()
				draft.Operators[seat].ClientURL = server.URL
			}
			g := writeGenesis(t, *draft)
			next := g.Successor()
			test.edit(next.Operators, g)
			if err := forecastChange(t.Context(), g, &next, time.Minute).check(false, nil); (err == nil) != (test.want == "") || !strings.Contains(fmt.Sprint(err), test.want) {
				t.Errorf("got %v, want %q", err, test.want)
			}
		})
	}
}

// submitChange runs the command against operators that give each change to take, with a function that makes it take effect.
func submitChange(t *testing.T, timeout string, take func(w http.ResponseWriter, enact func())) (status int, output string) {
	t.Chdir(t.TempDir())
	enact := new(atomic.Pointer[func()])
	s := doortest.Start(t, func(_ *door.Config, inner *desk.Config) {
		inner.Change = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { take(w, *enact.Load()) })
	})
	next, words := s.Genesis.Successor(), []string{"committee", "submit", "--force", "--timeout", timeout, "proposal.json"}
	enact.Store(new(sync.OnceFunc(func() { committeetest.HandOver(t, s.Genesis, s.Keys(), next, protocol.Result{Height: 1}) })))
	err := errors.Join(config.WriteJSON("genesis.json", s.Genesis), config.WriteJSON("proposal.json", next))
	for seat, key := range s.Keys() {
		vote, unsigned := next.Approve(s.Genesis, key)
		words = append(words, fmt.Sprint(seat, ".json"))
		err = errors.Join(err, unsigned, config.WriteJSON(words[len(words)-1], config.Approval{Committee: next.Hash(), Vote: vote}))
	}
	if err != nil {
		t.Fatal(err)
	}
	return runCommand(t, words...)
}

func TestAChangeThatTakesEffectSucceedsThoughNoOperatorSaidThatItTookIt(t *testing.T) {
	status, output := submitChange(t, "5m", func(_ http.ResponseWriter, enact func()) {
		enact()
		panic(http.ErrAbortHandler)
	})
	if status != 0 {
		t.Errorf("it failed with: %s", output)
	}
}

func TestTheTimeoutOfAChangeBeginsOnceItIsHandedInAndClaimsNothing(t *testing.T) {
	var taken atomic.Bool
	status, output := submitChange(t, "1ns", func(w http.ResponseWriter, _ func()) {
		taken.Store(true)
		fmt.Fprint(w, "{}")
	})
	if status == 0 || !taken.Load() || !strings.Contains(output, "may have taken effect") {
		t.Errorf("handed in: %t; it ended with %d: %s", taken.Load(), status, output)
	}
}

// interrupter is a user who gives up at the first words.
type interrupter struct {
	said   strings.Builder
	cancel context.CancelFunc
}

func (i *interrupter) Write(p []byte) (int, error) {
	i.cancel()
	return i.said.Write(p)
}

func TestANewcomerWaitsOnWhileNoNodeAnswers(t *testing.T) {
	g := enterNetwork(t).Genesis
	if err := config.WriteJSON("proposal.json", g.Successor()); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	errs := &interrupter{cancel: cancel}
	Run(ctx, []string{"committee", "fetch", "--await", "proposal.json", "--via", "http://" + nowhere}, nil, io.Discard, errs)
	if !strings.HasPrefix(errs.said.String(), "Still waiting") {
		t.Errorf("it said: %s", &errs.said)
	}
}
