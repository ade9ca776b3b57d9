package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"tidewater/client/sender"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

const (
	// A lookup goes to the best node first, and to all the others if that one
	// fails or takes lookupHedge longer than its round trips should.
	lookupHedge   = 200 * time.Millisecond
	lookupTimeout = 5 * time.Second
	// Asking all nodes draws on a budget, in which each request costs as much as
	// lookupCost transactions. When the budget is spent, each slow, down or busy
	// node only doubles the number of nodes asked.
	lookupCost = 10
	maxAnswer  = 1 << 20
)

// Receipt looks up the verified receipt of a transaction. CodeNotFound means
// that at least one honest node has no receipt yet. It does not prove that the
// transaction will never be ordered.
func (c *Client) Receipt(ctx context.Context, id protocol.ID) (*protocol.Receipt, error) {
	return lookup(ctx, c, "/v1/receipts/"+id.String(), func(l *link, receipt *protocol.Receipt) error {
		return l.verifyReceipt(ctx, receipt, id)
	})
}

// Find looks up an ordered call of either format, with its receipt and what proves that its account signed it.
func (c *Client) Find(ctx context.Context, id protocol.ID) (*protocol.Found, error) {
	return lookup(ctx, c, "/v1/transactions/"+id.String(), func(l *link, found *protocol.Found) error {
		if err := found.VerifyBody(c.genesis.Network()); err != nil {
			return err
		}
		return l.verifyReceipt(ctx, found.Receipt, id)
	})
}

