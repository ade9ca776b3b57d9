package desk

import (
	"net/http"
	"slices"

	"tidewater/protocol"
)

// getExpiries tells what can no longer be ordered. What a final checkpoint says holds for good, so a node that
// is behind answers too. A period must be closed to both formats, so none passes the horizon.
func (d *Desk) getExpiries(*http.Request) (any, error) {
	state := d.state()
	closed := protocol.Periods{}
	switch l := state.Lingering; {
	case d.config.Gather != nil:
		if state.Crossover != 0 {
			closed = closed.Add(protocol.Stamp(state.Crossover), state.Horizon)
		}
	case l == nil:
		closed = closed.Add(0, d.passedBy(state))
	case l.Names != nil:
		ids, bodiless := l.Names()
		end := state.Horizon
		if state.Crossover == 0 || l.Time < protocol.Stamp(state.Crossover) { // more may come to linger
			end = min(end, d.passedBy(state))
		}
		closed = closedBefore(end, ids, bodiless)
	}
	return protocol.Expiries{Size: d.config.Archive.Size(), Closed: closed}, nil
}

// closedBefore returns the times before end at which none of ids and refs expires. Of a
// great many it reads only the latest, and leaves open all that comes before those.
func closedBefore(end protocol.Stamp, ids []protocol.ID, refs []protocol.Ref) protocol.Periods {
	open, afterIDs := latestExpiries(ids)
	more, afterRefs := latestExpiries(refs)
	open = append(open, more...)
	slices.Sort(open)
	closed, from := protocol.Periods{}, max(afterIDs, afterRefs)
	for _, expiry := range open {
		closed, from = closed.Add(from, min(expiry, end)), max(from, expiry+protocol.Millisecond)
	}
	return closed.Add(from, end)
}

// latestExpiries returns those of the last of some sorted names, and a time from which on they are all.
func latestExpiries[Name interface{ Expiry() protocol.Stamp }](names []Name) (expiries []protocol.Stamp, from protocol.Stamp) {
	if unread := len(names) - protocol.MaxPeriods; unread > 0 {
		names, from = names[unread:], names[unread-1].Expiry()+protocol.Millisecond
	}
	for _, name := range names {
		expiries = append(expiries, name.Expiry())
	}
	return expiries, from
}
