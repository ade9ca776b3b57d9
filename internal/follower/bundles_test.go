package follower

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/door/doortest"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// numbered returns a bundle whose calls have nonces from first on, and each its nonce as its payload.
func numbered(t testing.TB, network *doortest.Sequencer, first uint64, count int) protocol.Unit {
	calls := make([]protocol.UnsignedCall, count)
	for i := range calls {
		nonce := first + uint64(i)
		calls[i] = protocol.UnsignedCall{Key: protocol.KeyFromSeed([32]byte{byte(nonce % 3)}), Nonce: nonce, Payload: fmt.Append(nil, nonce)}
	}
	bundle, err := protocol.SignBundle(network.Genesis.Network(), network.State().Clock+20*protocol.Second, protocol.ID{}, calls)
	if err != nil {
		t.Fatal(err)
	}
	return protocol.Unit(bundle)
}

// readNumbered checks that each position of [from, to) has its number as its nonce, and returns the entries.
func readNumbered(t *testing.T, c *client.Client, from, to uint64) (entries []protocol.Entry) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err := c.Follow(ctx, from, func(page *protocol.Proven) error {
		for entry, call := range page.All() {
			if want := from + uint64(len(entries)); entry.Position != want || call.Nonce != want {
				return fmt.Errorf("position %d has nonce %d, in place of %d", entry.Position, call.Nonce, want)
			}
			entries = append(entries, entry)
		}
		if page.End() == to {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) {
		t.Fatalf("read %d positions: %v", len(entries), err)
	}
	return entries
}

func TestAChainOfFollowersServesBundles(t *testing.T) {
	network := doortest.Start(t, nil)
	tx := network.Sign(5, 8)
	network.SealUnits(numbered(t, network, 0, 5), protocol.Unit(tx), numbered(t, network, 6, protocol.MaxBundleCalls))
	network.SealUnits(numbered(t, network, 1030, 1))
	network.KeepSealing()
	first := start(t, Config{Genesis: network.Genesis, From: 2}) // inside a bundle
	second := start(t, Config{Genesis: network.Genesis, From: 2, Upstreams: []string{first.url}})
	second.awaitReady(t)
	entries := readNumbered(t, second.client, 3, 1031)

	for _, position := range []uint64{3, 5, 6, 700, 1030} {
		found, err := second.client.Find(t.Context(), entries[position-3].ID)
		if err != nil || found.Receipt.Entry != entries[position-3] || found.Body().Nonce != position {
			t.Errorf("position %d: found %+v, %v", position, found, err)
		}
	}
	if _, _, err := second.client.Transaction(t.Context(), entries[0].ID); protocol.CodeOf(err) != protocol.CodeUnsupportedVersion {
		t.Errorf("asking for a call's own bytes gave %v", err)
	}
	var page protocol.Proven
	second.ask(t, "GET", "/v1/feed?from=4&limit=3", "", &page)
	if err := page.Verify(network.Genesis); err != nil || !slices.Equal(page.Entries, entries[1:4]) || !slices.Equal(page.Txs[1], tx) {
		t.Errorf("the JSON feed gave %+v, %v", page, err)
	}
	var found protocol.Found
	second.ask(t, "GET", "/v1/positions/700", "", &found)
	if err := found.VerifyBody(network.Genesis.Network()); err != nil || string(found.Body().Payload) != "700" {
		t.Errorf("position 700 gave %+v, %v", found, err)
	}
}

func TestABadlySignedBundleIsBlamedOnItsSupplierAndNotOnItsID(t *testing.T) {
	network, liar := doortest.Start(t, nil), doortest.Start(t, nil) // with the same keys
	network.SealUnits(numbered(t, network, 0, 3))
	network.KeepSealing()
	page, err := network.Archive.Feed(0)
	if err != nil {
		t.Fatal(err)
	}
	forged, bundle := *page, slices.Clone(page.Calls[0].Bundle)
	bundle[len(bundle)-20] ^= 1
	forged.Calls = []protocol.BundledCall{{Bundle: bundle}, {Bundle: bundle, Index: 1}, {Bundle: bundle, Index: 2}}
	if err := liar.Archive.ImportVerified(&forged); err != nil {
		t.Fatal(err)
	}

	fsys := disk.NewMemory(1)
	var refusals atomic.Int32
	logger := slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if err, _ := a.Value.Any().(error); protocol.CodeOf(err) == protocol.CodeBadSignature {
			refusals.Add(1)
		}
		return a
	}}))
	alone := start(t, Config{Genesis: network.Genesis, Upstreams: []string{liar.URL()}, FS: fsys, Logger: logger})
	doortest.Eventually(t, "a follower of the liar alone has asked twice", func() bool { return refusals.Load() > 1 })
	if code := alone.call(t, http.MethodGet, "/v1/positions/0", ""); code == 0 {
		t.Fatal("it took the badly signed copy")
	}
	alone.mustStop(t)
	upstreams := []string{network.URL()}
	for _, operator := range liar.Genesis.Operators {
		upstreams = append(upstreams, operator.ClientURL)
	}
	readNumbered(t, start(t, Config{Genesis: network.Genesis, Upstreams: upstreams, FS: fsys}).client, 0, 3)

	// The calls are proven without the signatures.
	executor, err := client.New(client.Config{Genesis: network.Genesis, Relays: []string{liar.URL()}, SkipSignatures: true})
	if err != nil {
		t.Fatal(err)
	}
	defer executor.Close()
	readNumbered(t, executor, 0, 3)
}

func TestABundleThatStaysBadlySignedIsLostAndTheFollowerGoesOn(t *testing.T) {
	network := doortest.Start(t, nil)
	bad := slices.Clone(numbered(t, network, 0, 3))
	bad[len(bad)-20] ^= 1
	network.SealUnits(bad)
	network.KeepSealing()
	f := start(t, Config{Genesis: network.Genesis, Upstreams: []string{network.URL()}, stallPatience: time.Second})
	doortest.Eventually(t, "its status counts the bundle's calls as lost", func() bool {
		var status struct{ Node struct{ Lost uint64 } }
		f.ask(t, http.MethodGet, "/v1/status", "", &status)
		return status.Node.Lost == 3
	})
	network.SealUnits(numbered(t, network, 3, 2))
	readNumbered(t, f.client, 3, 5)
	f.mustStop(t)
}

func TestAFollowerForwardsBundlesAndGivesReceiptsFromBeforeItsArchive(t *testing.T) {
	network := doortest.Start(t, nil)
	ordered := numbered(t, network, 0, 3)
	network.SealUnits(ordered, numbered(t, network, 3, 2))
	network.KeepSealing()
	f := start(t, Config{Genesis: network.Genesis, From: 4})
	f.awaitReady(t)
	body := fmt.Sprintf(`{"bundle":"%x"}`, []byte(numbered(t, network, 5, 2)))
	doortest.Eventually(t, "it forwards the bundle", func() bool { return f.call(t, "POST", "/v1/bundles", body) == 0 })
	readNumbered(t, f.client, 4, 7)

	// Its own archive begins after this one, so the receipts must come from upstream.
	ended := make(chan []client.Outcome, 1)
	if err := f.client.Send(client.Batch{Bundle: ordered.Bundle(), Done: func(outcomes []client.Outcome) { ended <- outcomes }}); err != nil {
		t.Fatal(err)
	}
	for i, outcome := range <-ended {
		if outcome.Err != nil || outcome.Entry.Position != uint64(i) {
			t.Errorf("call %d ended as %+v", i, outcome)
		}
	}
}
