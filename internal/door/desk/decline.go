package desk

import (
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// In an overload nearly every refusal is of a frame that the door has left unchecked. That is
// decided once, by its first ID. No other ID is looked for anywhere, or put into any table.

// locateDeclined finds the position of the first ID of each Decline event.
func (j *judge) locateDeclined(batch *deskapi.Batch) {
	ids := batch.IDs
	j.ids = j.ids[:0]
	for i := 0; len(ids) > 0; i++ {
		switch event := &batch.Events[i]; event.Kind {
		case deskapi.Decline:
			j.ids = append(j.ids, ids[:min(event.Count, 1)]...)
			fallthrough
		case deskapi.Watch, deskapi.Release:
			ids = ids[event.Count:]
		}
	}
	j.locate()
	j.declined = append(j.declined[:0], j.positions...)
}

// decline answers a frame that the door left unchecked. position is that of its first ID.
func (j *judge) decline(event *deskapi.Event, ids []protocol.ID, position uint64) {
	c, code := j.line.client(event), protocol.CodeBusy
	if j.state.Behind != "" {
		code = protocol.CodeBehind
	}
	if position < j.head.Size {
		ids = j.answerFinal(c, event, ids)
	}
	for _, id := range ids {
		j.refuse(id, code)
	}
	j.sendRefusals(c)
	if event.Flags&deskapi.Receipts != 0 {
		j.watchRefused(c, ids, j.stamp(event))
	}
}

// answerFinal is for a repeat of a frame that has been ordered. It returns the IDs that are neither final nor expired.
func (j *judge) answerFinal(c *Client, event *deskapi.Event, ids []protocol.ID) (rest []protocol.ID) {
	stamp, positions := j.stamp(event), make([]uint64, len(ids))
	j.desk.config.Backend.Positions(ids, positions)
	for i, id := range ids {
		if fate := j.fateOf(id.Expiry(), positions[i], stamp); fate == placed || fate == expired {
			j.turnDown(c, id, positions[i], fate, stamp, event.Flags&deskapi.Receipts != 0)
		} else {
			rest = append(rest, id)
		}
	}
	return rest
}

// watchRefused has c sent the receipts of a refused frame, should other operators have admitted it.
func (j *judge) watchRefused(c *Client, ids []protocol.ID, stamp protocol.Stamp) {
	if len(ids) > 0 && !c.gone {
		j.desk.watches.addRefused(c, ids, stamp+refusedWatch)
		c.attend()
	}
}
