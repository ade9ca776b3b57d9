package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/protocol"
	"tidewater/protocol/seam"
)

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

// anchor has l's node show that a verified certificate is in the true history, if retired keys could have forged it.
func (l *link) anchor(ctx context.Context, certificate *protocol.Certificate) error {
	if prefix, doubted := certificate.Doubted(l.client.genesis); doubted {
		return l.anchorWithin(ctx, prefix, lookupTimeout)
	}
	return nil
}

func (l *link) anchorWithin(ctx context.Context, prefix protocol.Prefix, limit time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, limit, errLatePath)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	positions := prefix.Positions()
	receipts := make([]*protocol.Receipt, len(positions))
	for i, position := range positions {
		if receipts[i] = l.client.waymarks.At(position); receipts[i] == nil {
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
	l.client.waymarks.Keep(receipts...)
	return nil
}

// anchorPages is anchor for verified pages in a row.
func (l *link) anchorPages(ctx context.Context, pages []*protocol.Proven, limit time.Duration) error {
	for _, prefix := range seam.Doubts(l.client.genesis, pages) {
		if err := l.anchorWithin(ctx, prefix, limit); err != nil {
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
