package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"time"

	"tidewater/protocol"
)

// The reader judges a node's progress each time it has spent one window waiting
// for pages. The window doubles with each node that fails in a row, up to
// maxFeedWindow. It may grow to slowLineWindow once so many nodes have timed
// out in mid-page that one must be honest, so the reader's own line is slow.
const (
	minFeedWindow  = 400 * time.Millisecond
	maxFeedWindow  = 16 * minFeedWindow
	slowLineWindow = 64 * maxFeedWindow
)

// prunedPatience is how long the reader keeps trying the remaining nodes once
// enough say that a position is pruned. A node that still has it may be
// restarting.
const prunedPatience = 30 * time.Second

// pagesAhead is how many pages are verified side by side, ahead of the handler. That is a few blocks
// of a burst, so the cores stay busy while a handler works on one.
func pagesAhead() int { return min(max(8*runtime.GOMAXPROCS(0), 16), 64) }

var (
	errFeedLags  = errors.New("the feed lags behind the network")
	errSlowPage  = errors.New("a page did not arrive in time")
	errBadCopy   = errors.New("the node gave a badly signed copy of a bundle")
	errStintOver = errors.New("another node may be quicker")
)

// Follow calls handle with verified pages that hold every position from the
// given one on, in order and once each. A page's All gives each position's
// account, nonce and payload. handle may keep a page, and may take its time.
// Follow changes nodes as needed and waits out outages. It returns when ctx
// ends, handle fails, the client closes, or the next position is pruned. A
// position counts as pruned at once if every node says so, or after 30 s if n-f
// operators say so. A node with only a badly signed copy of a
// bundle counts in the same way, and the code is then CodeBadSignature.
func (c *Client) Follow(ctx context.Context, from uint64, handle func(*protocol.Proven) error) error {
	return c.FollowSettled(ctx, from, handle, nil)
}

// FollowSettled is like Follow, but also delivers the settled time, even on an
// idle network. Between pages it calls settled with verified certificates of
// rising height. At each call, handle has had exactly the positions that the
// certificate covers. Two readers may get different certificates, but the next
// entry's Settled is never earlier than a certificate's Result.Settled: see
// [Delay].
func (c *Client) FollowSettled(ctx context.Context, from uint64, handle func(*protocol.Proven) error, settled func(*protocol.Certificate) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })()

	f := feed{client: c, next: from, window: minFeedWindow, width: width{flight: c.config.flight, busy: time.Now()}, tried: nodeSet{}, slow: nodeSet{}, pruned: nodeSet{}, forged: nodeSet{}}
	f.handle = func(page *protocol.Proven) {
		if err := handle(page); err != nil {
			cancel(err)
		}
	}
	if settled != nil {
		var height uint64
		f.options = "&" + protocol.SettledParameter + "=1"
		f.settled = func(certificate *protocol.Certificate) {
			if certificate.Result.Height > height && ctx.Err() == nil {
				height = certificate.Result.Height
				if err := settled(certificate); err != nil {
					cancel(err)
				}
			}
		}
	}
	pause, began, first := roundPause, time.Now(), f.next
	for ctx.Err() == nil {
		if f.gone() {
			return f.whyGone()
		}
		l := f.choose()
		if l == nil {
			if len(f.tried) == 0 || f.next != first || time.Since(began) > maxRoundPause {
				pause = roundPause
			}
			sleep(ctx, pause)
			f.tried, pause, began, first = nodeSet{}, min(2*pause, maxRoundPause), time.Now(), f.next
			continue
		}
		f.blame(l, f.read(ctx, l))
	}
	return context.Cause(ctx)
}

// A stint is the time that a reader spends on one node. The reader pauses once
// every node has had a stint. The pause doubles while all nodes fail at once.
const roundPause, maxRoundPause = 100 * time.Millisecond, time.Second

type nodeSet map[int]bool

