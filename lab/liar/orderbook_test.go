package liar_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/store/history"
	"tidewater/lab/fleet"
	"tidewater/lab/liar"
	"tidewater/lab/operator"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// Operator 0 leads. The liars send no trades of their own here: the test is their taker.
const cartel = `{"name": "book", "seed": 1, "operators": 21, "accounts": 1, "payload_bytes": [[32, 1]], "sites": {"here": 21},
 "makers": {"count": 1, "share": 1, "replace_after_ms": [20, 800], "accounts_each": 1, "sites": {"here": 1}},
 "phases": [{"seconds": 1000, "tx_per_s": 1}],
 "faults": [{"at_s": 0, "for_s": 1000, "operators": [0, 5, 8, 14, 17], "kind": "lie_frontrun", "react_ms": [1, 1], "victim_makers": [0]}]}`

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// Operators rightly shed load while the machine starves them, and a race with a refused
// trade shows nothing either way. Only that, by their own count, calls for a new network.
// The first race that takes place decides.
func TestACancelBeatsALaterTakerThatFiveOperatorsLieFor(t *testing.T) {
	ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
	defer stop()
	for !raceTheCartel(ctx, t) {
		t.Log("an operator shed a trade, so there was no race")
	}
}

// raceTheCartel reports whether the race took place, and if so judges it.
func raceTheCartel(ctx context.Context, t *testing.T) bool {
	ctx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	dir, w := t.TempDir(), must(workload.Parse([]byte(cartel)))(t)
	// At the default tick, 21 idle operators need five cores, and with fewer they refuse trades as busy.
	w.NetworkTick = max(200*time.Millisecond, time.Duration(1000/runtime.GOMAXPROCS(0))*time.Millisecond)
	s := must(scene.New(w, must(fleet.LocalAddresses(w.Operators))(t), false))(t)
	genesis, program := filepath.Join(dir, "genesis.json"), filepath.Join(dir, "orderbook")
	must(0, os.WriteFile(genesis, must(s.Genesis.MarshalJSON())(t), 0o644))(t)
	must(exec.CommandContext(ctx, "go", "build", "-o", program, "tidewater/examples/orderbook").Output())(t)

	s.Clock.SetStart(time.Now())
	for i, address := range s.Addresses {
		running.Go(func() {
			own := filepath.Join(dir, fmt.Sprint(i))
			if err := operator.Run(ctx, operator.Config{Scene: s, Self: i, Listen: address, AdminHost: address.Host,
				DataDir: filepath.Join(own, "data"), Folder: own, Logger: slog.New(slog.DiscardHandler)}); err != nil {
				t.Error(err)
				stop()
			}
		})
	}
	c := must(client.New(client.Config{Genesis: s.Genesis}))(t)
	defer c.Close()
	await(ctx, t, "every operator is ready", func() bool {
		return !slices.ContainsFunc(c.Status(), func(node client.NodeStatus) bool { return !node.Healthy })
	})
	sign := func(key *protocol.PrivateKey, nonce uint64, payload string) protocol.Tx {
		return must(protocol.SignTx(s.Genesis.Network(), key, nonce, protocol.StampOf(time.Now().Add(20*time.Second)), []byte(payload)))(t)
	}
	ordered := func(tx protocol.Tx) bool {
		_, err := c.Submit(ctx, tx)
		if err != nil && !shed(ctx, s) {
			t.Fatal(err)
		}
		return err == nil
	}
	maker := s.Key(s.MakerAccount(0, 0))
	if !ordered(sign(maker, 1, "sell 10 at 101")) {
		return false
	}
	// On one connection, so that the cancel is first at every operator however busy the machine is.
	// With no pause, so that its lead is less than the honest stamps differ by, and the liars would move a median.
	cancel, take := sign(maker, 2, "cancel 1"), sign(liar.ThiefKey(s), 1, "buy 10 at 101")
	must(0, c.Send(client.Batch{Txs: []protocol.Tx{cancel}}))(t)
	if !ordered(take) {
		return false
	}

	raced := false
	await(ctx, t, "five signed lanes put the taker first", func() bool {
		lanes := lanesFor(ctx, s, take, cancel)
		t.Log("operators whose signed reports put the taker first:", lanes)
		raced = slices.Equal(lanes, w.Faults[0].Operators)
		return raced || shed(ctx, s)
	})
	if !raced {
		return false
	}
	book := exec.CommandContext(ctx, program, "-genesis", genesis, "-dir", filepath.Join(dir, "book"))
	events := bufio.NewScanner(must(book.StdoutPipe())(t))
	must(0, book.Start())(t)
	running.Go(func() { <-ctx.Done(); _ = book.Wait() })
	for _, want := range []string{"0 resting", "1 cancelled", "2 resting"} {
		events.Scan()
		if t.Log("orderbook:", events.Text()); !strings.HasPrefix(events.Text(), want) {
			t.Fatalf("want %q", want)
		}
	}
	return true
}

var shedding = regexp.MustCompile(`(?m)^tidewater_gateway_refusals_total\{code="(busy|behind)"\} [1-9]`)

// shed reports whether any operator has refused a transaction for being overloaded or behind.
func shed(ctx context.Context, s *scene.Scene) bool {
	return slices.ContainsFunc(s.Addresses, func(address scene.Address) bool {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address.Admin()+"/metrics", nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		metrics, _ := io.ReadAll(response.Body)
		return shedding.Match(metrics)
	})
}

// lanesFor lists the final lanes that have b, and a later or not at all.
func lanesFor(ctx context.Context, s *scene.Scene, b, a protocol.Tx) (lanes []int) {
	_, first := b.Names(s.Genesis.Network())
	_, second := a.Names(s.Genesis.Network())
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, s.Genesis.Operators[1].ClientURL+"/v1/reports", nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	decided := map[int]bool{}
	// A failed read gives too few lanes, and is tried again.
	_ = history.Read(response.Body, s.Genesis, func(block history.Block) error {
		for _, segment := range slices.Concat(block.Segments...) {
			for _, entry := range segment.Entries.All() {
				if ref := entry.Run.Txs[0].Ref; !decided[segment.Lane] && (ref == first || ref == second) {
					if decided[segment.Lane] = true; ref == first {
						lanes = append(lanes, segment.Lane)
					}
				}
			}
		}
		return nil
	})
	slices.Sort(lanes)
	return lanes
}

func await(ctx context.Context, t *testing.T, what string, done func() bool) {
	t.Helper()
	for !done() {
		if time.Sleep(200 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("never: %s", what)
		}
	}
}
