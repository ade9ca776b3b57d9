package check

import (
	"cmp"
	"context"
	"slices"

	"tidewater/lab/record"
)

// judgeOwnOrder counts the well-behaved transactions that were placed ahead
// of an earlier one of the same client. It ignores transactions with no
// position. Each Stream counts as a separate client, and is promised its order.
// In format 1, the client must have marked one receipt of each swapped pair.
func (c *checker) judgeOwnOrder(ctx context.Context) error {
	return together(len(c.generators), func(g int) error {
		type sender struct {
			client int
			stream uint64
		}
		clients := make([]sender, len(c.frames[g]))
		err := record.Frames.Read(ctx, c.run.Generators[g], func(frame *record.Frame) error {
			if frame.Number < uint64(len(clients)) {
				clients[frame.Number] = sender{frame.Client, frame.Stream}
			}
			return nil
		})
		highest := map[sender]struct{ any, receipted, inOrder rowNumber }{} // by client
		var members []rowNumber
		var unmarked tally
		for frame, client := range clients {
			members = members[:0]
			for i := c.frames[g][frame]; i != noRow && client.client != 0; i = c.rows[i].nextInFrame {
				if int(i) < c.placed && c.rows[i].wellBehaved() {
					members = append(members, i)
				}
			}
			slices.SortFunc(members, func(a, b rowNumber) int { return cmp.Compare(c.rows[a].index, c.rows[b].index) })
			top := highest[client]
			for _, position := range members {
				receipted := c.rows[position].outcome == record.Receipted
				if position < top.any {
					c.countOwnInversion(c.rows[position].scheduled, receipted && position < top.receipted)
					if client.stream != 0 {
						c.violate(promiseUndisputed, 1, "position %d is ahead of position %d, an earlier call on its Stream", position, top.any)
					}
				}
				if c.rows[position].inOrder {
					if position < top.inOrder {
						unmarked.add(c.rows[position].sent)
					}
					top.inOrder = max(top.inOrder, position)
				}
				top.any = max(top.any, position)
				if receipted {
					top.receipted = max(top.receipted, position)
				}
			}
			highest[client] = top
		}
		if unmarked.count > 0 {
			c.fail("%d transactions passed an earlier one of their client, and neither receipt was marked; the first was sent at %v", unmarked.count, brief(unmarked.first))
		}
		return err
	})
}

func (c *checker) countOwnInversion(scheduled record.Time, bothReceipted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.figures(scheduled) {
		f.OwnOrderInversions++
		if bothReceipted {
			f.OwnOrderReceipted++
		}
	}
}
