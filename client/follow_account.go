package client

import (
	"context"
	"fmt"

	"tidewater/protocol"
)

// FollowAccount calls handle with one account's calls and their receipts from a position on, in order and once each.
// It proves that none is missing as Select does, at the same cost, and returns as Select does. Config.Relays must
// name followers. A page may have no calls, and only move Next.
func (c *Client) FollowAccount(ctx context.Context, account protocol.PublicKey, from uint64, handle func(*protocol.AccountPage) error) error {
	ctx, release := c.scope(ctx)
	defer release()
	followers := rota{links: c.links}
	return c.Select(ctx, protocol.ByAccount(account), from, func(selection *protocol.Selection) error {
		for wanted := selection.Calls; ; {
			page := &protocol.AccountPage{Next: selection.Next}
			if len(wanted) > 0 {
				err := followers.ask(ctx, func(l *link) (err error) {
					page.Calls, err = l.receiptsOf(ctx, account, wanted)
					return err
				})
				if err != nil {
					return fmt.Errorf("the account's calls from position %d: %w", wanted[0].Entry.Position, err)
				}
			}
			if wanted = wanted[len(page.Calls):]; len(wanted) > 0 {
				page.Next = wanted[0].Entry.Position
			}
			if err := handle(page); err != nil || len(wanted) == 0 {
				return err
			}
		}
	})
}

// receiptsOf returns the first few of an account's selected calls, with their receipts.
func (l *link) receiptsOf(ctx context.Context, account protocol.PublicKey, wanted []protocol.Selected) ([]protocol.Found, error) {
	first := wanted[0].Entry.Position
	page, err := l.accountPage(ctx, account, first)
	if err != nil {
		return nil, err
	}
	count := 0
	for count < min(len(page.Calls), len(wanted)) && page.Calls[count].Receipt.Entry.Position == wanted[count].Entry.Position {
		count++
	}
	switch {
	case count > 0:
		return page.Calls[:count], nil
	case page.Next > first:
		return nil, forgeryError{fmt.Errorf("it leaves out the call at position %d", first)}
	}
	return nil, fmt.Errorf("the follower has yet to reach position %d", first)
}

// accountPage gets one, and verifies it.
func (l *link) accountPage(ctx context.Context, account protocol.PublicKey, from uint64) (*protocol.AccountPage, error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.AccountWait+lookupTimeout)
	defer cancel()
	page := new(protocol.AccountPage)
	if err := l.get(ctx, fmt.Sprintf("%s?account=%s&from=%d", protocol.CallsPath, account, from), page); err != nil {
		return nil, err
	}
	if err := page.VerifyProofs(l.client.genesis.Network(), account, from); err != nil {
		return nil, forgeryError{err}
	}
	for _, found := range page.Calls {
		if err := l.fetchCommitteeOf(ctx, found.Receipt.Certificate); err != nil {
			return nil, asPruned(err)
		}
		if err := l.verifyCertificate(found.Receipt.Certificate); err != nil {
			return nil, forgeryError{err}
		}
		if err := l.anchor(ctx, found.Receipt.Certificate); err != nil {
			return nil, err
		}
	}
	return page, nil
}
