package follower

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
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
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(forged) }))
	defer liar.Close()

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
	for cause, relays := range map[string][]string{"Config.Relays": nil, "only followers": {network.URL()}, "pruned": {second.url}, "certificate": {liar.URL}} {
		if err := follow(relays...); !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, not %q", err, cause)
		}
	}
	if err := follow(network.URL(), liar.URL, first.url, second.url); !errors.Is(err, errEnough) || !slices.Equal(positions, []uint64{0, 3, 6, 9}) {
		t.Errorf("got %v, %v", positions, err)
	}
}
