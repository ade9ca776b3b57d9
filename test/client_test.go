package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/localnet"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// sending is a way to send calls.
type sending int

const (
	inLine    sending = iota // format 1 by default, with at most callsInLine open
	unordered                // format 1 with Config.Unordered
	onAStream
)

const callsInLine = 4

var everySending = []sending{inLine, unordered, onAStream}

// trader sends one call at a time without waiting, as an order and its cancel are sent.
type trader struct {
	*client.Client
	sending sending
	stream  *client.Stream
	key     *protocol.PrivateKey
	open    sync.WaitGroup

	mu       sync.Mutex
	outcomes []client.Outcome // in the order of the calls
	longest  time.Duration
}

func newTrader(t *testing.T, config client.Config, sending sending) *trader {
	t.Helper()
	config.Unordered = sending == unordered
	c, err := client.Dial(within(t), config)
	must(t, err)
	t.Cleanup(c.Close)
	stream, err := c.Stream(client.StreamConfig{Lifetime: 25 * time.Second})
	must(t, err)
	return &trader{Client: c, sending: sending, stream: stream, key: protocol.GenerateKey()}
}

func (tr *trader) trade(ctx context.Context, t *testing.T, every time.Duration) {
	wait.Every(ctx, every, func() {
		if tr.sending == inLine && tr.Pending() >= callsInLine {
			return
		}
		tr.mu.Lock()
		call, sent := len(tr.outcomes), time.Now()
		tr.outcomes = append(tr.outcomes, client.Outcome{})
		tr.mu.Unlock()
		tr.open.Add(1)
		err := tr.send(uint64(call), func(outcomes []client.Outcome) {
			defer tr.open.Done()
			tr.mu.Lock()
			defer tr.mu.Unlock()
			tr.outcomes[call], tr.longest = outcomes[0], max(tr.longest, time.Since(sent))
		})
		if err == nil {
			return
		}
		tr.open.Done()
		tr.mu.Lock()
		tr.outcomes = tr.outcomes[:call]
		tr.mu.Unlock()
		if tr.sending != onAStream || !errors.Is(err, client.ErrNotSent) { // a Stream takes no call while it reaches no operator
			t.Error(err)
		}
	})
	tr.open.Wait()
}

func (tr *trader) send(nonce uint64, done func([]client.Outcome)) error {
	payload := []byte("quote")
	if tr.sending == onAStream {
		_, err := tr.stream.Send(done, client.Call{Key: tr.key, Nonce: nonce, Payload: payload})
		return err
	}
	tx, err := tr.Sign(tr.key, nonce, payload)
	if err != nil {
		return err
	}
	return tr.Send(client.Batch{Txs: []protocol.Tx{tx}, Done: done})
}

// judge demands a true receipt for every call, in the order of the calls. Only an Unordered client may mark a swap.
func (tr *trader) judge(t *testing.T, g *protocol.Genesis) {
	t.Helper()
	if len(tr.outcomes) == 0 {
		t.Error("it sent no call")
	}
	var last uint64
	for call, outcome := range tr.outcomes {
		receipt, err := outcome.Receipt()
		if err != nil || receipt.Verify(g) != nil {
			t.Fatalf("call %d has no true receipt: %v", call, err)
		}
		if outcome.OutOfOrder && tr.sending == unordered {
			continue
		}
		if receipt.Entry.Position < last {
			t.Errorf("call %d is at %d, and the one before at %d", call, receipt.Entry.Position, last)
		}
		last = receipt.Entry.Position
	}
	t.Logf("%d calls; the longest wait was %v", len(tr.outcomes), tr.longest.Round(time.Millisecond))
}

