package desk

import (
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/inorder"
	"tidewater/protocol"
)

// justExpired is one account's calls in a frame that came too late here, but that a nearer node may have read in time.
type justExpired struct {
	ids      []protocol.ID
	accounts inorder.Accounts
	owner    protocol.PublicKey
	followed bool // by something admitted
}

// giveWay ends the hold of all expired calls that another account's call follows, be it admitted or just expired. So an
// account waits only for its own. What waited goes on first. It returns those of the frame that still hold.
// What is forwarded goes to one node, and so never does.
func (j *judge) giveWay(frame *Frame, items []deskapi.Item, fates []fate) (holding justExpired) {
	q := frame.Client.queue
	if q.Len() == 0 {
		q.outlived = outlived{before: protocol.MaxStamp}
	}
	for i := range items {
		late := fates[i] == expired && !frame.Forward && items[i].ID.Expiry() >= j.state.lapsed()
		if !late && fates[i] != open {
			continue
		}
		tx := items[i].Body.Tx()
		if account := tx.Account(); account != holding.owner {
			holding = justExpired{ids: holding.ids[:0], owner: account}
		}
		if q.outlived.note(holding.owner); q.GiveWay(holding.owner) {
			j.passInTurn(q)
		}
		if late {
			holding.ids, holding.accounts = append(holding.ids, items[i].ID), inorder.AccountOf(tx)
		} else {
			holding.followed = len(holding.ids) > 0
		}
	}
	return holding
}

func (c *Client) markExpired(e justExpired) {
	if len(e.ids) > 0 && !c.gone {
		c.queue.MarkExpired(refusalOf(e.ids, e.accounts), e.owner)
		c.marked()
	}
}

// outlived is for the calls that expire while they wait. The lane passes over those until a block shows that another
// lane had them in time. So they hold their account's later calls, like those that came too late.
type outlived struct {
	owner protocol.PublicKey // of the first call since the queue was empty
	owned bool
	// before is the expiry below which a call holds. It is zero once another account's call has come. The first
	// hold lowers it to that moment, or calls that expire during each hold would cause the next, without end.
	before protocol.Stamp
	held   protocol.ID // the first of the last hold
}

func (o *outlived) note(account protocol.PublicKey) {
	if !o.owned {
		o.owner, o.owned = account, true
	} else if account != o.owner {
		o.before = 0
	}
}

// holdOutlived marks what has just expired of the frame that is in turn, and reports whether there is any.
func (j *judge) holdOutlived(q *streamQueue) bool {
	f, o := q.First(), &q.outlived
	before := min(o.before, j.state.Clock)
	var ids []protocol.ID
	for i := range f.Items {
		if id := f.Items[i].ID; f.Admitted(i) && id.Expiry() < before && id.Expiry() >= j.state.lapsed() {
			if id == o.held {
				return false
			}
			ids = append(ids, id)
		}
	}
	if ids == nil || f.Forward {
		return false
	}
	o.before, o.held = before, ids[0]
	q.MarkExpiredFirst(refusalOf(ids, f.Accounts), o.owner)
	j.desk.relayed.wanted.Store(true)
	return true
}
