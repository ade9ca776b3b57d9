package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"tidewater/protocol"
)

const (
	// A lookup goes to the best node first, and to all the others if that one
	// fails or takes lookupHedge longer than its round trips should.
	lookupHedge   = 200 * time.Millisecond
	lookupTimeout = 5 * time.Second
	maxAnswer     = 1 << 20
)

// Receipt looks up the verified receipt of a transaction. CodeNotFound means
// that no node which answered knows of one yet; it does not prove that the
// transaction will never be ordered.
func (c *Client) Receipt(ctx context.Context, id protocol.ID) (*protocol.Receipt, error) {
	return lookup(ctx, c, "/v1/receipts/"+id.String(), func(receipt *protocol.Receipt) error {
		return c.verifyReceipt(receipt, id)
	})
}

// Transaction looks up the bytes of an ordered transaction, and their receipt.
func (c *Client) Transaction(ctx context.Context, id protocol.ID) (protocol.Tx, *protocol.Receipt, error) {
	receipt, err := c.Receipt(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	page, err := lookup(ctx, c, fmt.Sprintf("/v1/feed?from=%d&limit=1", receipt.Entry.Position), func(page *protocol.Proven) error {
		if len(page.Entries) != 1 || len(page.Txs) != 1 || page.Entries[0] != receipt.Entry {
			return errors.New("it is not the transaction that was asked for")
		}
		return page.VerifyProof(c.genesis.Network()) // which ties the bytes to the receipt's entry
	})
	if err != nil {
		return nil, nil, err
	}
	return page.Txs[0], receipt, nil
}

func (c *Client) verifyReceipt(receipt *protocol.Receipt, id protocol.ID) error {
	if receipt.Entry.ID != id {
		return errors.New("it is the receipt of another transaction")
	}
	if err := receipt.VerifyProof(); err != nil {
		return err
	}
	return c.config.Certificates.Verify(receipt.Certificate)
}

// lookup returns the first answer to a GET of path that passes verify.
func lookup[T any](ctx context.Context, c *Client, path string, verify func(*T) error) (*T, error) {
	c.mu.Lock()
	now := time.Now()
	links := c.ranked(now, c.view(now))
	hedge := time.NewTimer(lookupHedge + 2*links[0].roundTrip)
	closed := c.closed
	c.mu.Unlock()
	defer hedge.Stop()
	if closed {
		return nil, ErrClosed
	}

	type answer struct {
		value *T
		err   error
	}
	answers := make(chan answer, len(links))
	asking, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	asked := 0
	askUpTo := func(count int) {
		for ; asked < count; asked++ {
			go func(l *link) {
				value := new(T)
				err := l.get(asking, path, value)
				if err == nil {
					if err = verify(value); err != nil {
						err = forgeryError{err}
					}
				}
				answers <- answer{value, err}
			}(links[asked])
		}
	}

	var codes []protocol.Code
	var failure error
	notFound := 0
	askUpTo(1)
	// The last f operators need not be waited for to learn that there is nothing.
	for len(codes) < len(links) && notFound <= len(links)-c.vouchers() {
		select {
		case a := <-answers:
			if a.err == nil {
				return a.value, nil
			}
			code := protocol.CodeOf(a.err)
			if code == protocol.CodeNotFound {
				notFound++
			}
			codes, failure = append(codes, code), cmp.Or(failure, a.err)
		case <-hedge.C:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		askUpTo(len(links))
	}
	if code := commonest(codes); code != 0 {
		return nil, protocol.Errorf(code, "no node that answered has it: %s", code.Err().Message)
	}
	return nil, fmt.Errorf("none of %d nodes answered: %w", len(links), failure)
}

// get decodes the JSON answer to a GET into value.
func (l *link) get(ctx context.Context, path string, value any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, l.url+path, nil)
	if err != nil {
		return err
	}
	response, err := l.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err != nil {
		return err
	}
	if response.StatusCode == http.StatusOK {
		if err := json.Unmarshal(body, value); err != nil {
			return forgeryError{err}
		}
		return nil
	}
	var failure struct{ Error *protocol.Error }
	if json.Unmarshal(body, &failure) != nil || failure.Error == nil || failure.Error.Final() {
		return fmt.Errorf("%s answered %s", l.url, response.Status)
	}
	return failure.Error
}
