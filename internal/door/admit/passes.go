package admit

import (
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/pass"
	"tidewater/protocol"
)

// Calm is how long a connection stays limited by its passes after it has last met that limit.
const Calm = 3 * time.Second

// flooding is more of the free part than a follower can pass on, even in a burst, in multiples of a node's own.
const flooding = 4

// uncovered is the state of a connection that has sent more than its passes and the free part cover.
// It is then granted just those, overload or not, so that its client slows down and its door checks little of the rest.
type uncovered struct {
	limit protocol.Code // that it met, or zero
	met   time.Duration
	free  float64 // its rate in the free part
	// These say that some of its calls have had a pass, and that not all were of one account.
	holder, several bool
	account         uint64
}

// share returns what a connection may send beyond its accounts' rates, if the level would allow so much.
func (c *Connection) share(ofBudget float64) float64 {
	switch u := &c.uncovered; {
	case u.limit == 0:
		return ofBudget
	case u.holder && u.several: // its grant only spares the door, so it leaves room for a holder that begins
		return min(u.free+float64(c.reserved+c.usual+c.passed), ofBudget)
	default:
		return min(max(u.free, leastRate), ofBudget)
	}
}

// note takes the verdict on a unit of some weight, and its first account.
//
// A follower carries many accounts on one connection, and a door's Meter cannot tell them apart. So once it has
// carried a holder, no other's refusals bring a grant on it, unless they are more than an honest follower lets through.
func (u *uncovered) note(v pass.Verdict, account uint64, weight float32, now time.Duration) {
	was := u.holder && u.several
	u.holder, u.several, u.account = u.holder || v.Cover > 0, u.several || u.account != 0 && u.account != account, account
	shared := u.holder && u.several
	if shared != was || u.limit == protocol.CodeNoPass && !shared && v.Cover > 0 {
		u.limit = 0
	}
	if v.Code != 0 && (!shared || v.Load > flooding) {
		u.limit, u.met = v.Code, now
	}
	if shared {
		v.Share = flooding
	}
	if v.Cost > 0 {
		u.free = v.Share / v.Cost * float64(weight)
	}
}

// charge has the passes or the free part pay for a frame's open units, and refuses the rest.
func (c *Controller) charge(items []deskapi.Item, claims []claim, codes []protocol.Code, f *Frame) {
	enforced := c.config.Passes.Enforced()
	for (enforced || f.Forwarded) && len(claims) > 0 {
		first, count, weight := &claims[0], 0, float32(0)
		for ; count < len(claims) && claims[count].item == first.item; count++ {
			weight += claims[count].weight
		}
		if item := &items[first.item]; first.open && !enforced {
			c.config.Passes.Share(item.Body) // the next node may need them already
		} else if first.open {
			v := c.config.Passes.Take(pass.Offer{Body: item.Body, Ref: item.Ref, From: &f.From.Source, Forwarded: f.Forwarded, Repeat: !first.owed})
			codes[first.item] = v.Code
			f.From.uncovered.note(v, first.account, weight, c.accounts.last)
			for i := range count {
				claims[i].cover = float32(v.Cover)
			}
		}
		claims = claims[count:]
	}
}

// holdsToPasses reports whether a connection is still limited. That ends once it has left room in its grant for a while.
func (c *Controller) holdsToPasses(conn *Connection) bool {
	u := &conn.uncovered
	if conn.grant > 0 && conn.using > wanting*conn.grant {
		u.met = c.accounts.last
	}
	if c.accounts.last-u.met > Calm || !c.config.Passes.Enforced() {
		u.limit = 0
	}
	return u.limit != 0
}
