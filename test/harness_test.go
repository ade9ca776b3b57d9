// Package test runs the tidewater program as its users do: real processes, real
// sockets and real disks. It asserts what happens, never how fast.
package test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"tidewater/client"
	_ "tidewater/internal/cli" // so that a change to the program voids cached results
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// hang is a wait that only a broken system outlasts.
const hang = time.Minute

// coresEach is what one test's network needs.
const coresEach = 4

var binDir, binary string

var networkSize = flag.Int("operators", 5, "the size of the networks under test")

func TestMain(m *testing.M) {
	if err := build(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(binDir)
	// By default go test would run a whole network on each core. The flag exists, so this cannot fail.
	_ = flag.Set("test.parallel", fmt.Sprint(max(runtime.GOMAXPROCS(0)/coresEach, 1)))
	m.Run()
}

func build() (err error) {
	if binDir, err = os.MkdirTemp("", "tidewater-test-"); err != nil {
		return err
	}
	binary = filepath.Join(binDir, "tidewater")
	command := exec.Command("go", "build", "-o", binDir, "tidewater/cmd/tidewater", "tidewater/examples/orderbook", "tidewater/test/later")
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return errors.Join(fmt.Errorf("%w\n%s", err, output), os.RemoveAll(binDir))
	}
	return nil
}

func within(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), hang)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for ctx := within(t); !done(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// network is running operators.
type network struct {
	*localnet.Network
	dir string
}

func startNetwork(t testing.TB) *network {
	t.Helper()
	return startNetworkOf(t, *networkSize)
}

func startNetworkOf(t testing.TB, operators int) *network {
	t.Helper()
	return startNetworkWith(t, localnet.Options{Operators: operators}, func(*localnet.Network) {})
}

// startNetworkWith lets edit change the files before anything starts.
func startNetworkWith(t testing.TB, options localnet.Options, edit func(*localnet.Network)) *network {
	t.Helper()
	dir := t.TempDir()
	local, err := localnet.Create(binary, dir, options)
	must(t, err)
	edit(local)
	stopAtEnd(t, local)
	must(t, local.StartAll(within(t)))
	return &network{local, dir}
}

func stopAtEnd(t testing.TB, local *localnet.Network) {
	t.Cleanup(func() {
		select {
		case err := <-local.Failures():
			t.Error(err)
		default:
		}
		if err := local.StopAll(); err != nil {
			t.Error(err)
		}
		for operator := 0; t.Failed() && operator < local.Genesis.N(); operator++ {
			logs, _ := os.ReadFile(local.LogPath(operator))
			t.Logf("operator %d logged:\n%s", operator, logs[max(0, len(logs)-3000):])
		}
	})
}

func (n *network) restart(t testing.TB, operator int) {
	t.Helper()
	must(t, n.Start(operator))
	must(t, n.WaitReady(within(t), operator))
}

func dial(t testing.TB, g *protocol.Genesis, relays ...string) *client.Client {
	t.Helper()
	return dialWith(t, client.Config{Genesis: g, Relays: relays})
}

// dialUnordered is for many format 1 calls of one account at once.
func dialUnordered(t testing.TB, g *protocol.Genesis) *client.Client {
	t.Helper()
	return dialWith(t, client.Config{Genesis: g, Unordered: true})
}

func dialWith(t testing.TB, config client.Config) *client.Client {
	t.Helper()
	config.Lifetime = 25 * time.Second
	c, err := client.Dial(within(t), config)
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

var account = protocol.KeyFromSeed([32]byte{1})

func sign(t testing.TB, c *client.Client, nonce uint64, payload string) protocol.Tx {
	t.Helper()
	tx, err := c.Sign(account, nonce, []byte(payload))
	must(t, err)
	return tx
}

var errEnough = errors.New("enough")

// readFeed returns the first size entries.
func readFeed(t testing.TB, c *client.Client, size uint64) []protocol.Entry {
	t.Helper()
	var entries []protocol.Entry
	err := c.Follow(within(t), 0, func(page *protocol.Proven) error {
		if entries = append(entries, page.Entries...); page.End() >= size {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) {
		t.Fatalf("the feed stopped at %d of %d: %v", len(entries), size, err)
	}
	return entries[:size]
}

// run runs tidewater in dir, and returns its standard output, or an error with
// its standard error.
func run(t testing.TB, dir string, arguments ...string) (string, error) {
	return runProgram(t, binary, dir, arguments...)
}

func runProgram(t testing.TB, program, dir string, arguments ...string) (string, error) {
	var out, errs bytes.Buffer
	command := exec.CommandContext(within(t), program, arguments...)
	command.Dir, command.Stdout, command.Stderr = dir, &out, &errs
	if err := command.Run(); err != nil {
		return out.String(), fmt.Errorf("tidewater %s: %w: %s", arguments[0], err, &errs)
	}
	return out.String(), nil
}

func succeed(t testing.TB, dir string, arguments ...string) string {
	t.Helper()
	out, err := run(t, dir, arguments...)
	must(t, err)
	return out
}

func failWith(t testing.TB, cause, dir string, arguments ...string) {
	t.Helper()
	if _, err := run(t, dir, arguments...); err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("want a failure that says %q, got: %v", cause, err)
	}
}

// background is a program that runs beside a test.
type background struct {
	*exec.Cmd
	logPath string
}

func startBackground(t testing.TB, dir, program string, arguments ...string) *background {
	t.Helper()
	logs, err := os.CreateTemp(t.TempDir(), "log")
	must(t, err)
	defer logs.Close()
	b := &background{exec.Command(program, arguments...), logs.Name()}
	b.Dir, b.Stdout, b.Stderr = dir, logs, logs
	must(t, b.Start())
	t.Cleanup(func() {
		b.kill()
		if t.Failed() {
			t.Logf("%s printed:\n%s", b, b.output())
		}
	})
	return b
}

func (b *background) output() string {
	text, _ := os.ReadFile(b.logPath)
	return string(text)
}

func (b *background) kill() {
	_ = b.Process.Kill()
	_ = b.Wait()
}

// interrupt presses Ctrl-C and demands a clean exit.
func (b *background) interrupt(t testing.TB) {
	t.Helper()
	must(t, b.Process.Signal(os.Interrupt))
	defer time.AfterFunc(hang, func() { _ = b.Process.Kill() }).Stop()
	must(t, b.Wait())
}