// Transaction looks up the bytes of an ordered format 1 transaction, and their receipt.
func (c *Client) Transaction(ctx context.Context, id protocol.ID) (protocol.Tx, *protocol.Receipt, error) {
	found, err := c.Find(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	if found.Call != nil {
		return nil, nil, protocol.Errorf(protocol.CodeUnsupportedVersion, "%v is a call of a bundle, and has no bytes of its own: use Find", id)
	}
	return found.Transaction, found.Receipt, nil
}

// Certificate looks up a verified certificate of a feed that has at least size positions.
func (c *Client) Certificate(ctx context.Context, size uint64) (*protocol.Certificate, error) {
	return c.latestCertificate(ctx, func(result *protocol.Result) bool { return result.Size >= size })
}

// latestCertificate looks up a node's last certificate, and passes over those that are not recent enough.
func (c *Client) latestCertificate(ctx context.Context, recent func(*protocol.Result) bool) (*protocol.Certificate, error) {
	return lookup(ctx, c, protocol.CertificatePath, func(l *link, certificate *protocol.Certificate) error {
		if !recent(&certificate.Result) {
			return errors.New("it is an earlier certificate")
		}
		return l.verifyAnchored(ctx, certificate)
	})
}

// Expiries asks one node, by its place in Status, what can no longer be ordered. Nothing proves the answer.
func (c *Client) Expiries(ctx context.Context, node int) (*protocol.Expiries, error) {
	if node < 0 || node >= len(c.links) {
		return nil, fmt.Errorf("there is no node %d", node)
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	word := new(protocol.Expiries)
	if err := c.links[node].get(ctx, protocol.ExpiriesPath, word); err != nil {
		return nil, err
	}
	if err := word.Validate(); err != nil {
		return nil, forgeryError{err}
	}
	return word, nil
}

func (l *link) verifyReceipt(ctx context.Context, receipt *protocol.Receipt, id protocol.ID) error {
	if receipt.Entry.ID != id {
		return errors.New("it is the receipt of another transaction")
	}
	if err := receipt.VerifyProof(); err != nil {
		return err
	}
	return l.verifyAnchored(ctx, receipt.Certificate)
}

func (l *link) verifyAnchored(ctx context.Context, certificate *protocol.Certificate) error {
	if err := l.verifyCertificate(certificate); err != nil {
		return err
	}
	return l.anchor(ctx, certificate)
}

// lookup returns the first answer to a GET of path that passes verify.
func lookup[T any](ctx context.Context, c *Client, path string, verify func(*link, *T) error) (*T, error) {
	c.mu.Lock()
	nodes := c.sender.Ranked(time.Now())
	hedge := time.NewTicker(lookupHedge + 2*c.sender.Node(nodes[0]).RoundTrip)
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
	answers := make(chan answer, len(nodes))
	asking, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	asked := 0
	askUpTo := func(count int) {
		for ; asked < count; asked++ {
			go func(l *link) {
				value := new(T)
				err := l.get(asking, path, value)
				if err == nil {
					if err = verify(l, value); err != nil {
						err = forgeryError{err}
					}
				} else if sender.AboutTheClock(protocol.CodeOf(err)) {
					err = forgeryError{err} // it would pass for a verdict on the caller's transaction
				}
				answers <- answer{value, err}
			}(c.links[nodes[asked]])
		}
	}

	var codes []protocol.Code
	failures := map[protocol.Code]error{}
	counts := map[protocol.Code]int{}
	askUpTo(1)
	// The last f operators need not be waited for to learn that there is nothing.
	for len(codes) < len(nodes) && counts[protocol.CodeNotFound] <= len(nodes)-c.sender.Vouchers() {
		var code protocol.Code
		select {
		case a := <-answers:
			if a.err == nil {
				return a.value, nil
			}
			code = protocol.CodeOf(a.err)
			counts[code]++
			codes, failures[code] = append(codes, code), cmp.Or(failures[code], a.err)
		case <-hedge.C:
			// Probe the nodes, so that an idle client notices a hung door and leaves
			// it.
			c.mu.Lock()
			c.sender.Refresh(time.Now())
			c.mu.Unlock()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		switch {
		case asked == len(nodes):
		case code != 0 && code != protocol.CodeBusy, c.maySpread(len(nodes) - asked):
			askUpTo(len(nodes))
		default:
			askUpTo(min(2*asked, len(nodes)))
		}
	}
	// Return a code only if so many nodes gave it that one is honest. CodeBehind
	// is exempt, because a node says that about itself.
	if code := sender.Commonest(codes); code != 0 && code != protocol.CodeBehind && counts[code] < c.sender.Vouchers() {
		return nil, fmt.Errorf("too few of %d nodes could answer: %v", len(nodes), cmp.Or(failures[0], failures[code])) //nolint:errorlint // The code is unproven.
	} else if code != 0 {
		return nil, fmt.Errorf("no node that answered has it: %w", failures[code])
	}
	return nil, fmt.Errorf("none of %d nodes answered: %w", len(nodes), failures[0])
}

// maySpread reports whether the budget allows asking this many more nodes, and
// if so charges it.
func (c *Client) maySpread(nodes int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lookups.Take(time.Since(c.began), lookupCost*nodes, advice.BudgetRate)
}

// rawAnswer is a value that takes an answer as it is.
type rawAnswer []byte

// get decodes the JSON answer to a GET into value.
func (l *link) get(ctx context.Context, path string, value any) error {
	return l.call(ctx, http.MethodGet, path, nil, value)
}

// call makes a request where the stream is. If the stream moves meanwhile, so does the request.
func (l *link) call(ctx context.Context, method, path string, body []byte, value any) error {
	for {
		w := l.lastWay()
		attempt, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(w.inUse, cancel)
		err := l.callBy(attempt, w, method, path, body, value)
		if cancel(); stop() || err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func (l *link) callBy(ctx context.Context, w *way, method, path string, body []byte, value any) error {
	door := w.door
	request, err := http.NewRequestWithContext(ctx, method, door+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = l.headerFor(door)
	response, err := w.http.Do(request)
	if err != nil {
		return fmt.Errorf("%s: %w", door, bare(err))
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusAccepted {
		return fmt.Errorf("%s: %w", door, explain(response))
	}
	// An answer that is cut off is no forgery.
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err != nil {
		return fmt.Errorf("%s: %w", door, bare(err))
	}
	if raw, wanted := value.(*rawAnswer); wanted {
		*raw = answer
	} else if err := json.Unmarshal(answer, value); err != nil {
		return fmt.Errorf("%s: %w", door, forgeryError{err})
	}
	return nil
}
