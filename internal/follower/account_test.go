package follower

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func TestAnAccountIsFollowedPastUselessNodesAndAFollowerThatStops(t *testing.T) {
	network := doortest.Start(t, nil)
	network.SealUnits(numbered(t, network, 0, 7))
	network.KeepSealing()
	first, second := start(t, Config{Genesis: network.Genesis}), start(t, Config{Genesis: network.Genesis, From: 2})
	readNumbered(t, first.client, 0, 7)
	readNumbered(t, second.client, 2, 7)
	var forged protocol.AccountPage
	doortest.Eventually(t, "the follower gives a call", func() bool {
		first.ask(t, "GET", "/v1/calls?account="+protocol.KeyFromSeed([32]byte{}).Public().String(), "", &forged)
		return len(forged.Calls) > 0
	})
	forged.Calls[0].Receipt.Certificate.Result.Height++
	giving := func(page protocol.AccountPage) string {
		url, _ := before(t, first.url, protocol.CallsPath, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { _ = json.NewEncoder(w).Encode(page) })
		return url
	}
	liar, omitter := giving(forged), giving(protocol.AccountPage{Next: 7})

	var positions []uint64
	follow := func(relays ...string) error {
		c, err := client.New(client.Config{Genesis: network.Genesis, Relays: relays})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		return c.FollowAccount(ctx, protocol.KeyFromSeed([32]byte{}).Public(), 0, func(page *protocol.AccountPage) error {
			for _, call := range page.Calls {
				if positions = append(positions, call.Receipt.Entry.Position); len(positions) == 3 {
					first.mustStop(t)
					network.SealUnits(numbered(t, network, 7, 3))
				} else if len(positions) == 4 {
					return errEnough
				}
			}
			return nil
		})
	}
	for cause, relays := range map[string][]string{"Config.Relays": nil, "only followers": {network.URL()}, "pruned": {second.url}, "certificate": {liar}, "leaves out": {omitter}} {
		if err := follow(relays...); !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, not %q", err, cause)
		}
	}
	if err := follow(network.URL(), omitter, liar, first.url, second.url); !errors.Is(err, errEnough) || !slices.Equal(positions, []uint64{0, 3, 6, 9}) {
		t.Errorf("got %v, %v", positions, err)
	}
}

func TestAnAnswerThatIsCutOffIsAskedForAgain(t *testing.T) {
	network := doortest.Start(t, nil)
	network.SealUnits(numbered(t, network, 0, 1))
	network.KeepSealing()
	var cut atomic.Bool
	line, _ := before(t, start(t, Config{Genesis: network.Genesis}).url, protocol.CallsPath, func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		if cut.Swap(true) {
			pass.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Length", "100")
		_, _ = w.Write([]byte(`{"calls": [`))
	})
	c, err := client.New(client.Config{Genesis: network.Genesis, Relays: []string{line}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := c.FollowAccount(t.Context(), protocol.KeyFromSeed([32]byte{}).Public(), 0, func(*protocol.AccountPage) error { return errEnough }); !errors.Is(err, errEnough) || !cut.Load() {
		t.Error(err)
	}
}
