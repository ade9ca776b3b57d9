package desk

import (
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/inorder"
	"tidewater/protocol"
)

// justExpired is the calls of one frame that came too late here, but that a nearer node may have read in time.
type justExpired struct {
	ids      []protocol.ID
	accounts inorder.Accounts
	owners   map[protocol.PublicKey]bool
	followed bool // by something admitted
}

func (e *justExpired) add(item *deskapi.Item) {
	if e.owners == nil {
		e.owners = map[protocol.PublicKey]bool{}
	}
	tx := item.Body.Tx()
	e.ids, e.accounts, e.owners[tx.Account()] = append(e.ids, item.ID), e.accounts|inorder.AccountOf(tx), true
}

// giveWay ends the hold of all expired calls that another account's admitted one follows. What waited for them goes on
// first. It returns those of the frame that still hold. What is forwarded goes to one node, and so never does.
func (j *judge) giveWay(frame *Frame, items []deskapi.Item, fates []fate) (holding justExpired) {
	q := frame.Client.queue
	for i := range items {
		switch account := items[i].Body.Tx().Account(); {
		case fates[i] == expired && !frame.Forward && items[i].ID.Expiry() >= j.state.lapsed():
			holding.add(&items[i])
		case fates[i] != open:
		case holding.owners[account] || q.HasExpired(account):
			holding.followed = len(holding.ids) > 0
		default:
			if holding = (justExpired{}); q.LiftExpired() {
				j.passInTurn(q)
			}
		}
	}
	return holding
}

func (c *Client) markExpired(e justExpired) {
	if len(e.ids) > 0 && !c.gone {
		c.queue.MarkExpired(refusalOf(e.ids, e.accounts), e.owners)
		c.marked()
	}
}
