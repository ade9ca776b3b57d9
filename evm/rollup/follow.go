package rollup

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"

	"tidewater/client"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// pagesAhead is how many decoded pages, of 256 KiB each, may wait for the executor.
const pagesAhead = 16

// reportsAhead is how many of the executor's reports, each of at most one block, may wait for a sync.
const reportsAhead = 64

// Outcome is what became of one copy of a transaction in the feed.
type Outcome struct {
	Hash     common.Hash
	Position uint64
	// Account is the Tidewater account that carried it, which may be anybody's.
	Account protocol.PublicKey
	// Skipped is why it was not executed, or nil.
	Skipped error
}

// Observer is the gateway's side of an executor. Nothing that it does changes a block.
type Observer interface {
	// Known may return a transaction whose sender is recovered already, or else nil. It is called concurrently.
	Known(hash common.Hash) *types.Transaction
	// Saved is told the outcomes up to a new cursor, once they are durable and can be read from the chain.
	Saved(cursor uint64, outcomes []Outcome)
}

type entries = iter.Seq2[protocol.Entry, protocol.Call]

// source is what an executor needs of the network.
type source struct {
	// follow is like a client's FollowSettled.
	follow func(ctx context.Context, from uint64, handle func(entries) error, settled func(*protocol.Certificate) error) error
	// seams covers at least the positions that follow has given.
	seams   func() seams
	rations func(ctx context.Context, position uint64) (bool, error)
}

// Follow executes the feed from the chain's cursor, until ctx ends or something fails.
func (c *Chain) Follow(ctx context.Context, feed *client.Client, observer Observer) error {
	c.logRation(c.rationing.From)
	genesis := feed.Genesis()
	return c.follow(ctx, source{
		follow: func(ctx context.Context, from uint64, handle func(entries) error, settled func(*protocol.Certificate) error) error {
			return feed.FollowSettled(ctx, from, func(page *protocol.Proven) error { return handle(page.All()) }, settled)
		},
		seams:   func() seams { return seamsOf(genesis) },
		rations: editions{genesis, feed.Certificate, fromReports(genesis), c.rationCheck}.rations,
	}, observer)
}

func (c *Chain) follow(ctx context.Context, feed source, observer Observer) error {
	err := c.execute(ctx, feed, observer)
	for {
		lack, uncounted := errors.AsType[uncountedError](err)
		if !uncounted {
			return err
		}
		if err = c.recount(ctx, feed, observer, lack); err == nil { // which may lack the term before
			err = c.execute(ctx, feed, observer)
		}
	}
}

// execute has shown all that it wrote when it returns, unless ctx has ended or the store has failed.
func (c *Chain) execute(ctx context.Context, feed source, observer Observer) error {
	group, ctx := errgroup.WithContext(ctx)
	steps, written := make(chan func() error, pagesAhead), make(chan progress, reportsAhead)
	e := newExecutor(c, func(position uint64) (bool, error) { return feed.rations(ctx, position) },
		func(p progress) error { return wait.Put(ctx, written, p) })
	from := c.Cursor()
	group.Go(func() error {
		defer close(steps)
		d := c.newDecoder(observer, feed.seams)
		return feed.follow(ctx, from, func(page entries) error {
			items := d.decode(page)
			return wait.Put(ctx, steps, func() error { return e.apply(items) })
		}, func(certificate *protocol.Certificate) error {
			return wait.Put(ctx, steps, func() error { return e.caughtUp(&certificate.Result) })
		})
	})
	group.Go(func() error {
		defer close(written)
		for step := range steps {
			if err := step(); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error { return c.showAll(written, observer) })
	group.Go(func() error { // a reader may be the one that finds the store damaged
		select {
		case <-c.store.sound.Done():
		case <-ctx.Done():
		}
		return c.store.err()
	})
	return group.Wait()
}

// item is one position, made ready for the executor. Its tx is nil unless it completes a transaction for this chain.
type item struct {
	entry     protocol.Entry
	account   protocol.PublicKey
	termStart uint64
	tx        *types.Transaction
	// check recovers the sender once, which tx then caches. That is most of a transfer's cost.
	check func() error
}

// decoder finds this chain's transactions in the feed.
type decoder struct {
	signer   types.Signer
	observer Observer
	seams    func() seams
	parts    joiner
	// keylessFrom is the first position at which a transaction needs no chain's ID.
	keylessFrom uint64
}

func (c *Chain) newDecoder(observer Observer, seams func() seams) *decoder {
	return &decoder{signer: c.Signer, observer: observer, seams: seams, keylessFrom: c.keylessFrom}
}

func (d *decoder) takes(tx *types.Transaction, position uint64) bool {
	if !tx.Protected() {
		return position >= d.keylessFrom
	}
	return tx.ChainId().Cmp(d.signer.ChainID()) == 0
}

func (d *decoder) decode(page entries) (items []item) {
	known := d.seams()
	var last item
	for entry, call := range page {
		it := item{entry: entry, account: call.Account}
		_, it.termStart = known.termOf(entry.Position)
		if tx, err := Decode(d.parts.add(entry, call)); err == nil && d.takes(tx, entry.Position) {
			if last.tx == nil || last.tx.Hash() != tx.Hash() { // a gateway's copies come together, and share one check
				tx = cmp.Or(d.observer.Known(tx.Hash()), tx)
				last.tx, last.check = tx, sync.OnceValue(func() error {
					_, err := types.Sender(d.signer, tx)
					return err
				})
			}
			it.tx, it.check = last.tx, last.check
		}
		items = append(items, it)
	}
	return items
}
