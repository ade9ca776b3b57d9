package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/client"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

func issuersText(issuers ...*protocol.PrivateKey) string {
	text := "free_calls = 200\n"
	for _, issuer := range issuers {
		text += fmt.Sprintf("[[issuer]]\nkey = %q\nurl = \"https://venue.example/passes\"\ncalls = 100000\n", issuer.Public())
	}
	return text
}

func (n *network) issuersPath(operator int) string {
	return filepath.Join(n.Dir(operator), "issuers.toml")
}

func (n *network) writeIssuers(t *testing.T, text string, operators ...int) {
	for _, operator := range operators {
		must(t, os.WriteFile(n.issuersPath(operator), []byte(text), 0o600))
	}
}

// holderAndStranger both keep sending bundles that are too large for the free part. The holder renews its pass for each.
type holderAndStranger struct {
	issuer  atomic.Pointer[protocol.PrivateKey]
	ordered atomic.Int64 // of the holder's bundles
	stop    atomic.Bool
	outage  atomic.Bool // all operators have been killed at once
	sending errgroup.Group
}

// startAmongIssuers fails the test if a bundle of the holder's is ever not ordered, or one of the stranger's is.
func startAmongIssuers(t *testing.T, issuer *protocol.PrivateKey, edit func(*network)) (*network, *holderAndStranger) {
	n := startNetworkWith(t, localnet.Options{Operators: 5}, func(local *localnet.Network) {
		n := &network{Network: local}
		edit(n)
		n.writeIssuers(t, issuersText(issuer), 0, 1, 2, 3, 4)
	})
	h := new(holderAndStranger)
	h.issuer.Store(issuer)
	keepSending := func(lifetime time.Duration, send func(*client.Client, *client.Stream) error) {
		c := dial(t, n.Genesis)
		stream, err := c.Stream(client.StreamConfig{Lifetime: lifetime})
		must(t, err)
		h.sending.Go(func() (err error) {
			for ; err == nil && !h.stop.Load(); time.Sleep(50 * time.Millisecond) {
				err = send(c, stream)
			}
			return err
		})
	}
	submit := func(stream *client.Stream, key *protocol.PrivateKey) error {
		ctx, cancel := context.WithTimeout(t.Context(), hang)
		defer cancel()
		_, err := stream.Submit(ctx, slices.Repeat([]client.Call{{Key: key}}, pastFree)...)
		return err
	}
	keepSending(25*time.Second, func(c *client.Client, stream *client.Stream) error {
		quota := protocol.Quota{Calls: 10_000, Bytes: 10 << 20}
		err := c.Carry(protocol.SignPass(n.Genesis.Network(), h.issuer.Load(), account.Public(), quota, c.Now()+30*protocol.Second))
		err = errors.Join(err, submit(stream, account))
		if h.outage.Load() && errors.Is(err, client.ErrNotSent) && strings.Contains(err.Error(), "no node can be reached") {
			return nil // and the feed must not have it
		} else if err != nil {
			t.Errorf("the holder's bundle %d: %v", h.ordered.Load(), err)
		}
		h.ordered.Add(1)
		return err
	})
	keepSending(time.Second/2, func(_ *client.Client, stream *client.Stream) error {
		_ = submit(stream, protocol.GenerateKey()) // the feed shows what came of it
		return nil
	})
	t.Cleanup(func() { h.stop.Store(true); _ = h.sending.Wait() })
	h.awaitProgress(t)
	return n, h
}

func (h *holderAndStranger) awaitProgress(t *testing.T) {
	t.Helper()
	goal := h.ordered.Load() + 3
	eventually(t, "the holder's bundles are ordered", func() bool { return h.ordered.Load() >= goal || t.Failed() })
	if t.Failed() {
		t.FailNow()
	}
}

func (h *holderAndStranger) finish(t *testing.T, n *network) {
	t.Helper()
	h.awaitProgress(t)
	h.stop.Store(true)
	must(t, h.sending.Wait())
	c := dial(t, n.Genesis)
	last := sign(t, c, 1, "last")
	receipt, err := c.Submit(within(t), last)
	must(t, err)
	if held := uint64(h.ordered.Load() * pastFree); receipt.Entry.Position != held {
		t.Errorf("the feed has %d calls, and the holder sent %d", receipt.Entry.Position, held)
	}
}

