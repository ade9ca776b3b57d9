package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"tidewater/protocol"
)

var errFeedEnds = errors.New("the feed ends")

// cursor reads the feed on demand.
type cursor struct {
	next uint64 // the position to be read
	page *protocol.Proven
	pull func() (*protocol.Proven, bool)
	stop func()
	err  error
	// verifier, unless nil, checks the signatures of each page's bundles.
	verifier *protocol.TxVerifier
}

func newCursor(ctx context.Context, feed Feed, from uint64, verifier *protocol.TxVerifier) *cursor {
	c := &cursor{next: from, verifier: verifier}
	c.pull, c.stop = iter.Pull(func(yield func(*protocol.Proven) bool) {
		c.err = feed(ctx, from, func(page *protocol.Proven) error {
			if c.verifier != nil {
				if err := page.VerifyBundles(c.verifier); err != nil {
					return err // no certificate covers bundles' signatures, so this is no violation
				}
			}
			if !yield(page) {
				return errFeedEnds
			}
			return nil
		})
	})
	return c
}

func (c *cursor) close() {
	if c != nil {
		c.stop()
	}
}

// peek returns the next entry with its unit, or nil if that is at limit.
func (c *cursor) peek(limit uint64) (*protocol.Entry, protocol.Unit, error) {
	if c.next >= limit {
		return nil, nil, nil
	}
	for c.page == nil || c.next >= c.page.End() {
		var ok bool
		if c.page, ok = c.pull(); !ok {
			return nil, nil, fmt.Errorf("read the feed at position %d: %w", c.next, cmp.Or(c.err, errFeedEnds))
		}
	}
	i := c.next - c.page.Start()
	return &c.page.Entries[i], c.page.Bodies().Unit(int(i)), nil
}

// entries reads the rest of a page, up to limit.
func (c *cursor) entries(limit uint64) ([]protocol.Entry, error) {
	if entry, _, err := c.peek(limit); entry == nil {
		return nil, err
	}
	from := c.next
	c.next = min(limit, c.page.End())
	return c.page.Entries[from-c.page.Start() : c.next-c.page.Start()], nil
}
