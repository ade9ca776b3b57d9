package check

import (
	"tidewater/lab/record"
	"tidewater/protocol"
)

// judgeSolo fails a solo run for its unanswered calls. With no position, those include calls that asked for no receipt.
//
// A proof of never needs more than the one real operator. So a call that too few lanes list in time gets no answer either,
// though the order has not lost it. Those are counted apart, and so are those that the feed had not come to when the run ended.
func (c *checker) judgeSolo() {
	if !c.run.Solo {
		return
	}
	var unproven, pending, lost, expired tally
	lanes, received := allBut(c.n, nil), false // of the unit that a row is in
	for i := range c.rows {
		r := &c.rows[i]
		if i >= c.placed && !r.continues() {
			low, _ := ranks(c.vector(i), lanes, c.f)
			received = low != missing && c.inTime(i, low)
		}
		switch {
		case !r.wellBehaved() || r.outcome != record.Unanswered:
		case i < c.placed:
			unproven.add(r.sent)
		case received && c.newest().Time <= protocol.ID(r.id).UnitExpiry():
			pending.add(r.sent)
		case received:
			lost.add(r.sent)
		default:
			expired.add(r.sent)
		}
	}
	if unproven.count > 0 {
		c.fail("%d calls took positions and got no receipt; the first was sent at %v", unproven.count, brief(unproven.first))
	}
	if pending.count > 0 {
		c.fail("%d calls still awaited positions when the run ended, with the feed at %v; the first was sent at %v",
			pending.count, brief(c.at(c.newest().Time)), brief(pending.first))
	}
	if lost.count > 0 {
		c.fail("%d calls took no position and got no answer, though over f lanes list them in time; the first was sent at %v", lost.count, brief(lost.first))
	}
	if expired.count > 0 {
		c.fail("%d calls took no position and got no answer, since at most f lanes list them by their expiry; the first was sent at %v",
			expired.count, brief(expired.first))
	}
}