func TestAnIssuerIsReplacedThroughBrokenFilesAndKills(t *testing.T) {
	t.Parallel()
	old, successor := protocol.GenerateKey(), protocol.GenerateKey()
	n, h := startAmongIssuers(t, old, func(*network) {})
	both := issuersText(old, successor)

	// Every operator's new file is broken at once, each in its own way.
	n.writeIssuers(t, "", 0)
	n.writeIssuers(t, both[:len(issuersText(old))+30], 1)
	n.writeIssuers(t, both[:40]+strings.Repeat("\x00", 200), 2)
	must(t, errors.Join(os.Remove(n.issuersPath(3)), os.Remove(n.issuersPath(4)), os.Mkdir(n.issuersPath(4), 0o700)))
	for operator := range 5 {
		n.awaitLog(t, operator, "ERROR", "the last list stands")
	}
	h.awaitProgress(t)
	for _, operator := range []int{0, 1, 2, 4} {
		n.Kill(operator)
		failWith(t, "issuers.toml", n.dir, "start", "--config", n.ConfigPath(operator))
		must(t, os.Remove(n.issuersPath(operator)))
		n.writeIssuers(t, both, operator)
		n.restart(t, operator)
	}
	n.awaitIssuer(t, successor.Public().String())
	h.issuer.Store(successor)

	// One returns with no file, and another with one that is cut where it still parses.
	n.Kill(3)
	n.restart(t, 3)
	n.Kill(0)
	n.writeIssuers(t, strings.TrimSuffix(issuersText(old), "0000\n"), 0)
	n.restart(t, 0)
	h.awaitProgress(t)

	n.writeIssuers(t, issuersText(successor), 0, 1, 2, 3, 4)
	h.outage.Store(true)
	for operator := range 5 {
		n.Kill(operator)
	}
	must(t, n.StartAll(within(t)))
	h.finish(t, n)
}

func TestAnIssuerIsReplacedThroughFullDisks(t *testing.T) {
	if *smallDisk == "" {
		t.Skip("it needs -small-disk")
	}
	dir, err := os.MkdirTemp(*smallDisk, "")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	old, successor, ballast := protocol.GenerateKey(), protocol.GenerateKey(), filepath.Join(dir, "ballast")
	n, h := startAmongIssuers(t, old, func(n *network) { // operator 0's data and all the issuers' files are on that disk
		must(t, errors.Join(os.Mkdir(filepath.Join(dir, "data"), 0o700), os.Symlink(filepath.Join(dir, "data"), n.data(0))))
		for operator := range 5 {
			must(t, os.Symlink(filepath.Join(dir, fmt.Sprint(operator)), n.issuersPath(operator)))
		}
	})
	fill(t, ballast)
	n.awaitFullDisks(t, 1)
	for operator := range 5 {
		must(t, os.Truncate(n.issuersPath(operator), 0))
		fill(t, ballast)
		if err := os.WriteFile(n.issuersPath(operator), []byte(issuersText(old, successor)), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("operator %d's file: %v", operator, err)
		}
	}
	for operator := 1; operator < 5; operator++ {
		n.awaitLog(t, operator, "ERROR", "the last list stands")
	}
	h.awaitProgress(t)

	// An issuer whose disk is full is told so, and is left with no key or pass that seems whole.
	failWith(t, "no space left", dir, "keygen", "issuer.key")
	succeed(t, n.dir, "keygen", "issuer.key")
	pass, err := os.Create(filepath.Join(dir, "account.pass"))
	must(t, err)
	defer pass.Close()
	issue := exec.CommandContext(within(t), binary, "pass", "issue", "--calls", "100", account.Public().String())
	issue.Dir, issue.Stdout = n.dir, pass
	if _, err := os.Stat(filepath.Join(dir, "issuer.key")); err == nil || issue.Run() == nil {
		t.Error("half a key is left, or the pass is said to be issued")
	}
	failWith(t, "account.pass", n.dir, "pass", "check", pass.Name())

	n.Kill(1)
	must(t, os.Remove(ballast))
	n.writeIssuers(t, issuersText(old, successor), 0, 1, 2, 3, 4)
	must(t, n.Start(0))
	n.restart(t, 1)
	must(t, n.WaitReady(within(t), 0))
	n.awaitIssuer(t, successor.Public().String())
	h.issuer.Store(successor)
	h.awaitProgress(t)
	n.writeIssuers(t, issuersText(successor), 0, 1, 2, 3, 4)
	n.Kill(2)
	n.restart(t, 2)
	h.finish(t, n)
}
