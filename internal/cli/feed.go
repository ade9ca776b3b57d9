package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"strconv"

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

var errEnough = errors.New("enough positions are printed")

func (c *feedCommand) Run(ctx context.Context, out *console) error {
	session, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	lines := feedLines{text: c.Text}
	err = session.Follow(ctx, c.From, func(page *protocol.Proven) error {
		var end error
		for entry, call := range page.All() {
			if lines.add(&entry, &call); entry.Position-c.From+1 == c.Count {
				end = errEnough
				break
			}
		}
		_, err := lines.buffer.WriteTo(out.out)
		return cmp.Or(err, end)
	})
	if errors.Is(err, errEnough) || (ctx.Err() != nil && c.Count == 0) {
		return nil
	}
	return err
}

// feedLines writes JSON by hand, since encoding/json cannot keep up with a burst.
type feedLines struct {
	text     bool
	buffer   bytes.Buffer
	time     protocol.Stamp
	timeText string
}

func (l *feedLines) add(entry *protocol.Entry, call *protocol.Call) {
	if l.timeText == "" || entry.Time != l.time {
		l.time, l.timeText = entry.Time, entry.Time.Time().Format(milliseconds)
	}
	b := strconv.AppendUint(append(l.buffer.AvailableBuffer(), `{"position":`...), entry.Position, 10)
	b = strconv.AppendUint(append(b, `,"batch":`...), entry.Batch, 10)
	b = append(append(b, `,"time":"`...), l.timeText...)
	b = hex.AppendEncode(append(b, `","id":"`...), entry.ID[:])
	b = hex.AppendEncode(append(b, `","account":"`...), call.Account[:])
	b = strconv.AppendUint(append(b, `","nonce":"`...), call.Nonce, 10)
	l.buffer.Write(append(b, `","payload":`...))
	if l.text {
		encoder := json.NewEncoder(&l.buffer)
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(string(call.Payload)) // a string into memory cannot fail
		l.buffer.Truncate(l.buffer.Len() - len("\n"))
	} else {
		l.buffer.Write(append(hex.AppendEncode(append(l.buffer.AvailableBuffer(), '"'), call.Payload), '"'))
	}
	l.buffer.WriteString("}\n")
}
