package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"iter"
	"strconv"

	"tidewater/protocol"
)

type feedCommand struct {
	networkFlags
	From    uint64              `help:"The first position to print."`
	Count   uint64              `short:"n" help:"Stop after this many calls (default: follow until Ctrl-C)."`
	Account *protocol.PublicKey `placeholder:"KEY" xor:"selector" help:"Print only the calls that this public key signed, with proof that none is missing. It needs a follower in --via."`
	Topic   *uint16             `placeholder:"N" xor:"selector" help:"Do the same for the calls whose payloads begin with this 16-bit big-endian number."`
	Text    bool                `help:"Print payloads as text, not hex. Bytes that are not UTF-8 are replaced."`
}

func (*feedCommand) Help() string {
	return examples("tidewater feed --text", "tidewater feed --from 5000 --count 100 | jq -r .payload", "tidewater feed --via http://127.0.0.1:7103 --topic 7")
}

var errEnough = errors.New("enough calls are printed")

func (c *feedCommand) Run(ctx context.Context, out *console) error {
	selector, selects := c.selector()
	if selects && len(c.Via) == 0 {
		return errors.New("only followers filter the feed, so name one with --via; tidewater follow runs one")
	}
	session, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	lines, printed := feedLines{text: c.Text}, uint64(0)
	show := func(calls iter.Seq2[protocol.Entry, protocol.Call]) error {
		var end error
		for entry, call := range calls {
			lines.add(&entry, &call)
			if printed++; printed == c.Count {
				end = errEnough
				break
			}
		}
		_, err := lines.buffer.WriteTo(out.out)
		return cmp.Or(err, end)
	}
	if selects {
		err = session.Select(ctx, selector, c.From, func(selection *protocol.Selection) error { return show(selection.All()) })
	} else {
		err = session.Follow(ctx, c.From, func(page *protocol.Proven) error { return show(page.All()) })
	}
	if errors.Is(err, errEnough) || (ctx.Err() != nil && c.Count == 0) {
		return nil
	}
	return err
}

func (c *feedCommand) selector() (_ protocol.Selector, given bool) {
	switch {
	case c.Account != nil:
		return protocol.ByAccount(*c.Account), true
	case c.Topic != nil:
		return protocol.ByTopic(*c.Topic), true
	}
	return protocol.Selector{}, false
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
