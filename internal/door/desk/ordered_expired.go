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
	for i := range items {
		late := fates[i] == expired && !frame.Forward && items[i].ID.Expiry() >= j.state.lapsed()
		if !late && fates[i] != open {
			continue
		}
		tx := items[i].Body.Tx()
		if account := tx.Account(); account != holding.owner {
			holding = justExpired{ids: holding.ids[:0], owner: account}
		}
		if q.GiveWay(holding.owner) {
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
