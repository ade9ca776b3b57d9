package follower

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/door/answer"
	"tidewater/internal/door/doortest"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// everyThird is the account of every third call that numbered makes.
var everyThird = protocol.ByAccount(protocol.KeyFromSeed([32]byte{}).Public())

// selectNumbered checks that a reader gets every third position of [from, to).
func selectNumbered(t *testing.T, g *protocol.Genesis, from, to uint64, relays ...string) {
	t.Helper()
	var got, want []uint64
	for position := (from + 2) / 3 * 3; position < to; position += 3 {
		want = append(want, position)
	}
	err := selectAt(t.Context(), t, g, from, relays, func(selection *protocol.Selection) error {
		for entry, call := range selection.All() {
			if got = append(got, entry.Position); call.Nonce != entry.Position {
				t.Errorf("position %d has nonce %d", entry.Position, call.Nonce)
			}
		}
		if selection.Next < to {
			return nil
		}
		return errEnough
	})
	if !errors.Is(err, errEnough) || !slices.Equal(got, want) {
		t.Fatalf("got %v, %v", got, err)
	}
}

func selectAt(ctx context.Context, t *testing.T, g *protocol.Genesis, from uint64, relays []string, handle func(*protocol.Selection) error) error {
	c, err := client.New(client.Config{Genesis: g, Relays: relays})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return c.Select(ctx, everyThird, from, handle)
}

// before stands before a node, and lets own answer the calls at one path. It counts those.
func before(t *testing.T, node, path string, own func(w http.ResponseWriter, r *http.Request, pass http.Handler)) (_ string, calls *atomic.Int64) {
	target, _ := url.Parse(node)
	transport, calls := new(http.Transport), new(atomic.Int64)
	pass := &httputil.ReverseProxy{Transport: transport, Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }, ErrorHandler: func(http.ResponseWriter, *http.Request, error) {}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != path {
			pass.ServeHTTP(w, r)
			return
		}
		calls.Add(1)
		own(w, r, pass)
	}))
	t.Cleanup(func() { server.Close(); transport.CloseIdleConnections() })
	return server.URL, calls
}

// asReleased answers as release 0.6.0 does to a call that it lacks: it refuses the query.
func asReleased(w http.ResponseWriter, r *http.Request, _ http.Handler) {
	answer.Error(w, answer.CheckQuery(r))
}

// proved returns a way to a follower that gives selections but not the whole feed.
func proved(t *testing.T, f *running) string {
	way, _ := before(t, f.url, protocol.StreamPath, asReleased)
	return way
}

func TestSelectionsSurviveARestartANewCommitteeAndAChainOfFollowers(t *testing.T) {
	network := doortest.Start(t, nil)
	first, memory := network.Genesis.Keeping(nil), disk.NewMemory(1)
	network.SealUnits(numbered(t, network, 0, 10))
	f := start(t, Config{Genesis: first, FS: memory})
	selectNumbered(t, first.Keeping(nil), 0, 10, proved(t, f))
	f.mustStop(t)

	network.Rotate()
	network.SealUnits(numbered(t, network, 10, 10))
	network.KeepSealing()
	f = start(t, Config{Genesis: first, FS: memory})
	selectNumbered(t, first.Keeping(nil), 1, 20, proved(t, start(t, Config{Genesis: first, Upstreams: []string{f.url}})))
}

func TestSelectionsComeFromABucket(t *testing.T) {
	network := doortest.Start(t, nil)
	for first := uint64(0); first < 30; first += 5 {
		network.SealUnits(numbered(t, network, first, 5))
	}
	place := uploaded(t, network)
	network.KeepSealing()
	selectNumbered(t, network.Genesis, 2, 30, proved(t, start(t, Config{Genesis: network.Genesis, From: 20, Bucket: place})))
	err := selectAt(t.Context(), t, network.Genesis, 2, []string{start(t, Config{Genesis: network.Genesis, From: 20}).url}, nil)
	if protocol.CodeOf(err) != protocol.CodePruned {
		t.Errorf("with no bucket it gives %v", err)
	}
}

