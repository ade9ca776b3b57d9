package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"

	"tidewater/client"
	"tidewater/internal/localnet"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// network is five operators with real goroutines and sockets, on disks in memory.
type network struct {
	*testing.T
	ctx       context.Context
	configs   []Config
	disks     []*disk.Memory
	operators [5]*running
	client    *client.Client
	nonce     uint64
}

type running struct {
	stop context.CancelFunc
	done chan struct{}
	err  error
}

func (n *network) must(err error) {
	if n.Helper(); err != nil {
		n.Fatal(err)
	}
}

func newNetwork(t *testing.T) *network {
	return newNetworkWith(t, protocol.Params{}, func(int, *Config) {})
}

func newNetworkWith(t *testing.T, params protocol.Params, configure func(operator int, c *Config)) *network {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	n := &network{T: t, ctx: ctx}
	draft := protocol.Genesis{Params: params}
	address := func() string {
		port, err := localnet.FreePorts(1)
		n.must(err)
		return fmt.Sprint("127.0.0.1:", port)
	}
	for i := range n.operators {
		n.disks = append(n.disks, disk.NewMemory(uint64(i)))
		c := Config{Key: protocol.KeyFromSeed([32]byte{byte(i)}), DataDir: "data", FS: n.disks[i], PeerListen: address(), ClientListen: address(),
			Logger: slog.New(slog.DiscardHandler)}
		configure(i, &c)
		n.configs = append(n.configs, c)
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint("o", i), Key: c.Key.Public(),
			PeerAddress: c.PeerListen, ClientURL: "http://" + c.ClientListen})
	}
	g, err := protocol.NewGenesis(draft)
	n.must(err)
	for i := range n.configs {
		n.configs[i].Genesis = g
		n.start(i)
		t.Cleanup(func() { _ = n.stop(i) })
	}
	for i := range n.configs {
		n.awaitReady(i)
	}
	n.client, err = client.Dial(ctx, client.Config{Genesis: g})
	n.must(err)
	t.Cleanup(n.client.Close)
	return n
}

func (n *network) start(operator int) {
	n.operators[operator] = n.run(func(ctx context.Context) error { return Run(ctx, n.configs[operator]) })
}

func (n *network) run(node func(context.Context) error) *running {
	ctx, stop := context.WithCancel(n.ctx)
	r := &running{stop: stop, done: make(chan struct{})}
	go func() {
		defer close(r.done)
		r.err = node(ctx)
	}()
	return r
}

func (n *network) stop(operator int) error { return n.operators[operator].end() }

func (r *running) end() error {
	r.stop()
	<-r.done
	return r.err
}

// get returns the status of an operator's answer, or 0 if there is none.
func (n *network) get(operator int, path string) int {
	return n.getURL("http://" + n.configs[operator].ClientListen + path)
}

func (n *network) getURL(url string) int {
	request, err := http.NewRequestWithContext(n.ctx, http.MethodGet, url, nil)
	n.must(err)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func (n *network) await(operator int, path string) {
	for n.Helper(); n.get(operator, path) != http.StatusOK; time.Sleep(20 * time.Millisecond) {
		select {
		case <-n.operators[operator].done:
			n.Fatalf("operator %d never served %s, and ended with %v", operator, path, n.operators[operator].err)
		default:
		}
	}
}

func (n *network) awaitReady(operator int) { n.await(operator, "/health/ready") }

// submit returns the path of a new transaction's receipt.
func (n *network) submit() string {
	g := n.configs[0].Genesis
	for {
		n.nonce++
		expiry := protocol.StampOf(time.Now().Add(20 * time.Second).Truncate(time.Millisecond))
		tx, err := protocol.SignTx(g.Network(), protocol.KeyFromSeed([32]byte{9}), n.nonce, expiry, []byte("trade"))
		n.must(err)
		if _, err = n.client.Submit(n.ctx, tx); err == nil {
			id, _ := tx.Names(g.Network())
			return "/v1/receipts/" + id.String()
		}
		n.must(n.ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
}

// Each stop falls somewhere among votes, timeouts and syncs. TestMain looks for leaks.
func TestField20ShutdownMeetsTimeoutsAndCommits(t *testing.T) {
	n, random := newNetwork(t), rand.New(rand.NewPCG(1, 2))
	var receipts []string
	for round := range 5 {
		receipts = append(receipts, n.submit())
		n.must(n.stop(round))
		time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
		other := (round + 1 + random.IntN(4)) % 5
		n.must(n.stop(other))
		n.disks[other].Crash()
		n.start(round)
		n.start(other)
	}
	for _, path := range append(receipts, n.submit()) {
		for operator := range n.operators {
			n.await(operator, path)
		}
	}
}

func TestField04AFullDiskStopsTheNodeUntilItIsMended(t *testing.T) {
	n := newNetwork(t)
	n.disks[2].SetCapacity(n.disks[2].Used() + 1)
	<-n.operators[2].done
	if err := n.operators[2].err; !errors.Is(err, syscall.ENOSPC) || n.get(2, "/health/ready") == http.StatusOK {
		t.Fatalf("the node ended with %v", err)
	}
	missed := n.submit()
	n.disks[2].SetCapacity(0)
	n.start(2)
	n.awaitReady(2)
	n.await(2, missed)
}

func TestADataDirectoryServesOneOperatorOnly(t *testing.T) {
	n := newNetwork(t)
	if err := Run(n.ctx, n.configs[0]); !errors.Is(err, disk.ErrLocked) {
		t.Errorf("a second process on one directory ended with %v", err)
	}
	n.must(errors.Join(n.stop(0), n.stop(1)))
	mixedUp := n.configs[0]
	mixedUp.FS = n.disks[1]
	if err := Run(n.ctx, mixedUp); err == nil || !strings.Contains(err.Error(), "belongs to another operator") {
		t.Errorf("a node on another's directory ended with %v", err)
	}
}
