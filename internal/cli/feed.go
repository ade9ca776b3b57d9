package cli

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"

	"tidewater/protocol"
)

type feedCommand struct {
	networkFlags
	From  uint64 `help:"The first position to print."`
	Count uint64 `short:"n" help:"Stop after this many positions (default: follow until Ctrl-C)."`
	Text  bool   `help:"Print payloads as text, not hex. Bytes that are not UTF-8 are replaced."`
}

func (*feedCommand) Help() string {
	return examples("tidewater feed --text", "tidewater feed --from 5000 --count 100 | jq -r .payload")
}

type feedLine struct {
	Position uint64             `json:"position"`
	Batch    uint64             `json:"batch"`
	Time     string             `json:"time"`
	ID       protocol.ID        `json:"id"`
	Account  protocol.PublicKey `json:"account"`
	Nonce    uint64             `json:"nonce,string"`
	Payload  string             `json:"payload"`
}

var errEnough = errors.New("enough positions are printed")

func (c *feedCommand) Run(ctx context.Context, out *console) error {
	session, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	buffer := bufio.NewWriterSize(out.out, 1<<16)
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	err = session.Follow(ctx, c.From, func(page *protocol.Proven) error {
		for i, entry := range page.Entries {
			if err := encoder.Encode(c.line(entry, page.Txs[i])); err != nil {
				return err
			}
			if entry.Position-c.From+1 == c.Count {
				return errEnough
			}
		}
		return buffer.Flush()
	})
	if errors.Is(err, errEnough) || (ctx.Err() != nil && c.Count == 0) {
		return buffer.Flush()
	}
	return err
}

func (c *feedCommand) line(entry protocol.Entry, tx protocol.Tx) feedLine {
	line := feedLine{
		Position: entry.Position, Batch: entry.Batch, Time: entry.Time.Time().Format(milliseconds),
		ID: entry.ID, Account: tx.Account(), Nonce: tx.Nonce(),
	}
	if c.Text {
		line.Payload = string(tx.Payload())
	} else {
		line.Payload = hex.EncodeToString(tx.Payload())
	}
	return line
}