// feed is the state of one call to Follow.
type feed struct {
	client  *Client
	handle  func(*protocol.Proven)
	settled func(*protocol.Certificate) // or nil
	options string                      // appended to the query of each stream
	next    uint64
	time    protocol.Stamp // of the last entry handled, or of the last block that ends there
	window  time.Duration
	width   width
	tried   nodeSet // nodes that have had their stint since the feed was last seen to be current
	// These describe the next position. slow is the nodes that timed out while
	// sending it. pruned is the nodes that cannot supply it, and includes forged,
	// the nodes that sent a badly signed copy. doomed is when pruned became large
	// enough to start prunedPatience.
	slow, pruned, forged nodeSet
	doomed               time.Time
	pathless             error // of a node that has it, but cannot prove it
}

// choose returns the best node that is up and has not had its stint, or nil.
func (f *feed) choose() *link {
	c, now := f.client, time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sender.Refresh(now)
	for _, number := range c.sender.Ranked(now) {
		if c.sender.Node(number).Up && !f.tried[number] {
			return c.links[number]
		}
	}
	return nil
}

// blame notes why a node's stint ended.
func (f *feed) blame(l *link, err error) {
	f.tried[l.number] = true
	switch {
	case errors.Is(err, errRestrand):
		delete(f.tried, l.number)
	case errors.Is(err, errNoStrands):
		delete(f.tried, l.number)
		l.whole.Store(l.whole.Load().next(time.Now()))
	case protocol.CodeOf(err) == protocol.CodePruned:
		if f.pruned[l.number] = true; errors.Is(err, errPrunedPath) {
			f.pathless = err
		}
	case errors.Is(err, errBadCopy):
		f.pruned[l.number], f.forged[l.number] = true, true
	case errors.Is(err, errSlowPage), errors.Is(err, errLatePath):
		f.slow[l.number] = true
		f.width.flight /= 2 // the line may have narrowed
		limit := max(f.window, maxFeedWindow)
		if len(f.slow) >= f.client.sender.Vouchers() {
			limit = slowLineWindow
		}
		f.window = min(2*f.window, limit)
	case errors.Is(err, errFeedLags):
		f.window = min(2*f.window, maxFeedWindow)
	case errors.Is(err, errStintOver) && len(f.tried) >= max(f.client.sender.Vouchers(), 2):
		f.tried = nodeSet{} // take turns among the nearest few, one of which is honest
	}
}

// gone reports whether the next position is to be given up as pruned.
func (f *feed) gone() bool {
	c := f.client
	enough := len(c.links) + 1 - c.sender.Vouchers() // all relays
	c.mu.Lock()
	size := c.sender.FeedSize()
	c.mu.Unlock()
	// Nobody can give a position that the feed has yet to reach, so that time is not counted.
	if len(f.pruned) >= enough && f.next < size {
		f.doomed = cmp.Or(f.doomed, time.Now())
	} else {
		f.doomed = time.Time{}
	}
	return len(f.pruned) == len(c.links) || !f.doomed.IsZero() && time.Since(f.doomed) > prunedPatience
}

func (f *feed) whyGone() error {
	if len(f.forged) >= f.client.sender.Vouchers() {
		return fmt.Errorf("position %d: %w", f.next, protocol.Errorf(protocol.CodeBadSignature, "no node gives a validly signed copy of a bundle in the page from there"))
	}
	return fmt.Errorf("position %d: %w", f.next, cmp.Or[error](f.pathless, protocol.CodePruned.Err()))
}

