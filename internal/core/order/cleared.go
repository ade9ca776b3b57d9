package order

import "math/bits"

// Cleared returns Settled, or just under the lowest (f+1)-th stamp of anything pending if that is
// earlier. Of each lane it counts only stamps above the given one. Call it before the next block's reports.
func (o *Order) Cleared(above []Stamp) Stamp {
	o.catchUp()
	if o.ripen(o.settled); len(o.fresh) > 0 { // the rest of entries that Drop has cut
		o.gatherFresh()
		o.insertFresh()
	}
	c := clearing{o, above, o.settled}
	if o.index.live > 0 {
		c.aim()
		c.descend(o.index.top(), 0)
	}
	return c.until
}

// clearing is one search for Cleared, which narrows as until falls.
type clearing struct {
	*Order
	above []Stamp
	until Stamp
}

func (c *clearing) aim() {
	code := c.index.code(c.until)
	for lane := range c.searcher.keyQuery {
		c.searcher.keyQuery[lane] = code
	}
}

func (c *clearing) descend(depth, tile int) {
	var hits [fan]uint16
	c.searcher.scanWith(c.searcher.keyQuery, 3*c.f, &hits, depth, tile, 1)
	for columns := hits[0] & c.index.levels[depth].masks[tile][pending]; columns != 0; columns &= columns - 1 {
		if column := tile*fan + bits.TrailingZeros16(columns); depth > 0 {
			c.descend(depth-1, column)
		} else {
			c.examine(c.index.entries[column])
		}
	}
}

// examine looks at an entry's head, and at each later member with which one more lane counts.
func (c *clearing) examine(id entryID) {
	var room [MaxLanes]Stamp
	for member, length := Stamp(0), Stamp(c.entries[id].length); member < length; {
		counted, next := room[:c.n], length
		for lane, at := range c.peek(id) {
			if counted[lane] = min(at+member, Missing); at != Missing && at+member <= c.above[lane] {
				counted[lane], next = Missing, min(next, c.above[lane]-at+1)
			}
		}
		if at := c.searcher.nth(counted, c.f); at <= c.until {
			c.until = at - 1
			c.aim()
		}
		member = next
	}
}
