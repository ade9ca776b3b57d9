package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/coder/websocket"

	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// mustSay runs a command that succeeds, and looks for text on either of its outputs.
func mustSay(t *testing.T, text, dir string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(within(t), binary, arguments...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), text) {
		t.Errorf("want %v to say %q, got %v:\n%s", arguments, text, err, output)
	}
}

func TestAMistypedDataDirIsRefusedAndAnEmptyDiskRejoins(t *testing.T) {
	root := t.TempDir()
	data := filepath.Join(root, "disk1", "tidewater")
	n := startNetworkWith(t, localnet.Options{Operators: 5}, func(n *localnet.Network) {
		appendLine(t, n.ConfigPath(0), fmt.Sprintf("data_dir = %q", data))
	})
	succeed(t, n.dir, "submit", "before")
	must(t, n.Stop(0))
	for _, slip := range []string{"disk1/tidewatr", "disk2/tidewater", "disk1", "disk1/tidewater/data", "disk1tidewater", "tidewater", "mnt/disk1/tidewater"} {
		failWith(t, "but "+data+" has", n.Dir(0), "start", "--check", "--data-dir", filepath.Join(root, slip))
	}
	if t.Failed() {
		return
	}
	failWith(t, "but "+data+" has", n.Dir(0), "start", "--data-dir", data+"r")
	if _, err := os.Stat(data + "r"); err == nil {
		t.Error("a refused start made its folder")
	}
	failWith(t, "but data has", n.Dir(1), "start", "--check", "--data-dir", filepath.Join(root, "far", "away"))
	failWith(t, "belongs to another operator", n.Dir(0), "start", "--check", "--data-dir", n.data(1))
	failWith(t, "not a directory", n.Dir(0), "start", "--check", "--data-dir", "operator.key")
	must(t, os.MkdirAll(filepath.Join(root, "disk3", "tidewater", "lost+found"), 0o700))
	mustSay(t, "counts as a lost disk", n.Dir(0), "start", "--check", "--data-dir", filepath.Join(root, "disk3", "tidewater"))

	// The runbook's way to a new disk keeps the old data, and the path.
	must(t, os.Rename(filepath.Dir(data), filepath.Join(root, "old")))
	n.restart(t, 0)
	mustSay(t, "before", n.dir, "feed", "--count", "1", "--text", "--via", n.Genesis.Operators[0].ClientURL)
}

func TestADowngradeIsRefused(t *testing.T) {
	n := startNetwork(t)
	must(t, n.Stop(0))
	write := func(text string) { must(t, os.WriteFile(filepath.Join(n.data(0), "owner"), []byte(text), 0o600)) }
	// The first release starts only if the file is exactly this, and otherwise quotes it.
	first := fmt.Sprintf("version 1\nnetwork %s\noperator 0\n", n.Genesis.Network())
	write(first)
	n.restart(t, 0)
	must(t, n.Stop(0))
	if text := readText(t, n.data(0), "owner"); !strings.Contains(text, "DOWNGRADE") {
		t.Fatalf("the first release would start on %q, or not say why it does not", text)
	}
	write(strings.Replace(first, "version 1", "version 1000", 1) + "something new\n")
	failWith(t, "used by a later release", n.Dir(0), "start", "--check")
	failWith(t, "used by a later release", n.Dir(0), "start")
}

func TestCommandsWarnOfWhatIsUnwise(t *testing.T) {
	dir := t.TempDir()
	assemble := []string{"genesis", "assemble"}
	for i := range 5 {
		name := fmt.Sprint("operator", i)
		succeed(t, dir, "keygen", name+".key")
		card := succeed(t, dir, "card", "--key", name+".key", "--network", "venue", "--name", name,
			"--peer-address", name+".invalid:7100", "--client-url", "http://"+name+".invalid")
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(card), 0o644))
		assemble = append(assemble, name)
	}
	mustSay(t, "http://operator3.invalid has no TLS", dir, assemble...)
	mustSay(t, "http://operator3.invalid has no TLS", dir, "genesis", "show")
	mustSay(t, "has no TLS", dir, "start", "--check", "--key", "operator0.key")
	mustSay(t, "throwaway account", dir, "submit", "--sign-only", "hello")
	failWith(t, "is not a transaction's ID", dir, "receipt", "receipt.json")

	must(t, os.WriteFile(filepath.Join(dir, "genesis.json"), []byte(strings.Replace(readText(t, dir, "genesis.json"), `"venue"`, `""`, 1)), 0o644))
	mustSay(t, "has no name", dir, "genesis", "show")
	mustSay(t, "has no name", dir, "start", "--check", "--key", "operator0.key")
}

func TestSlipsInFilesAreNamedInTheFilesTerms(t *testing.T) {
	dir := t.TempDir()
	_, err := localnet.Create(binary, dir, localnet.Options{Operators: 5})
	must(t, err)
	genesis := readText(t, dir, "genesis.json")
	write := func(name, text string) { must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644)) }
	write("genesis.json", strings.Replace(genesis, `"localnet"`, `"localnet "`, 1))
	mustSay(t, `the name "localnet " is not`, dir, "genesis", "show")
	write("genesis.json", strings.Replace(genesis, `"max_payload": 4096`, `"max_payload": "4096"`, 1))
	failWith(t, "max_payload must be a whole number, and the file has: string", dir, "genesis", "show")
	write("tidewater.toml", "retain =\u00a0\"all\"\n")
	failWith(t, "has U+00A0, which is not ASCII", dir, "start", "--check")
}

