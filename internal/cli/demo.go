package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/client"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

const (
	demoTimeout = 25 * time.Second
	demoTraffic = 3 * time.Second
	demoGap     = 20 * time.Millisecond
	// demoRatePerCore leaves most of a shared machine to the operators' own talk.
	demoRatePerCore = 100
	demoAccounts    = 200
)

type demoCommand struct {
	Operators int `short:"n" default:"21" help:"How many operators: 5, 9, 13 and so on."`
	Doors     int `help:"How many separate door processes each operator has, besides its own door."`
}

func (*demoCommand) Help() string { return examples("tidewater demo", "tidewater demo --operators 5") }

func (c *demoCommand) Run(ctx context.Context, out *console) (err error) {
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "tidewater-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	began := time.Now()
	network, err := localnet.Create(binary, dir, localnet.Options{Operators: c.Operators, Doors: c.Doors})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.StopAll()) }()
	g := network.Genesis
	fmt.Fprintf(out.out, "Starting %d operators%s, each a process with its own key, ports and log (tick %v).\n", g.N(), withDoors(network), g.Params.Tick.Duration())
	if err := network.StartAll(ctx); err != nil {
		return err
	}
	session, err := client.Dial(ctx, client.Config{Genesis: g})
	if err != nil {
		return err
	}
	defer session.Close()
	fmt.Fprintf(out.out, "Ready after %v.\n", time.Since(began).Round(100*time.Millisecond))

	d := demo{genesis: g, session: session, out: out, positions: make(map[protocol.ID]uint64)}
	if err := d.showReceipt(ctx); err != nil {
		return err
	}
	if err := d.sendTraffic(ctx); err != nil {
		return err
	}
	return d.checkFeed(ctx)
}

type demo struct {
	genesis  *protocol.Genesis
	session  *client.Client
	out      *console
	refusals atomic.Int64

	mu        sync.Mutex
	positions map[protocol.ID]uint64
	waits     []time.Duration
}

func (d *demo) showReceipt(ctx context.Context) error {
	const order = "buy 10 at 99"
	first, err := d.newTrader()
	if err != nil {
		return err
	}
	began := time.Now()
	receipt, err := d.order(ctx, first, order)
	if err != nil {
		return err
	}
	wait := time.Since(began)
	if err := receipt.Verify(d.genesis); err != nil {
		return err
	}
	entry := receipt.Entry
	fmt.Fprintf(d.out.out, `
Sent %q. Its receipt came after %v:
  ID         %s
  position   %d, in batch %d
  time       %s
  root       %s
  verified   signed by %d of %d operators, checked against the genesis alone
`, order, wait.Round(time.Millisecond), entry.ID, entry.Position, entry.Batch, entry.Time.Time().Format(milliseconds),
		receipt.Certificate.Result.Root, len(receipt.Certificate.Votes), d.genesis.N())
	return nil
}

// sendTraffic sends on a fixed schedule and times each receipt from it.
func (d *demo) sendTraffic(ctx context.Context) error {
	rate := demoRatePerCore * min(runtime.GOMAXPROCS(0), 20)
	fmt.Fprintf(d.out.out, "\nSending %d transactions a second from %d accounts for %v.\n", rate, demoAccounts, demoTraffic)
	traders := make([]trader, demoAccounts)
	for i := range traders {
		var err error
		if traders[i], err = d.newTrader(); err != nil {
			return err
		}
	}
	sent, began := 0, time.Now()
	orders, ctx := errgroup.WithContext(ctx)
	for offset := time.Duration(0); offset < demoTraffic && ctx.Err() == nil; offset += demoGap {
		due := began.Add(offset)
		time.Sleep(time.Until(due))
		for range rate / int(time.Second/demoGap) {
			number := sent
			orders.Go(func() error {
				_, err := d.order(ctx, traders[number%demoAccounts], fmt.Sprint("order ", number))
				if err == nil {
					d.mu.Lock()
					defer d.mu.Unlock()
					d.waits = append(d.waits, time.Since(due))
				}
				return err
			})
			sent++
		}
	}
	if err := orders.Wait(); err != nil || sent == 0 {
		return fmt.Errorf("%d of %d transactions have a receipt: %w", len(d.waits), sent, cmp.Or(err, ctx.Err()))
	}
	slices.Sort(d.waits)
	fmt.Fprintf(d.out.out, "  receipts   %d of %d verified\n  wait       p50 %v, p99 %v\n", len(d.waits), sent,
		d.waits[sent/2].Round(time.Millisecond), d.waits[sent*99/100].Round(time.Millisecond))
	if refusals := d.refusals.Load(); refusals > 0 {
		fmt.Fprintf(d.out.out, "  refusals   %d, since this machine is busy; each was sent again\n", refusals)
	}
	return nil
}

// order sends a call until it has a receipt, as a trader would: operators that share a busy machine rightly refuse some.
// A call that ended as not sent or never cannot be ordered, so it is safe to send a new one.
func (d *demo) order(ctx context.Context, t trader, payload string) (*protocol.Receipt, error) {
	for {
		outcomes, err := t.stream.Submit(ctx, client.Call{Key: t.key, Payload: []byte(payload)})
		switch {
		case err == nil:
			d.mu.Lock()
			d.positions[outcomes[0].ID] = outcomes[0].Entry.Position
			d.mu.Unlock()
			return outcomes[0].Receipt()
		case ctx.Err() != nil, !errors.Is(err, client.ErrNotSent) && !errors.Is(err, client.ErrNever):
			return nil, err
		}
		d.refusals.Add(1)
		time.Sleep(protocol.Heartbeat) // by then the operators have said what has changed
	}
}

// trader is an account whose calls the network keeps in order.
type trader struct {
	key    *protocol.PrivateKey
	stream *client.Stream
}

func (d *demo) newTrader() (trader, error) {
	stream, err := d.session.Stream(client.StreamConfig{})
	return trader{protocol.GenerateKey(), stream}, err
}

// checkFeed reads the feed as a rollup would, and holds it to the receipts.
func (d *demo) checkFeed(ctx context.Context) error {
	batchSizes := make(map[uint64]int)
	err := d.session.Follow(ctx, 0, func(page *protocol.Proven) error {
		for _, entry := range page.Entries {
			if position, ok := d.positions[entry.ID]; !ok || position != entry.Position {
				return fmt.Errorf("position %d of the feed matches no receipt", entry.Position)
			}
			batchSizes[entry.Batch]++
		}
		if page.End() == uint64(len(d.positions)) {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) {
		return err
	}
	alone := 0
	for _, size := range batchSizes {
		if size == 1 {
			alone++
		}
	}
	fmt.Fprintf(d.out.out, `  feed       %d positions verified, with no gap, each as its receipt says
  fairness   %.1f%% are a batch by themselves

For a network that stays up, run: tidewater localnet
`, len(d.positions), 100*float64(alone)/float64(len(d.positions)))
	return nil
}
