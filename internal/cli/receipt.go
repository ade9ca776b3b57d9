package cli

import (
	"context"
	"fmt"
	"strings"

	"tidewater/protocol"
)

type receiptCommand struct {
	networkFlags
	ID string `arg:"" help:"The transaction's ID, in hex."`
}

func (*receiptCommand) Help() string {
	return examples(`tidewater receipt "$(jq -r .entry.id receipt.json)"`)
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
	receipt, err := session.Receipt(ctx, id)
	if err != nil {
		return err
	}
	return out.printJSON(receipt)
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
