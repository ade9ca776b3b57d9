package check

import "tidewater/lab/record"

// judgeSolo fails a solo run for its unanswered calls. With no position, those include calls that asked for no receipt.
func (c *checker) judgeSolo() {
	if !c.run.Solo {
		return
	}
	var unproven, unordered tally
	listers := 0 // of the first that is unordered
	for i := range c.rows {
		switch r := &c.rows[i]; {
		case !r.wellBehaved() || r.outcome != record.Unanswered:
		case i < c.placed:
			unproven.add(r.sent)
		default:
			if unordered.add(r.sent); unordered.first == r.sent && !r.continues() {
				listers = 0
				for _, at := range c.vector(i) {
					listers += int(one(at != missing))
				}
			}
		}
	}
	if unproven.count > 0 {
		c.fail("%d calls took positions and got no receipt; the first was sent at %v", unproven.count, brief(unproven.first))
	}
	if unordered.count > 0 {
		c.fail("%d calls took no position and got no answer; the first was sent at %v, and %d lanes list it", unordered.count, brief(unordered.first), listers)
	}
}
