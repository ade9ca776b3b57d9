package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/audit"
	"tidewater/internal/committeetest"
	"tidewater/internal/config"
	"tidewater/internal/door/doortest"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// startOperators runs five operators in this process, and moves to their folder.
func startOperators(t *testing.T) *protocol.Genesis {
	dir := t.TempDir()
	network, err := localnet.Create("", dir, localnet.Options{Operators: 5})
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(dir)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(func() { stop(); running.Wait() })
	for i := range 5 {
		running.Go(func() {
			Run(ctx, []string{"start", "--config", filepath.Join(network.Dir(i), "tidewater.toml")}, nil, io.Discard, io.Discard)
		})
	}
	g, err := config.ReadGenesis("genesis.json")
	if err != nil {
		t.Fatal(err)
	}
	return g
}

// submitWhenUp returns the receipt of a new transaction.
func submitWhenUp(t *testing.T) protocol.Receipt {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		var out, errs strings.Builder
		var receipt protocol.Receipt
		if Run(t.Context(), []string{"submit", "hello"}, nil, &out, &errs) == 0 && json.Unmarshal([]byte(out.String()), &receipt) == nil {
			return receipt
		}
		if time.Now().After(deadline) {
			t.Fatalf("no receipt: %s", errs.String())
		}
	}
}

func TestAuditOfARunningNetwork(t *testing.T) {
	g := startOperators(t)
	a, b := submitWhenUp(t).Entry.ID.String(), submitWhenUp(t).Entry.ID.String()
	// A receipt may come from an operator that is ahead of this one.
	var reports []byte
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		response, err := http.Get(g.Operators[0].ClientURL + "/v1/reports")
		if err == nil {
			reports, _ = io.ReadAll(response.Body)
			response.Body.Close()
			err = os.WriteFile("reports.bin", reports, 0o600)
		}
		status, output := runCommand(t, "audit", "--reports", "reports.bin", "--explain", a, b)
		if status == 0 {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("%v: %s", err, output)
		}
	}
	truncated := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(reports[:len(reports)/2])
	}))
	defer truncated.Close()

	for _, c := range []struct {
		line   string
		status int
		says   string
	}{
		{"--help", 0, "tidewater audit --last 30s"},
		{"", 0, "positions recomputed, from position 0"},
		{"--last 1s --skip-signatures", 0, "OMITTED"},
		{"--from 2 --json", 0, `"operators"`},
		{"--explain " + b + " " + a, 0, "A came first: " + a},
		{"--reports reports.bin", 0, "Blocks 1 to"},
		{"--reports reports.bin --from 2", 0, "Blocks 1 to"},
		{"--reports reports.bin --from 999999999", 1, "end before block 999999999"},
		{"--reports " + truncated.URL, 1, "cut short"},
		{"--from 999999999", 1, "no block 999999999 yet"},
		{"--to 999999999", 1, "no block 999999999 yet"},
		{"--explain " + a + " " + a, 1, "two different"},
		{"--explain " + b, 0, "gave it position 1"},
		{"--explain " + protocol.ID{0x80}.String(), 0, "It has no position, and since block"},
		{"--explain", 2, "two transaction IDs"},
		{"--explain " + a + " " + b + " " + a, 2, "two transaction IDs"},
		{"--from 9 --to 3", 2, "ends before it starts"},
		{"--reports reports.bin --last 1s", 2, "audited whole"},
	} {
		if status, output := runCommand(t, strings.Fields("audit "+c.line)...); status != c.status || !strings.Contains(output, c.says) {
			t.Errorf("audit %s: want status %d and %q, got %d and:\n%s", c.line, c.status, c.says, status, output)
		}
	}
}

func TestASavedRangeIsAuditedFromItsFirstBlockOrSaysWhatItPassedOver(t *testing.T) {
	g := startOperators(t)
	submitWhenUp(t)
	operator, err := url.Parse(g.Operators[0].ClientURL)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(operator)
	follower := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/reports" {
			http.NotFound(w, r)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	defer follower.Close()
	var output string
	doortest.Eventually(t, "a file with a checkpoint is audited, with only the feed to be had", func() bool {
		export, status := httptest.NewRecorder(), 0
		proxy.ServeHTTP(export, httptest.NewRequest(http.MethodGet, "/v1/reports?from=2", nil))
		if os.WriteFile("reports.bin", export.Body.Bytes(), 0o600) != nil {
			return false
		}
		status, output = runCommand(t, "audit", "--reports", "reports.bin", "--via", follower.URL)
		if status == 0 {
			t.Fatalf("it passes blocks that it did not check:\n%s", output)
		}
		return strings.Contains(output, "match their")
	})
	if !strings.Contains(output, "NOT CHECKED: the saved blocks 2 to") {
		t.Errorf("it says:\n%s", output)
	}
	if status, output := runCommand(t, "audit", "--reports", "reports.bin", "--via", follower.URL, "--from", "2"); status != 1 {
		t.Errorf("with --from it says:\n%s", output)
	}
	if status, output := runCommand(t, "audit", "--reports", "reports.bin"); status != 0 || !strings.Contains(output, "Blocks 1 to") {
		t.Errorf("with the operators it says:\n%s", output)
	}

	pipe, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	go func() {
		saved, _ := os.ReadFile("reports.bin")
		_, _ = writer.Write(saved)
		writer.Close()
	}()
	if status, output := runCommand(t, "audit", "--reports", fmt.Sprint("/dev/fd/", pipe.Fd())); status != 1 || !strings.Contains(output, "save them to a file") {
		t.Errorf("of a pipe it says:\n%s", output)
	}
}

