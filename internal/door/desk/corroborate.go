package desk

import (
	"context"
	"slices"
	"time"

	"tidewater/protocol"
)

// A client that asks again after an operator's statement lacks the rest of the proof. It may reach no other operator.

const (
	// A stream remembers its last maxStated denied IDs.
	maxStated = 16
	// Each search for the others' statements opens connections to them, so all streams share a few a second.
	searchesPerSecond = 8
	searchTime        = 3 * time.Second
)

// corroborate gets the others' statements of those IDs that the client has lately had this operator's for. Only the tick of denials calls it.
func (c *Client) corroborate(ids []protocol.ID) {
	d := c.line.desk
	if d.config.Corroborate == nil || d.crowding.overloaded.Load() {
		return
	}
	for _, id := range ids[:min(len(ids), maxStated)] {
		if !slices.Contains(c.stated, id) {
			c.stated = append(c.stated[max(len(c.stated)+1-maxStated, 0):], id)
		} else if d.searches.Allow() {
			d.searching.Go(func() {
				ctx, cancel := context.WithTimeout(d.life, searchTime)
				defer cancel()
				d.config.Corroborate(ctx, id, func(part *protocol.NeverProof) { d.relay(c, part) })
			})
		}
	}
}