// read follows one node until its stint ends. The feed has connections of its own, so
// that a slow handler holds up neither receipts nor heartbeats.
func (f *feed) read(ctx context.Context, l *link) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, roundTrip := f.target(l)
	opening := time.AfterFunc(f.window+4*roundTrip, cancel)
	s, err := l.openBraid(ctx, f.width.strands(l, roundTrip), f.options)
	if !opening.Stop() {
		if err == nil {
			s.close()
		}
		return errFeedLags
	} else if err != nil {
		return err
	}
	pages := make(chan pendingPage, pagesAhead())
	var failure error
	go func(next uint64, silence time.Duration) {
		defer close(pages)
		failure = readPages(ctx, s, next, silence, pages)
	}(f.next, 2*max(f.window, maxFeedWindow))
	defer func() {
		cancel()
		s.close()
		for pending := range pages { // draining lets the reader end
			<-pending // the page is dropped, and this only waits for its goroutine
		}
	}()

	f.width.begin(roundTrip)
	ramped := time.Now().Add(rampTrips * roundTrip)
	for behind := time.Duration(0); ; {
		target, roundTrip := f.target(l)
		window, before, due := f.window+roundTrip, f.time, f.due(l)
		claimed := f.client.claimed()
		began := time.Now()
		count, err := f.await(ctx, l, s, pages, window)
		if errors.Is(err, errLineEased) {
			continue
		} else if errors.Is(err, io.EOF) {
			err = failure
		}
		if err == nil && began.Before(ramped) && (count > 0 || s.amid()) {
			continue
		}
		// A reader that is behind must gain on the clock. Otherwise a node could
		// keep it behind by sending pages slowly.
		if errors.Is(err, os.ErrDeadlineExceeded) || err == nil && (f.next < target || f.time < due) && (f.time-before).Duration() <= window {
			if s.amid() {
				return errSlowPage
			}
			return errFeedLags
		} else if err != nil {
			return err
		}
		if f.next < claimed.size {
			f.client.seekProgress(progress{f.next, protocol.MaxStamp})
		} else if f.settled != nil && f.time < claimed.time {
			f.client.seekProgress(progress{f.next, f.time})
		}
		if f.next >= target {
			behind, f.tried = 0, nodeSet{}
		} else if behind += window; behind >= max(4*window, maxFeedWindow) && len(f.client.links) > 1 {
			return errStintOver // the node may be slow on purpose, so try another
		}
		// Shrink the window only if the reader is current or got several pages. On
		// a slow line, a shorter window might carry no page.
		if target > 0 && f.next >= target || count >= 4 {
			f.window = max(f.window/2, minFeedWindow)
		}
	}
}

// await handles pages until its waits for them add up to left, and returns how
// many it handled. It returns io.EOF if pages is closed.
func (f *feed) await(ctx context.Context, l *link, s braid, pages <-chan pendingPage, left time.Duration) (count int, err error) {
	timer := time.NewTimer(left)
	defer timer.Stop()
	for ; left > 0 && ctx.Err() == nil; count++ {
		began := time.Now()
		timer.Reset(left)
		select {
		case pending, ok := <-pages:
			if !ok {
				return count, io.EOF
			}
			waited := time.Since(began)
			left -= waited
			verdict := <-pending
			if verdict.err != nil {
				return count, verdict.err
			}
			run, failure := []*protocol.Proven{verdict.page}, error(nil)
			if _, doubted := verdict.page.Certificate.Doubted(f.client.genesis); doubted {
				run, failure = withArrived(verdict.page, pages)
				asked := time.Now()
				if err := l.anchorPages(ctx, run, lookupTimeout+f.window); err != nil {
					return count, asPruned(err)
				}
				left, count = left-time.Since(asked), count+len(run)-1
			}
			for _, page := range run {
				if ctx.Err() == nil {
					f.deliver(page)
				}
			}
			f.slow, f.pruned, f.forged, f.doomed, f.pathless = nodeSet{}, nodeSet{}, nodeSet{}, time.Time{}, nil
			if failure != nil {
				return count, failure
			} else if f.ease(l, waited) {
				return count, errLineEased
			} else if err := f.width.review(l, s); err != nil {
				return count, err
			}
		case <-timer.C:
			return count, f.width.review(l, s)
		case <-ctx.Done():
		}
	}
	return count, ctx.Err()
}

// deliver passes a page to the callbacks. A page with no entries stands for a
// CaughtUp frame.
func (f *feed) deliver(page *protocol.Proven) {
	if len(page.Entries) > 0 {
		page.NoteEditions(f.client.genesis)
		f.width.weigh(page)
		f.handle(page)
		f.next, f.time = page.End(), page.Entries[len(page.Entries)-1].Time
	}
	if result := &page.Certificate.Result; f.settled != nil && result.Size == f.next {
		// A path to the seam proves only the tree. The next entry gives the settled time.
		if _, doubted := page.Certificate.Doubted(f.client.genesis); !doubted {
			f.settled(page.Certificate)
		}
		f.time = max(f.time, result.Time)
	}
}