// Whichever source is asked first sends half of its reports, and has nothing when it is asked again.
func TestAnAuditGoesOnAtAnotherSource(t *testing.T) {
	g := startOperators(t)
	submitWhenUp(t)
	to := fmt.Sprint(submitWhenUp(t).Certificate.Result.Height)
	for _, source := range g.Operators[:2] { // the receipt may have come from an operator that is ahead of these
		doortest.Eventually(t, "each source has the last block", func() bool {
			status, _ := runCommand(t, "audit", "--to", to, "--via", source.ClientURL)
			return status == 0
		})
	}
	t.Run("it breaks off", func(t *testing.T) {
		auditPastABadSource(t, g, to, "going on from block", func(http.ResponseWriter, []byte) {})
	})
	t.Run("it trickles", func(t *testing.T) {
		usual := firstStint
		firstStint = 2 * time.Second
		defer func() { firstStint = usual }()
		auditPastABadSource(t, g, to, errStintOver.Error(), func(w http.ResponseWriter, rest []byte) {
			for i := 0; i < len(rest) && http.NewResponseController(w).Flush() == nil; i++ {
				time.Sleep(100 * time.Millisecond)
				_, _ = w.Write(rest[i : i+1])
			}
		})
	})
}

func auditPastABadSource(t *testing.T, g *protocol.Genesis, to, cause string, rest func(http.ResponseWriter, []byte)) {
	var broken atomic.Int32 // one more than its number
	line := []string{"audit", "--to", to}
	for i := range int32(2) {
		operator, err := url.Parse(g.Operators[i].ClientURL)
		if err != nil {
			t.Fatal(err)
		}
		proxy := httputil.NewSingleHostReverseProxy(operator)
		source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch reports := r.URL.Path == "/v1/reports"; {
			case reports && broken.CompareAndSwap(0, i+1):
				whole := httptest.NewRecorder()
				r.URL.RawQuery += "&to=" + to
				proxy.ServeHTTP(whole, r)
				_, _ = w.Write(whole.Body.Next(whole.Body.Len() / 2))
				rest(w, whole.Body.Bytes())
			case reports && broken.Load() == i+1:
				http.NotFound(w, r)
			default:
				proxy.ServeHTTP(w, r)
			}
		}))
		defer source.Close()
		line = append(line, "--via", source.URL)
	}
	status, output := runCommand(t, line...)
	for _, says := range []string{cause, "Blocks 1 to", "from position 0"} {
		if status != 0 || !strings.Contains(output, says) {
			t.Fatalf("want status 0 and %q, got %d and:\n%s", says, status, output)
		}
	}
}

func TestAnAuditLooksBackLittleFurtherThanItMust(t *testing.T) {
	const head = 1_000_000
	g := &protocol.Genesis{Params: protocol.DefaultParams()}
	for _, reach := range []protocol.Stamp{0, protocol.Second, 40 * protocol.Second} {
		for _, step := range []protocol.Stamp{20, 35, 100, 200} { // the milliseconds between blocks
			needed := uint64((reach + 2*protocol.Second) / (step * protocol.Millisecond))
			starts := audit.Starts(g, head, reach)
			first := slices.IndexFunc(starts, func(start uint64) bool { return start <= head-needed })
			if first < 0 || first > 4 || head-starts[first] > 2*needed {
				t.Errorf("%d blocks are needed, and the starts are %v", needed, starts)
			}
			if young := audit.Starts(g, 5, reach); !slices.Equal(young, []uint64{1}) {
				t.Errorf("the starts before block 5 are %v", young)
			}
		}
	}
}

func TestTimeIsCountedInBlocksOfTheShortestTick(t *testing.T) {
	network := enterNetwork(t)
	g := network.Genesis
	var keys []*protocol.PrivateKey
	for i := range g.N() {
		key, err := config.ReadKey(filepath.Join(network.Dir(i), "operator.key"))
		if err != nil {
			t.Fatal(err)
		}
		keys = append(keys, key)
	}
	slower := &protocol.Handover{Committee: g.Successor()}
	slower.Committee.Params.Tick = protocol.Second
	slower.Certificate = committeetest.Certify(g, keys, protocol.Commit{Block: protocol.SeamHash(slower.Block, &slower.Committee)})
	if err := g.Learn(slower); err != nil {
		t.Fatal(err)
	}
	if blocks := audit.MostBlocks(g, 1500*g.Params.Tick); blocks < 1500 {
		t.Errorf("1,500 ticks of the first epoch are taken for %d blocks", blocks)
	}
}

func TestAnAuditWaitsAWhileForAFollowersReports(t *testing.T) {
	for failure, want := range map[error]time.Duration{audit.ErrEnded: reportsLag, io.ErrUnexpectedEOF: 0} {
		synctest.Test(t, func(t *testing.T) {
			sources := rotation{run: &auditRun{began: time.Now()}, sources: []string{"follower"}}
			for sources.next(t.Context(), failure) {
				continue
			}
			if waited := time.Since(sources.run.began); waited != want {
				t.Errorf("after %v it went on asking for %v", failure, waited)
			}
		})
	}
}