func TestDefaultNoncesRise(t *testing.T) {
	dir := t.TempDir()
	_, err := localnet.Create(binary, dir, localnet.Options{Operators: 5})
	must(t, err)
	var last uint64
	for range 10 {
		var tx protocol.Tx
		must(t, tx.UnmarshalText([]byte(strings.TrimSpace(succeed(t, dir, "submit", "--sign-only", "hello")))))
		if tx.Nonce() <= last {
			t.Fatalf("nonce %d came after %d", tx.Nonce(), last)
		}
		last = tx.Nonce()
	}
}

func TestStatusGivesEachOperatorsCause(t *testing.T) {
	dir := t.TempDir()
	n, err := localnet.Create(binary, dir, localnet.Options{Operators: 5})
	must(t, err)
	genesis := readText(t, dir, "genesis.json")
	for i, handler := range []http.HandlerFunc{
		func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"error": {"code": "behind", "message": "this door has no core"}}`, http.StatusServiceUnavailable)
		},
		func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no upstream", http.StatusBadGateway) },
		func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/moved", http.StatusFound) },
		func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html>") },
		func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusGatewayTimeout)
			fmt.Fprint(w, "<html><body><h1>504 Gateway Time-out</h1></body></html>")
		},
	} {
		server := httptest.NewServer(handler)
		defer server.Close()
		genesis = strings.Replace(genesis, n.Genesis.Operators[i].ClientURL, server.URL, 1)
	}
	must(t, os.WriteFile(localnet.GenesisPath(dir), []byte(genesis), 0o644))
	out, _ := run(t, dir, "status", "--timeout", hang.String())
	for _, cause := range []string{"behind: this door has no core", "502 Bad Gateway: no upstream", "redirects to /moved", "is not a Tidewater node's", "504 Gateway Timeout\n"} {
		if !strings.Contains(out, cause) {
			t.Errorf("status does not say %q:\n%s", cause, out)
		}
	}
}

func TestAnswersSayWhatCallersNeedToKnow(t *testing.T) {
	n := startNetwork(t)
	url := n.Genesis.Operators[0].ClientURL
	header := func(response *http.Response, err error) http.Header {
		must(t, err)
		must(t, response.Body.Close())
		return response.Header
	}
	for _, path := range []string{"/v1/receipts/" + protocol.ID{1}.String(), "/v1/positions/99", "/v1/feed?from=99", "/v1/status"} {
		if got := header(http.Get(url + path)).Get("Cache-Control"); got != "no-store" { //nolint:bodyclose // header does.
			t.Errorf("%s has Cache-Control %q", path, got)
		}
	}
	body := fmt.Sprintf(`{"transaction": %q}`, strings.TrimSpace(succeed(t, n.dir, "submit", "--sign-only", "hello")))
	for query, warned := range map[string]bool{"": true, "&forward=false": false} {
		got := header(http.Post(url+"/v1/transactions?wait=false"+query, "application/json", strings.NewReader(body))) //nolint:bodyclose // header does.
		if strings.HasPrefix(got.Get("Tidewater-Fairness"), "none") != warned {
			t.Errorf("with %q the answer has %v", query, got)
		}
	}
	var status struct{ Commit string }
	_, text := fetch(url + "/v1/status")
	must(t, json.Unmarshal([]byte(text), &status))
	if len(status.Commit) < 7 || !strings.Contains(succeed(t, n.dir, "version"), status.Commit[:7]) || !strings.Contains(succeed(t, n.dir, "status"), status.Commit[:7]) {
		t.Errorf("the status gives the commit %q", status.Commit)
	}
}

func TestACleanStopSendsACloseFrame(t *testing.T) {
	n := startNetworkWith(t, localnet.Options{Operators: 5, Doors: 1}, func(*localnet.Network) {})
	port, err := localnet.FreePorts(1)
	must(t, err)
	listen := fmt.Sprint("127.0.0.1:", port)
	follower := startBackground(t, n.dir, binary, "follow", "--listen", listen)
	closes := func(url string, stop func()) {
		eventually(t, url+" serves", func() bool { status, _ := fetch(url + "/health/serving"); return status == http.StatusOK })
		socket, _, err := websocket.Dial(within(t), url+protocol.StreamPath, nil) //nolint:bodyclose // The library closes it.
		must(t, err)
		defer func() { _ = socket.CloseNow() }()
		ended := make(chan error, 1)
		go func() {
			var err error
			for err == nil {
				_, _, err = socket.Read(t.Context())
			}
			ended <- err
		}()
		stop()
		if err := <-ended; websocket.CloseStatus(err) != websocket.StatusGoingAway {
			t.Errorf("the stream of %s ended with: %v", url, err)
		}
	}
	closes("http://"+listen, func() { follower.interrupt(t) })
	closes(doorSettings(t, n.Network, 0, 0).URL, func() { must(t, n.EndDoor(0, 0, syscall.SIGTERM)) })
	closes(n.Genesis.Operators[0].ClientURL, func() { must(t, n.Stop(0)) })
}
