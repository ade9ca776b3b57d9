package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater/protocol"
)

// wholeStint is how long a reader takes the whole feed before it asks for a selection again.
const wholeStint = 5 * time.Second

// errUnsigned says that a follower can get no signatures for a selection, or knows of none.
var errUnsigned = errors.New("no selection can be proved here")

// Select calls handle with the calls of one account or topic from a position on, in order and once each.
// It proves that none is missing, on the word of f+1 operators. Config.Relays must name followers, which
// need not be trusted. A selection may have no calls, and only move Next.
//
// Where too few operators can sign, as for history that they have pruned, Select reads the whole feed.
// It changes followers as needed and waits out outages. It returns when ctx ends, handle fails or the
// client closes, or once every node in turn has pruned the position, is no follower or gave a false proof.
func (c *Client) Select(ctx context.Context, selector protocol.Selector, from uint64, handle func(*protocol.Selection) error) error {
	switch {
	case len(c.config.Relays) == 0:
		return errNoFollowers
	case selector == protocol.Selector{}:
		return errors.New("make the selector with protocol.ByAccount or protocol.ByTopic")
	}
	ctx, release := c.scope(ctx)
	defer release()
	followers := rota{links: c.links, since: time.Now()}
	for {
		var selection *protocol.Selection
		err := followers.ask(ctx, func(l *link) (err error) {
			selection, err = l.selection(ctx, selector, from)
			return err
		})
		switch {
		case errors.Is(err, errUnsigned):
			if from, err = c.selectFromWhole(ctx, selector, from, handle); err != nil {
				return err
			}
		case err != nil:
			return fmt.Errorf("select from position %d: %w", from, err)
		case selection.Next == from:
			followers.idle(from)
			sleep(ctx, roundPause)
		default:
			followers.reach(selection.Time.Time())
			from = selection.Next
			if err := handle(selection); err != nil {
				return err
			}
		}
	}
}

// scope returns a context that also ends, with ErrClosed, when the client closes.
func (c *Client) scope(ctx context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })
	return ctx, func() { stop(); cancel(nil) }
}

// selection gets one, and verifies it.
func (l *link) selection(ctx context.Context, selector protocol.Selector, from uint64) (*protocol.Selection, error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.SelectionWait+lookupTimeout)
	defer cancel()
	var answer rawAnswer
	err := l.get(ctx, fmt.Sprintf("%s?%v&from=%d", protocol.SelectionPath, selector, from), &answer)
	if _, unknown := errors.AsType[unknownCallError](err); unknown || protocol.CodeOf(err) == protocol.CodeNotEnabled {
		return nil, errUnsigned
	} else if err != nil {
		return nil, err
	}
	for g := l.client.genesis; ; {
		known := g.Latest()
		selection, err := protocol.OpenSelection(g, answer, selector, from)
		switch {
		case err == nil || protocol.CodeOf(err) == protocol.CodeBehind: // the follower has yet to learn that a key is retired
			return selection, err
		case !errors.Is(err, protocol.ErrUnknownCommittee):
			return nil, forgeryError{err}
		}
		if err := l.fetchHandovers(ctx, l.lastWay(), func(latest *protocol.Genesis) bool { return latest == known }); err != nil {
			return nil, err
		}
	}
}

// selectFromWhole reads the whole feed for one stint, and returns where it got to.
func (c *Client) selectFromWhole(ctx context.Context, selector protocol.Selector, from uint64, handle func(*protocol.Selection) error) (next uint64, _ error) {
	began, over := time.Now(), errors.New("the stint is over")
	err := c.Follow(ctx, from, func(page *protocol.Proven) error {
		next = page.End()
		selection := &protocol.Selection{Next: next, Time: page.Entries[len(page.Entries)-1].Time}
		for entry, call := range page.All() {
			if selector.Matches(&call) {
				selection.Calls = append(selection.Calls, protocol.Selected{Entry: entry, Call: call})
			}
		}
		if err := handle(selection); err != nil || time.Since(began) < wholeStint {
			return err
		}
		return over
	})
	if errors.Is(err, over) {
		err = nil
	}
	return next, err
}