// The door that fails is the one in the genesis, at every operator at once.
func TestClientsAndAFollowerLeaveAFailedDoorInOrder(t *testing.T) {
	for name, fail := range map[string]func(*network, int){
		"killed": func(n *network, operator int) { _ = n.EndDoor(operator, 0, syscall.SIGKILL) },
		"paused": func(n *network, operator int) { _ = n.SignalDoor(operator, 0, syscall.SIGSTOP) },
	} {
		t.Run(name, func(t *testing.T) {
			n := startDoors(t, 2)
			resume := func() { n.eachOperator(func(operator int) { _ = n.SignalDoor(operator, 0, syscall.SIGCONT) }) }
			defer resume()
			n.eachOperator(func(operator int) {
				home := n.Genesis.Operators[operator].ClientURL
				awaitDoors(t, home, home, doorSettings(t, n.Network, operator, 1).URL)
			})
			port, err := localnet.FreePorts(1)
			must(t, err)
			listen := fmt.Sprint("127.0.0.1:", port)
			follower := startBackground(t, n.dir, binary, "follow", "--data-dir", "archive", "--listen", listen)
			eventually(t, "the follower is in step", func() bool { return strings.Contains(follower.output(), "in step") })

			ctx, stop := context.WithCancel(t.Context())
			var trading sync.WaitGroup
			defer trading.Wait()
			defer stop()
			var traders []*trader
			paces := []time.Duration{5, 20, 100, 400, 400, 700, 700, 700} // makers, and clients that get no Heads
			for _, every := range paces {
				for _, sending := range everySending {
					if sending == onAStream && every > 100 { // a line keeps up with the slow
						continue
					}
					tr := newTrader(t, client.Config{Genesis: n.Genesis, Lifetime: 25 * time.Second}, sending)
					traders = append(traders, tr)
					trading.Go(func() { tr.trade(ctx, t, every*time.Millisecond) })
				}
			}
			eventually(t, "all have been told of the other doors", func() bool {
				return !slices.ContainsFunc(traders, func(tr *trader) bool {
					return slices.ContainsFunc(tr.Status(), func(node client.NodeStatus) bool { return node.Err != nil })
				})
			})
			time.Sleep(time.Second)
			n.eachOperator(func(operator int) { fail(n, operator) })
			time.Sleep(3 * time.Second)
			eventually(t, "all have left the door", func() bool {
				return !slices.ContainsFunc(traders, func(tr *trader) bool {
					return slices.ContainsFunc(tr.Status(), func(node client.NodeStatus) bool { return node.Err != nil || node.Door == node.URL })
				})
			})
			readFeed(t, dial(t, n.Genesis, "http://"+listen), traders[0].Status()[0].Head.Size)
			resume() // a paused door now hands over what it had not read
			time.Sleep(500 * time.Millisecond)
			stop()
			trading.Wait()
			for _, tr := range traders {
				tr.judge(t, n.Genesis)
			}
		})
	}
}

func TestOwnOrderHoldsAcrossADroppedLine(t *testing.T) {
	n := startNetwork(t)
	var mu sync.Mutex
	var conns []net.Conn
	var back time.Time
	dial := func(ctx context.Context, operator int, address string) (net.Conn, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(back) < time.Duration(operator)*60*time.Millisecond { // the connections come back one by one
			return nil, errors.New("the line is down")
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			conns = append(conns, conn)
		}
		return conn, err
	}
	var traders []*trader
	for _, sending := range everySending {
		traders = append(traders, newTrader(t, client.Config{Genesis: n.Genesis, Dial: dial}, sending))
	}
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		defer stop()
		for range 3 {
			mu.Lock()
			back = time.Now().Add(300 * time.Millisecond)
			for _, conn := range conns {
				_ = conn.Close()
			}
			mu.Unlock()
			time.Sleep(1500 * time.Millisecond)
		}
	}()
	var trading sync.WaitGroup
	for _, tr := range traders {
		trading.Go(func() { tr.trade(ctx, t, 5*time.Millisecond) })
	}
	trading.Wait()
	for _, tr := range traders {
		tr.judge(t, n.Genesis)
	}
}

// tunnelTo answers a CONNECT.
func tunnelTo(w http.ResponseWriter, address string) {
	node, err := net.Dial("tcp", address)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	caller, _, _ := http.NewResponseController(w).Hijack()
	defer caller.Close()
	fmt.Fprint(caller, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		defer node.Close()
		_, _ = io.Copy(node, caller)
	}()
	_, _ = io.Copy(caller, node)
}

