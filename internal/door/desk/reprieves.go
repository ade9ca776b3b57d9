package desk

import (
	"math"
	"sync"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/pass"
	"tidewater/internal/door/reprieve"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// An urgent bundle whose account may have something to cancel is admitted in an overload, or else takers wait for it.
// See journal/a-cancel-gets-in-or-takers-wait.md.

// owedPart is how much of the budget may go to the urgent bundles that their accounts' places do not pay for.
const owedPart = 0.25

// owed rations those.
type owed struct {
	mu     sync.Mutex
	bucket advice.Bucket
}

func (o *owed) take(now time.Duration, status admit.Status, bundle protocol.Bundle) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	rate := status.AccountLimit // if only forwarding is limited, the budget may be infinite
	if !math.IsInf(status.Budget, 1) {
		rate = owedPart * status.Budget
	}
	o.bucket.SetRate(now, max(rate, advice.LightRate))
	return o.bucket.Take(now, float64(advice.WeighBundle(bundle.Header())), advice.ResendBurst)
}

// noteOrdered gives the accounts of some units of the feed their places for cancels.
func (d *Desk) noteOrdered(units []protocol.Unit) {
	status := d.admission.Status()
	d.reprieves.Earn(0, !status.Sheds() && !status.Forwarding.Sheds() && !d.passes.Enforced(), units...)
}

// forwards reports whether the node is a follower. That can hold no taker, so it leaves it to the operators to turn away what is owed.
func (d *Desk) forwards() bool { return d.config.Gather != nil }

// reprieve takes a second look at the urgent bundles that were refused for load or for want of a pass. A node that is not
// admitting refuses them all the same, and takers wait for it.
func (j *judge) reprieve(admitting bool) {
	j.spurned, j.paid = resize(j.spurned, len(j.items)), resize(j.paid, len(j.items))
	clear(j.spurned)
	clear(j.paid)
	for k, i := 0, 0; admitting && k < len(j.submits); k, i = k+1, j.submits[k].End {
		if i == j.submits[k].End || j.fates[i] == open {
			continue
		}
		item, code := &j.items[i], protocol.Code(j.fates[i])
		if !isUrgent(item) || code != protocol.CodeBusy && !code.OfPasses() || item.Expiry() < min(j.frontier, j.state.Clock) {
			continue
		}
		claim := j.desk.reprieves.Claim(0, item.Body.Bundle(), &item.ID)
		if j.spurned[i], j.paid[i] = claim == reprieve.None, claim == reprieve.Paid; !j.spurned[i] {
			j.fates[i] = fate(j.honour(item, &j.submits[k], claim))
		}
	}
}

func isUrgent(item *deskapi.Item) bool {
	return item.Body.Bundle() != nil && advice.Urgent(item.Expiry())
}

// honour admits a bundle that has a claim, or returns why not. No taker waits for one that passes refuse. The
// free part is so small that any stranger could earn the places to fill it.
func (j *judge) honour(item *deskapi.Item, from *admit.Frame, claim reprieve.Claim) protocol.Code {
	d, paid := j.desk, claim == reprieve.Paid
	offer := pass.Offer{Body: item.Body, Ref: item.Ref, From: &from.From.Source, Forwarded: from.Forwarded, Repeat: true, Paid: paid}
	switch code := d.passes.Take(offer).Code; {
	case code != 0:
		return code
	case paid:
		d.reprieves.Spend(0, item.Body.Bundle(), &item.ID)
	case !d.forwards() && !d.owed.take(j.now, d.admission.Status(), item.Body.Bundle()):
		d.noteUnpaid(j.now)
		return protocol.CodeBusy
	}
	return 0
}

// noteUnpaid takes each refusal of what is owed. Takers wait for it only in an overload. An operator's own bounds, on calls
// that the others were not sent, are cheap to fill, and a maker can send to all instead.
func (d *Desk) noteUnpaid(now time.Duration) {
	if d.admission.Status().Sheds() {
		d.opening.noteFull(now)
	}
}

// reprieveOf returns Frame.Reprieve for the frame that begins with an item.
func (j *judge) reprieveOf(i int) func() bool {
	if !isUrgent(&j.items[i]) {
		return nil
	}
	if j.paid[i] {
		return func() bool { return true }
	}
	d, bundle, id := j.desk, j.items[i].Body.Bundle(), j.items[i].ID
	return func() bool {
		switch d.reprieves.Claim(0, bundle, &id) {
		case reprieve.Paid:
			d.reprieves.Spend(0, bundle, &id)
			return true
		case reprieve.Owed:
			d.noteUnpaid(d.config.Now())
			return d.forwards()
		default:
			return false
		}
	}
}
