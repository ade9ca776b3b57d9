package client

import (
	"context"
	"fmt"

	"tidewater/protocol"
)

// FollowAccount calls handle with one account's calls and their receipts from a position on, in order and once each.
// It needs Config.Relays to name followers. Every call is verified, but nothing proves that a follower left none
// out: Select proves that. In return it passes over the past far faster. A page may have no calls, and only move Next.
//
// It changes followers as needed and waits out outages. It returns when ctx ends, handle fails or
// the client closes, or once every node in turn has pruned the position, is no follower or gave a false proof.
func (c *Client) FollowAccount(ctx context.Context, account protocol.PublicKey, from uint64, handle func(*protocol.AccountPage) error) error {
	if len(c.config.Relays) == 0 {
		return errNoFollowers
	}
	ctx, release := c.scope(ctx)
	defer release()
	for followers := (rota{links: c.links}); ; {
		var page *protocol.AccountPage
		err := followers.ask(ctx, func(l *link) (err error) {
			page, err = l.accountPage(ctx, account, from)
			return err
		})
		switch {
		case err != nil:
			return fmt.Errorf("the account's calls from position %d: %w", from, err)
		case page.Next == from:
			sleep(ctx, roundPause)
		default:
			from = page.Next
			if err := handle(page); err != nil {
				return err
			}
		}
	}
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
			return nil, err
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