func TestCommandsUseTheEnvironmentsProxyAndAFollowerLogsWhyItCannotConnect(t *testing.T) {
	n := startNetwork(t)
	operator, err := url.Parse(n.Genesis.Operators[0].ClientURL)
	must(t, err)
	pass := httputil.NewSingleHostReverseProxy(operator)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodConnect && r.Host == "venue.invalid:80" {
			tunnelTo(w, operator.Host)
			return
		}
		r.Header.Del("Upgrade") // as Squid does
		if r.Host != "venue.invalid" {
			http.Error(w, "not on the list", http.StatusForbidden)
			return
		}
		pass.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	t.Setenv("HTTP_PROXY", proxy.URL)
	t.Setenv("HTTPS_PROXY", proxy.URL)
	succeed(t, n.dir, "submit", "--via", "http://venue.invalid/", "through the proxy")
	failWith(t, "the proxy "+proxy.Listener.Addr().String()+" answered 403 Forbidden", n.dir, "submit", "--via", "https://other.invalid", "no")
	follower := startBackground(t, n.dir, binary, "follow", "--data-dir", "archive", "--listen", "127.0.0.1:0", "--via", "http://other.invalid")
	eventually(t, "the follower logs the cause", func() bool { return strings.Contains(follower.output(), "not on the list") })
}

// The manual's commands run in a module outside the checkout. Git is told that their URL is a folder.
func TestAProgramCanDependOnTheClientByAGitURL(t *testing.T) {
	manual, err := os.ReadFile("../docs/clients.md")
	must(t, err)
	commands := regexp.MustCompile("(?s)```sh\n([^`]*go mod edit.*?)```").FindSubmatch(manual)[1]
	repository, program := filepath.Join(t.TempDir(), "tidewater"), t.TempDir()
	must(t, os.WriteFile(filepath.Join(program, "main.go"), []byte(`package main
import ("fmt"; "tidewater/client")
func main() { _, err := client.New(client.Config{}); fmt.Print(err) }`), 0o644))
	script := exec.CommandContext(t.Context(), "sh", "-ec", `
		mkdir "$1.git" && cp -R ../go.mod ../go.sum ../client ../protocol "$1.git"
		cd "$1.git"
		git init -q -b main && git add . && git -c user.name=a -c user.email=a@example.com commit -qm all
		cd "$2"
		go mod init trader
		`+string(commands)+`
		go run .`, "sh", repository, program)
	cache, err := exec.CommandContext(t.Context(), "go", "env", "GOMODCACHE").Output()
	must(t, err)
	// The libraries come from this machine's own module cache, which is left as it is.
	script.Env = append(os.Environ(), "GOMODCACHE="+t.TempDir(), "GOPROXY=file://"+strings.TrimSpace(string(cache))+"/cache/download",
		"GOSUMDB=off", "GOFLAGS=-modcacherw", "GIT_ALLOW_PROTOCOL=file:https", "GIT_CONFIG_COUNT=1",
		"GIT_CONFIG_KEY_0=url.file://"+repository+".insteadOf", "GIT_CONFIG_VALUE_0=https://git.example.com/venue/tidewater")
	if out, err := script.CombinedOutput(); err != nil || !strings.HasSuffix(string(out), "Config.Genesis is missing") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestAClientLearnsOfADoorThatCameAfterIt(t *testing.T) {
	n := startDoors(t, 2)
	n.eachOperator(func(operator int) {
		must(t, n.EndDoor(operator, 1, syscall.SIGTERM))
		awaitDoors(t, n.Genesis.Operators[operator].ClientURL, n.Genesis.Operators[operator].ClientURL)
	})
	c := dial(t, n.Genesis)
	n.eachOperator(func(operator int) {
		must(t, n.StartDoor(within(t), operator, 1))
		home := n.Genesis.Operators[operator].ClientURL
		awaitDoors(t, home, home, doorSettings(t, n.Network, operator, 1).URL)
	})
	listed := time.Now()
	eventually(t, "it has a Head from each", func() bool {
		return !slices.ContainsFunc(c.Status(), func(node client.NodeStatus) bool { return node.Heard.Before(listed.Add(protocol.Heartbeat)) })
	})
	n.eachOperator(func(operator int) { _ = n.EndDoor(operator, 0, syscall.SIGKILL) })
	_, err := c.Submit(within(t), sign(t, c, 1, "through the new door"))
	must(t, err)
}