func TestTheWholeFeedServesWhereNodesCannotSign(t *testing.T) {
	network := doortest.Start(t, nil)
	network.SealUnits(numbered(t, network, 0, 10))
	network.KeepSealing()
	oldFollower, _ := before(t, start(t, Config{Genesis: network.Genesis}).url, protocol.SelectionPath, asReleased)
	selectNumbered(t, network.Genesis, 1, 10, oldFollower)
	for name, refuse := range map[string]func(http.ResponseWriter, *http.Request, http.Handler){
		"old": asReleased,
		"pruned": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			answer.Error(w, protocol.CodePruned.Err())
		},
	} {
		upstream, asked := before(t, network.URL(), protocol.SectionsPath, refuse)
		if selectNumbered(t, network.Genesis, 1, 10, start(t, Config{Genesis: network.Genesis, Upstreams: []string{upstream}}).url); asked.Load() == 0 {
			t.Errorf("the %s node was never asked", name)
		}
	}
}

func TestALyingFollowerCanOnlyBeLeft(t *testing.T) {
	network := doortest.Start(t, nil)
	network.SealUnits(numbered(t, network, 0, 10))
	network.KeepSealing()
	honest := start(t, Config{Genesis: network.Genesis})
	readNumbered(t, honest.client, 0, 10)
	asking := func(query string) func(http.ResponseWriter, *http.Request, http.Handler) {
		return func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
			r.URL.RawQuery = query
			pass.ServeHTTP(w, r)
		}
	}
	for name, lie := range map[string]func(http.ResponseWriter, *http.Request, http.Handler){
		"skips a call":    asking(everyThird.String() + "&from=1"),
		"has none":        asking("topic=9&from=0"),
		"sends too much":  func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { _, _ = w.Write(make([]byte, 2<<20)) },
		"sends no answer": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { _, _ = io.WriteString(w, "{}") },
	} {
		liar, _ := before(t, honest.url, protocol.SelectionPath, lie)
		if err := selectAt(t.Context(), t, network.Genesis, 0, []string{liar}, nil); !strings.Contains(err.Error(), "no follower gives it") {
			t.Errorf("one that %s gave %v", name, err)
		}
		selectNumbered(t, network.Genesis, 0, 10, liar, honest.url)
	}
	idle, _ := before(t, honest.url, protocol.SelectionPath, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_, _ = w.Write(binary.BigEndian.AppendUint32(nil, 0))
	})
	selectNumbered(t, network.Genesis, 0, 10, idle, honest.url)
}

func TestAReaderOfAnIdleFeedStaysWithAFollowerThatAnswers(t *testing.T) {
	network := doortest.Start(t, nil)
	network.KeepSealing()
	honest := start(t, Config{Genesis: network.Genesis})
	honest.awaitReady(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var empties atomic.Int64
	idle, _ := before(t, honest.url, protocol.SelectionPath, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		if _, _ = w.Write(binary.BigEndian.AppendUint32(nil, 0)); empties.Add(1) == 3 {
			cancel()
		}
	})
	other, asked := before(t, honest.url, protocol.SelectionPath, func(http.ResponseWriter, *http.Request, http.Handler) { cancel() })
	if err := selectAt(ctx, t, network.Genesis, 0, []string{idle, other}, nil); !errors.Is(err, context.Canceled) || asked.Load() > 0 {
		t.Errorf("it asked the other %d times: %v", asked.Load(), err)
	}
}

// A selection proves nothing about what follows it, so a follower can give true ones slowly.
func TestTrapAFollowerThatTricklesOldSelectionsIsLeft(t *testing.T) {
	t.Parallel()
	network := doortest.Start(t, nil)
	network.SealUnits(numbered(t, network, 0, 300))
	network.KeepSealing()
	honest := start(t, Config{Genesis: network.Genesis})
	var builder protocol.SectionBuilder
	page, err := network.Archive.Feed(0)
	if err != nil {
		t.Fatal(err)
	}
	builder.Add(page, 300)
	section := builder.Finish()
	index, votes := builder.Index(), []protocol.SectionVote{network.SignSection(0, &section), network.SignSection(1, &section)}
	liar, asked := before(t, honest.url, protocol.SelectionPath, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		from, _ := answer.Number(r, "from", 0)
		oneCall, _ := index.AppendExcerpt(binary.BigEndian.AppendUint32(nil, 1), everyThird, from, votes, 0)
		time.Sleep(time.Second)
		_, _ = w.Write(oneCall)
	})
	if selectNumbered(t, network.Genesis, 0, 300, liar, honest.url); asked.Load() > 20 {
		t.Errorf("the reader asked it %d times", asked.Load())
	}
}
