package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"tidewater/client"
	"tidewater/protocol"
)

type receiptCommand struct {
	networkFlags
	ID    string `arg:"" help:"The transaction's ID, in hex."`
	Wait  bool   `xor:"outcome" help:"If it has no receipt yet, wait for one, or for the proof that there will be none."`
	Never bool   `xor:"outcome" help:"Wait for the proof that it will never be ordered, and print that proof. Fail if it has a position."`
}

func (*receiptCommand) Help() string {
	return examples(`tidewater receipt "$(jq -r .entry.id receipt.json)"`, `tidewater receipt --never "$ID" > proof.json`)
}

func (c *receiptCommand) Run(ctx context.Context, out *console) error {
	var id protocol.ID
	if err := id.UnmarshalText([]byte(bareHex(c.ID))); err != nil {
		return fmt.Errorf("%.80q is not a transaction's ID: %w", c.ID, err)
	}
	session, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	find := session.Receipt
	if c.Wait || c.Never {
		find = session.Await
	}
	receipt, err := find(ctx, id)
	switch never, proven := errors.AsType[*client.NeverError](err); {
	case proven && c.Never:
		return out.printJSON(never.Proof)
	case !id.InBundle() && (proven || protocol.CodeOf(err) == protocol.CodeNotFound):
		return fmt.Errorf("%w (if this is a receipt's ref, give its id instead)", err)
	case err != nil:
		return err
	case c.Never:
		return fmt.Errorf("%s has position %d", id, receipt.Entry.Position)
	}
	out.warn(sharedRef(ctx, session, receipt.Entry))
	return out.printJSON(receipt)
}

// sharedRef warns that the ID of a bundle's first call is also the ref in the receipts of its other calls.
func sharedRef(ctx context.Context, session *client.Client, entry protocol.Entry) string {
	if !entry.ID.InBundle() || protocol.Ref(entry.ID) != entry.Ref {
		return ""
	}
	calls := "every call of its bundle"
	if found, err := session.Find(ctx, entry.ID); err == nil && found.Call != nil {
		count := uint64(found.Call.Header.CallCount())
		if count == 1 {
			return ""
		}
		calls = fmt.Sprintf("all %d calls of its bundle, at positions %d to %d", count, entry.Position, entry.Position+count-1)
	}
	return fmt.Sprintf("%s is also the ref of %s. This shows the first; for another, give its receipt's id", entry.ID, calls)
}

func summarize(g *protocol.Genesis, receipt *protocol.Receipt) string {
	entry := receipt.Entry
	return fmt.Sprintf("%s has position %d (batch %d) at %s, signed by %d of %d operators",
		entry.ID, entry.Position, entry.Batch, entry.Time.Time().Format(milliseconds), len(receipt.Certificate.Votes), g.N())
}

// milliseconds is time.RFC3339 with three decimals.
const milliseconds = "2006-01-02T15:04:05.000Z07:00"

// bareHex drops the spaces, line ends and 0x that come with pasted hex.
func bareHex(text string) string {
	return strings.TrimPrefix(strings.Join(strings.Fields(text), ""), "0x")
}
