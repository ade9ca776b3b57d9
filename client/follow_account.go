package client

import (
	"context"
	"errors"
	"fmt"

	"tidewater/protocol"
)

// FollowAccount calls handle with one account's calls from a position on, in order and once each.
// It needs Config.Relays to name followers. Every call is verified, but nothing proves that a
// follower left none out: only Follow proves that. A page may have no calls, and only move Next.
//
// It changes followers as needed and waits out outages. It returns when ctx ends, handle fails or
// the client closes, or once every node in turn has pruned the position, is no follower or gave a false proof.
func (c *Client) FollowAccount(ctx context.Context, account protocol.PublicKey, from uint64, handle func(*protocol.AccountPage) error) error {
	if len(c.config.Relays) == 0 {
		return errors.New("only followers filter the feed, so name some in Config.Relays")
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })()
	for node, useless := 0, 0; ctx.Err() == nil; {
		page, lasting, err := c.links[node].accountPage(ctx, account, from)
		if useless++; !lasting {
			useless = 0
		}
		switch {
		case useless == len(c.links):
			return fmt.Errorf("no follower gives the account's calls from position %d: %w", from, err)
		case err != nil:
			if node = (node + 1) % len(c.links); node == 0 {
				sleep(ctx, maxRoundPause)
			}
		case page.Next == from:
			sleep(ctx, roundPause)
		default:
			from = page.Next
			if err := handle(page); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}

// accountPage gets one verified page. lasting means that asking this node again would not help.
func (l *link) accountPage(ctx context.Context, account protocol.PublicKey, from uint64) (page *protocol.AccountPage, lasting bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.AccountWait+lookupTimeout)
	defer cancel()
	page = new(protocol.AccountPage)
	if err := l.get(ctx, fmt.Sprintf("%s?account=%s&from=%d", protocol.CallsPath, account, from), page); err != nil {
		code := protocol.CodeOf(err)
		return nil, code == protocol.CodePruned || code == protocol.CodeNotFound, err
	}
	if err := page.VerifyProofs(l.client.genesis.Network(), account, from); err != nil {
		return nil, true, forgeryError{err}
	}
	for _, found := range page.Calls {
		if err := l.fetchCommitteeOf(ctx, found.Receipt.Certificate); err != nil {
			return nil, false, err
		}
		if err := l.verifyCertificate(found.Receipt.Certificate); err != nil {
			return nil, true, forgeryError{err}
		}
	}
	return page, false, nil
}