// due returns a block time that an honest node can deliver by now. It is zero
// if the reader does not follow the settled time, or starts past the feed's
// end.
func (f *feed) due(l *link) protocol.Stamp {
	if owed := l.owed(); f.settled != nil && f.next <= owed.size {
		return owed.time
	}
	return 0
}

var errLineEased = errors.New("the line is no longer so slow")

// ease shortens a window that a slow line stretched, once the last page shows
// that the line has recovered, and reports whether it did. Otherwise a node
// that hangs could stall the reader for the whole long window.
func (f *feed) ease(l *link, waited time.Duration) bool {
	stretched := f.window
	if stretched <= maxFeedWindow {
		return false
	}
	if target, _ := f.target(l); f.next >= target {
		f.window = maxFeedWindow
	} else if waited < f.window/4 {
		f.window = max(f.window/2, maxFeedWindow)
	}
	return f.window < stretched
}

// target returns the size that l owes, and the round trip to
// allow l. That is at most the median round trip, because a node can inflate
// its own.
func (f *feed) target(l *link) (uint64, time.Duration) {
	c, owed := f.client, l.owed()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sender.Refresh(time.Now())
	own := c.sender.Node(l.number).RoundTrip
	trips := []time.Duration{own}
	for number := range c.links {
		if other := c.sender.Node(number); other.Up && number != l.number {
			trips = append(trips, other.RoundTrip)
		}
	}
	slices.Sort(trips)
	return owed.size, min(own, trips[(len(trips)-1)/2])
}

// pendingPage gives a page once it has been verified.
type pendingPage chan pageVerdict

type pageVerdict struct {
	page *protocol.Proven
	err  error
}

// readPages asks for the feed and passes on pages that continue it exactly. It gets the handovers that
// a page needs first, so that the wait for them counts as a wait for the page.
func readPages(ctx context.Context, b braid, next uint64, silence time.Duration, pages chan<- pendingPage) error {
	if err := b.ask(next); err != nil {
		return err
	}
	for {
		s := b[protocol.StrandAt(next, len(b))]
		if err := s.conn.SetReadDeadline(time.Now().Add(silence)); err != nil {
			return err
		}
		frame, err := s.readUnverified(context.Background())
		if err != nil {
			return err
		}
		var start, end uint64
		var certificate *protocol.Certificate
		var verify func() pageVerdict
		switch frame := frame.(type) {
		case *protocol.Error:
			return b.refusal(frame)
		case *protocol.Page:
			start, end, certificate = frame.Start(), frame.End(), frame.Certificate
			verify = func() pageVerdict { return pageVerdict{&frame.Proven, s.verify(&frame.Proven)} }
		case *protocol.BundlePage:
			start, end, certificate = frame.Start, frame.Start+uint64(frame.Count), frame.Certificate
			verify = func() pageVerdict { return s.verifyBundlePage(frame) }
		case *protocol.CaughtUp:
			start, end, certificate = frame.Certificate.Result.Size, frame.Certificate.Result.Size, frame.Certificate
			verify = func() pageVerdict {
				return pageVerdict{&protocol.Proven{Certificate: frame.Certificate}, s.verifyCertificate(frame.Certificate)}
			}
		default:
			continue
		}
		if start != next {
			return b.astray(next)
		}
		if err := s.link.fetchCommitteeOf(ctx, certificate); err != nil {
			return forgeryError{err}
		}
		next = end
		pending := make(pendingPage, 1)
		go func() { pending <- verify() }()
		pages <- pending
	}
}

// verifyBundlePage is safe for concurrent use. No hash covers a bundle's
// signatures, so a bad signature is only this node's fault. The reader then
// asks the next node for the same positions.
func (s *connection) verifyBundlePage(frame *protocol.BundlePage) pageVerdict {
	page, err := frame.VerifyProof(s.network)
	if err != nil {
		return pageVerdict{err: forgeryError{err}}
	}
	if err := s.verifyCertificate(page.Certificate); err != nil {
		return pageVerdict{err: err}
	}
	if c := s.link.client; !c.config.SkipSignatures && !c.signatures.check(s.network, page) {
		return pageVerdict{err: errBadCopy}
	}
	return pageVerdict{page: page}
}
