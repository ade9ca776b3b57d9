package desk

import "tidewater/protocol"

// This is the part of a judge that begins watches and lookups. A bundle has one, by its own ID.

// watched is a watch that this batch began.
type watched struct {
	client *Client
	// forgotten says that the backend may not know the ID though the archive has it.
	forgotten bool
	// asked says that its client has had no refusal, and waits for an answer.
	asked bool
}

// lookUp refuses a client that asks faster than the node can look. One that does not read is cut off in the end.
func (j *judge) lookUp(c *Client, l lookup, prompt bool) {
	if !c.roomForLookups() && c.marks < pageMarks {
		j.refuse(l.id, protocol.CodeLimit)
		return
	}
	c.lookUp(l, prompt)
}

// watch answers a Watch frame.
func (j *judge) watch(c *Client, ids []protocol.ID) {
	furthest := j.state.Clock + j.desk.config.Genesis.Params.MaxExpiry + watchGrace
	for _, id := range ids {
		switch {
		case id.UnitExpiry() > furthest:
			j.refuseTooFar(id)
		case lapsed(id, j.head.Time):
			j.lookUp(c, lookup{id: id, hint: NoPosition, orElse: protocol.CodeExpired}, false)
		case c.screened() && j.desk.deniable(j.state, id): // it can get no new position, so it needs no watch
			j.lookUp(c, lookup{id: id, hint: NoPosition, orElse: protocol.CodeExpired}, true)
		case c.never && id.UnitExpiry() < j.state.Clock+neverLead && (j.state.Notary != nil || j.desk.config.Gather != nil):
			j.await(c, id, asked, j.state.Behind != "")
			j.lookUp(c, lookup{id: id, hint: NoPosition, orElse: protocol.CodeExpired, beside: true}, true)
		default:
			j.await(c, id, asked, id.UnitExpiry() < j.head.Time || j.state.Behind != "")
		}
	}
	j.sendRefusals(c)
}

func (j *judge) await(c *Client, id protocol.ID, until protocol.Stamp, forgotten bool) {
	if c.gone {
		return
	}
	if !j.desk.watches.add(c, id, until) && until >= asked {
		j.refuse(id, protocol.CodeLimit)
	}
	c.attend()
	j.ids, j.watched = append(j.ids, id), append(j.watched, watched{c, forgotten || j.replaying(), until >= asked})
}

// replaying reports whether the backend has yet to order again what the archive held at the start.
func (j *judge) replaying() bool { return j.state.Clock-protocol.SpanOf(j.state.Lag) < j.desk.opened }

// findFinal looks up the new watches whose IDs the cursor has already passed.
// It asks for the positions after the watches have begun, so that no receipt is
// missed.
func (j *judge) findFinal(cursor uint64) {
	j.locate()
	locked := false
	for i, position := range j.positions {
		if position < cursor || position == NoPosition && j.watched[i].forgotten {
			if !locked {
				j.desk.mu.Lock()
				locked = true
			}
			l := lookup{id: j.ids[i], hint: position}
			if position < cursor && j.watched[i].asked {
				l.orElse = protocol.CodeNotHeld // the cursor will not come back for it
			}
			j.watched[i].client.lookUp(l, false)
		}
	}
	if locked {
		j.desk.mu.Unlock()
	}
}
