package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater/protocol"
)

// A feed is judged after each window of waiting for it. The window doubles with
// every node that fails in a row, so that a slow line still makes progress.
const (
	minFeedWindow = 400 * time.Millisecond
	maxFeedWindow = 16 * minFeedWindow
)

// pagesAhead is how many pages are verified side by side, ahead of the handler.
const pagesAhead = 4

var errFeedLags = errors.New("the feed lags behind the network")

// Follow calls handle with every position from the given one on, in order and
// once each, in verified pages that include the transactions. handle may keep a
// page, and may take its time. Follow changes nodes as needed and waits out
// outages. It returns when ctx ends, handle fails, the client closes, or every
// node that answers has pruned the next position.
func (c *Client) Follow(ctx context.Context, from uint64, handle func(*protocol.Proven) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })()

	f := feed{client: c, next: from, window: minFeedWindow}
	f.handle = func(page *protocol.Proven) {
		if err := handle(page); err != nil {
			cancel(err)
		}
	}
	var pruned set
	for ctx.Err() == nil {
		c.mu.Lock()
		now := time.Now()
		c.refresh(now)
		ranked := c.ranked(now, c.view())
		l := best(ranked, f.tried)
		exhausted := pruned != set{} && best(ranked, pruned) == nil && c.source != nil
		c.mu.Unlock()
		if exhausted {
			return fmt.Errorf("position %d: %w", f.next, protocol.CodePruned.Err())
		}
		if l == nil {
			f.tried = set{}
			sleep(ctx, 100*time.Millisecond)
			continue
		}
		before := f.next
		err := f.read(ctx, l)
		f.tried.add(l.number)
		if f.next != before {
			pruned = set{}
		}
		switch {
		case protocol.CodeOf(err) == protocol.CodePruned:
			pruned.add(l.number)
		case errors.Is(err, errFeedLags):
			f.window = min(2*f.window, maxFeedWindow)
		}
	}
	return context.Cause(ctx)
}

// feed is the state of one call to Follow.
type feed struct {
	client *Client
	handle func(*protocol.Proven)
	next   uint64
	time   protocol.Stamp // of the last entry handled
	window time.Duration
	tried  set // nodes that have failed since the feed was last seen to be well
}

// read follows one node until it fails. The feed has a connection of its own, so
// that a slow handler holds up neither receipts nor heartbeats.
func (f *feed) read(ctx context.Context, l *link) error {
	s, err := l.connect(ctx)
	if err != nil {
		return err
	}
	pages := make(chan pendingPage, pagesAhead)
	var failure error
	go func(next uint64) {
		defer close(pages)
		failure = readPages(s, next, pages)
	}(f.next)
	defer func() {
		s.close()
		for pending := range pages { // draining lets the reader end
			<-pending.verdict //nolint:errcheck // The page is dropped; this only waits for its goroutine.
		}
	}()

	timer := time.NewTimer(f.window)
	defer timer.Stop()
	for {
		target, roundTrip := f.target(l)
		window, before := f.window+roundTrip, f.time
		for left := window; left > 0; {
			began := time.Now()
			timer.Reset(left)
			select {
			case pending, ok := <-pages:
				if !ok {
					return failure
				}
				left -= time.Since(began)
				if err := <-pending.verdict; err != nil {
					return err
				}
				page := pending.page
				f.handle(page)
				f.next, f.time = page.End(), page.Entries[len(page.Entries)-1].Time
			case <-timer.C:
				left = 0
			case <-ctx.Done():
			}
			if ctx.Err() != nil {
				return ctx.Err()
			}
		}
		// A feed that is behind must gain on the clock, or a node could drip it.
		if f.next < target && (f.time-before).Duration() <= window {
			return errFeedLags
		}
		f.window, f.tried = max(f.window/2, minFeedWindow), set{}
	}
}

// target returns a size that the feed has surely reached, and the round trip to l.
func (f *feed) target(l *link) (uint64, time.Duration) {
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	f.client.refresh(time.Now())
	return f.client.view().size, l.roundTrip
}

// pendingPage is a page that may be used once its verdict has come, and is nil.
type pendingPage struct {
	page    *protocol.Proven
	verdict chan error
}

// readPages asks for the feed and passes on pages that continue it exactly.
func readPages(s *stream, next uint64, pages chan<- pendingPage) error {
	if err := s.write((&protocol.Follow{From: next}).AppendFrame(nil)); err != nil {
		return err
	}
	for {
		if err := s.conn.SetReadDeadline(time.Now().Add(2 * maxFeedWindow)); err != nil {
			return err
		}
		frame, err := s.readUnverified(context.Background())
		if err != nil {
			return err
		}
		switch frame := frame.(type) {
		case *protocol.Error:
			return frame
		case *protocol.Page:
			page := &frame.Proven
			if !page.Contiguous() || page.Start() != next || len(page.Txs) != len(page.Entries) {
				return forgeryError{fmt.Errorf("a page does not continue the feed at %d", next)}
			}
			next = page.End()
			verdict := make(chan error, 1)
			go func() { verdict <- s.verify(page) }()
			pages <- pendingPage{page, verdict}
		}
	}
}
