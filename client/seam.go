package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/protocol"
)

// maxWaymarks bounds the waymarks, which take under 16 kB each.
const maxWaymarks = 256

const noPath = "retired keys signed its certificate, and it shows no path to their epoch's end"

var (
	errLatePath   = errors.New(noPath + " in time")
	errPrunedPath = errors.New(noPath + ", since the node has a gap on the way there")
)

// asPruned gives errPrunedPath the code that ends a reader. To a sender that code would pass for a verdict on its call.
func asPruned(err error) error {
	if errors.Is(err, errPrunedPath) {
		return fmt.Errorf("%w: %w", protocol.CodePruned.Err(), err)
	}
	return err
}

// waymarks are the receipts that have led old certificates to their seams. Near certificates share most.
type waymarks struct {
	mu       sync.Mutex
	receipts map[uint64]*protocol.Receipt
}

func (w *waymarks) at(position uint64) *protocol.Receipt {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.receipts[position]
}

func (w *waymarks) keep(receipts []*protocol.Receipt) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.receipts == nil || len(w.receipts)+len(receipts) > maxWaymarks {
		w.receipts = map[uint64]*protocol.Receipt{}
	}
	for _, receipt := range receipts {
		w.receipts[receipt.Entry.Position] = receipt
	}
}

// anchor has l's node show that a verified certificate is in the true history, if retired keys could have forged it.
func (l *link) anchor(ctx context.Context, certificate *protocol.Certificate) error {
	return l.anchorWithin(ctx, certificate, lookupTimeout)
}

func (l *link) anchorWithin(ctx context.Context, certificate *protocol.Certificate, limit time.Duration) error {
	prefix, doubted := certificate.Doubted(l.client.genesis)
	if !doubted {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, limit, errLatePath)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	positions := prefix.Positions()
	receipts := make([]*protocol.Receipt, len(positions))
	for i, position := range positions {
		if receipts[i] = l.client.waymarks.at(position); receipts[i] == nil {
			group.Go(func() error {
				var found protocol.Found
				err := l.get(ctx, fmt.Sprint("/v1/positions/", position), &found)
				receipts[i] = found.Receipt
				return err
			})
		}
	}
	switch err := group.Wait(); {
	case err == nil:
	case errors.Is(context.Cause(ctx), errLatePath):
		return errLatePath
	case protocol.CodeOf(err) == protocol.CodePruned:
		return errPrunedPath
	default:
		return fmt.Errorf("%s: %v", noPath, err) //nolint:errorlint // The code is not about the caller's request.
	}
	if err := prefix.Verify(receipts); err != nil {
		return forgeryError{err}
	}
	l.client.waymarks.keep(receipts)
	return nil
}

// anchorPages is anchor for verified pages in a row. Each vouches for the certificates that end in it, so that a replay asks
// the node about only the last of them.
func (l *link) anchorPages(ctx context.Context, pages []*protocol.Proven, limit time.Duration) error {
	spans := make([]*protocol.Span, len(pages))
	var hashing sync.WaitGroup
	for i := 1; i < len(pages); i++ {
		hashing.Go(func() { spans[i], _ = pages[i].Span() }) // a page with no entries has none
	}
	hashing.Wait()
	for i, page := range slices.Backward(pages) {
		result := &page.Certificate.Result
		if slices.ContainsFunc(spans[i+1:], func(later *protocol.Span) bool {
			return later != nil && later.Start() <= result.Size && result.Size <= later.End() && later.EdgeAt(result.Size).Root() == result.Root
		}) {
			continue
		}
		if err := l.anchorWithin(ctx, page.Certificate, limit); err != nil {
			return err
		}
	}
	return nil
}

// withArrived returns a page and those behind it that have already come, and the failure that follows them, if any.
func withArrived(first *protocol.Proven, pages <-chan pendingPage) (run []*protocol.Proven, _ error) {
	run = append(run, first)
	for range len(pages) {
		verdict := <-<-pages
		if verdict.err != nil {
			return run, verdict.err
		}
		run = append(run, verdict.page)
	}
	return run, nil
}
