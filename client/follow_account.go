package client

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"tidewater/protocol"
)

// receiptsAtOnce is how many receipts FollowAccount asks for at a time.
const receiptsAtOnce = 16

// FollowAccount is Select for one account, with each call's receipt and signature. Those
// take a request and several kilobytes for each call, so use Select unless you need them.
func (c *Client) FollowAccount(ctx context.Context, account protocol.PublicKey, from uint64, handle func(*protocol.AccountPage) error) error {
	ctx, release := c.scope(ctx)
	defer release()
	followers := rota{links: c.links}
	return c.Select(ctx, protocol.ByAccount(account), from, func(selection *protocol.Selection) error {
		for calls := selection.Calls; ; {
			page := &protocol.AccountPage{Calls: make([]protocol.Found, min(len(calls), protocol.MaxAccountCalls)), Next: selection.Next}
			if err := followers.ask(ctx, func(l *link) error { return l.findAll(ctx, calls, page.Calls) }); err != nil {
				return fmt.Errorf("the receipts before position %d: %w", selection.Next, err)
			}
			if calls = calls[len(page.Calls):]; len(calls) > 0 {
				page.Next = calls[0].Entry.Position
			}
			if err := handle(page); err != nil || len(calls) == 0 {
				return err
			}
		}
	})
}

// findAll fills in what found lacks of the first calls.
func (l *link) findAll(ctx context.Context, calls []protocol.Selected, found []protocol.Found) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(receiptsAtOnce)
	for i := range found {
		if found[i].Receipt == nil {
			group.Go(func() (err error) {
				found[i], err = l.findAt(ctx, &calls[i].Entry)
				return err
			})
		}
	}
	return group.Wait()
}

func (l *link) findAt(ctx context.Context, entry *protocol.Entry) (found protocol.Found, _ error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	err := l.get(ctx, fmt.Sprint("/v1/positions/", entry.Position), &found)
	if protocol.CodeOf(err) == protocol.CodeNotFound {
		err = errors.New("the node has yet to reach the position")
	}
	if err != nil {
		return protocol.Found{}, err
	}
	if err = found.VerifyBody(l.client.genesis.Network()); err == nil {
		err = found.Receipt.VerifyProof()
	}
	if err == nil {
		if err := l.fetchCommitteeOf(ctx, found.Receipt.Certificate); err != nil {
			return protocol.Found{}, err
		}
		err = l.verifyReceipt(found.Receipt, entry.ID)
	}
	if err != nil {
		return protocol.Found{}, forgeryError{err}
	}
	return found, nil
}
