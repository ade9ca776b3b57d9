package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater/protocol"
)

// maxWaymarks bounds the waymarks, which take under 16 kB each.
const maxWaymarks = 256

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
	prefix, doubted := certificate.Doubted(l.client.genesis)
	if !doubted {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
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
	if err := group.Wait(); err != nil {
		return fmt.Errorf("retired keys signed its certificate, and it shows no path to their epoch's end: %v", err) //nolint:errorlint // The code is not about the caller's request.
	}
	if err := prefix.Verify(receipts); err != nil {
		return forgeryError{err}
	}
	l.client.waymarks.keep(receipts)
	return nil
}

// anchorPages is anchor for verified pages in a row. Each vouches for the certificates that end in it, so that a replay asks
// the node about only the last of them.
func (l *link) anchorPages(ctx context.Context, pages []*protocol.Proven) error {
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
		if err := l.anchor(ctx, page.Certificate); err != nil {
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
