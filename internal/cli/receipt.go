package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"tidewater/internal/config"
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

type verifyCommand struct {
	genesisFlag
	File        string  `arg:"" help:"The receipt, or - for standard input."`
	Transaction *string `placeholder:"HEX" help:"Fail unless it is the receipt of this signed transaction."`
}

func (*verifyCommand) Help() string {
	return examples("tidewater verify receipt.json", "tidewater submit hello | tidewater verify -")
}

func (c *verifyCommand) Run(out *console) error {
	g, err := c.load()
	if err != nil {
		return err
	}
	text, err := config.ReadText(c.File)
	if err != nil {
		return err
	}
	var receipt protocol.Receipt
	if err := json.Unmarshal(text, &receipt); err != nil {
		return fmt.Errorf("%s is not a receipt: %w", c.File, config.ExplainJSON(text, err))
	}
	if err := receipt.Verify(g); errors.Is(err, protocol.ErrUnknownCommittee) {
		return fmt.Errorf("cannot tell whether %s is true or forged: %w", c.File, err)
	} else if err != nil {
		return fmt.Errorf("%s is NOT a valid receipt of network %s: %w", c.File, g.Name, err)
	}
	if c.Transaction != nil {
		id, err := signedID(g, *c.Transaction)
		if err != nil {
			return fmt.Errorf("--transaction: %w", err)
		}
		if id != receipt.Entry.ID {
			return fmt.Errorf("%s is the receipt of %s, NOT of this transaction, %s", c.File, receipt.Entry.ID, id)
		}
	}
	_, err = fmt.Fprintf(out.out, "valid: %s\n", summarize(g, &receipt))
	return err
}

// signedID returns the ID of a transaction in hex. The ID leaves out the signature, so that is checked here.
func signedID(g *protocol.Genesis, text string) (id protocol.ID, err error) {
	var tx protocol.Tx
	if err := tx.UnmarshalText([]byte(bareHex(text))); err != nil {
		return id, err
	}
	if err := g.ValidateTx(tx); err != nil {
		return id, err
	}
	if id = tx.ID(g.Network()); !tx.Verify(g.Network(), id) {
		return id, protocol.CodeBadSignature.Err()
	}
	return id, nil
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
