package desk

import (
	"maps"
	"slices"

	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// Match sends out what the archive has gained. Call it whenever that has changed.
func (d *Desk) Match() {
	d.matching.Lock()
	defer d.matching.Unlock()
	size := d.config.Archive.Size()
	d.pokeFollowers(size, 0)
	for cursor := d.cursor(size); cursor < size; cursor = d.cursor(size) {
		page, err := d.config.Archive.Around(cursor)
		if err != nil {
			break
		}
		d.stuck = 0
		d.matchPage(&page, cursor)
	}
	d.announce(false)
}

// cursor returns the first position that must be matched. While nobody watches,
// it skips to size, or to the start of a hole that ends there. A follower has
// such a hole while a block's last pages are still coming.
func (d *Desk) cursor(size uint64) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.watches.empty() && d.watches.cursor < size {
		if holes := d.config.Archive.Holes(archive.Range{From: d.watches.cursor, To: size}); len(holes) > 0 && holes[len(holes)-1].To == size {
			size = holes[len(holes)-1].From
		}
		d.watches.cursor = max(d.watches.cursor, size)
	}
	return d.watches.cursor
}

// matchPage sends each client all its receipts in the page at once, so that they share a proof and a write.
func (d *Desk) matchPage(page *archive.Page, cursor uint64) {
	var touched []*Client
	for cursor < page.Span.End() {
		d.mu.Lock()
		for steps := 0; steps < lockedSteps && cursor < page.Span.End(); {
			next, looked := d.watches.match(page, cursor, &touched)
			cursor, steps = next, steps+looked
		}
		d.watches.cursor = cursor
		d.mu.Unlock()
	}
	var outs outgoings
	for _, c := range touched {
		d.sendMatched(outs.to(c.line), c, page)
	}
	outs.flush()
}

// match ends the watches of the unit at a position, as far as the page has it. It notes their positions in the clients,
// and appends those that had none to touched. It returns the next position, and how many IDs it looked for.
func (t *watchTable) match(page *archive.Page, position uint64, touched *[]*Client) (next uint64, looked int) {
	note := func(position uint64) {
		looked++
		t.end(entryAt(page, position).ID, func(c *Client) {
			if len(c.matched) == 0 {
				*touched = append(*touched, c)
			}
			c.matched = append(c.matched, position)
		})
	}
	unit, name := page.Unit(position), protocol.ID(entryAt(page, position).Ref)
	next = min(unit.To, page.Span.End())
	switch {
	case next < unit.To: // a bundle is answered once its last call is here
	case position == unit.From:
		note(position)
	default:
		t.end(name, func(c *Client) { c.lookUp(lookup{id: name, hint: unit.From, orElse: protocol.CodeNotHeld}, false) })
	}
	if later := max(position, unit.From+1); later < next && t.calls[name.UnitExpiry()] > 0 {
		for ; later < next; later++ {
			note(later)
		}
	}
	return next, max(looked, 1)
}

func entryAt(page *archive.Page, position uint64) *protocol.Entry {
	return &page.Entries[position-page.Span.Start()]
}

func (d *Desk) sendMatched(out *outgoing, c *Client, page *archive.Page) {
	rest := c.matched
	d.mu.Lock()
	for len(rest) > 0 && !c.gone && c.roomForReceipts() {
		d.mu.Unlock()
		if out.bytes > pageBytes {
			out.flush()
		}
		before := out.bytes
		out.prove(c, page, cut(&rest, receiptsPerFrame))
		d.mu.Lock()
		out.mark(c, out.bytes-before)
	}
	if len(rest) > 0 {
		c.owe(rest)
	}
	d.mu.Unlock()
	if c.matched = c.matched[:0]; cap(c.matched) > leastWatches {
		c.matched = nil // or an idle stream would keep its largest block's worth
	}
}

// pokeFollowers wakes the streams whose next position is certified, and adds to how long they have waited for it.
func (d *Desk) pokeFollowers(size uint64, beats int) {
	head := d.config.Archive.Head()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.followers = slices.DeleteFunc(d.followers, func(c *Client) bool {
		if c.listed = c.following; c.following && c.next < size {
			if !c.poked {
				c.stuck += beats
			}
			c.poked = true
			c.wake()
		} else if c.following && c.lacksBlock(head) {
			c.poked = true
			c.wake()
		}
		return !c.following
	})
}

// outwaitHoles is called every heartbeat. In time it moves the watches past what the
// archive cannot give, and has followers told of it.
func (d *Desk) outwaitHoles() {
	size := d.config.Archive.Size()
	d.pokeFollowers(size, 1)
	if !d.matching.TryLock() {
		return // the cursor is moving
	}
	cursor := d.cursor(size)
	if d.stuck++; cursor >= size {
		d.stuck = 0
	}
	if d.stuck > holePatience {
		if holes := d.config.Archive.Holes(archive.Range{From: cursor, To: size}); len(holes) > 0 && holes[0].From == cursor {
			size = holes[0].To
		}
		d.skipTo(size)
		defer d.Match()
	}
	d.matching.Unlock()
}

// skipTo moves the cursor on, and answers the watches of the positions that it passes.
func (d *Desk) skipTo(cursor uint64) {
	d.mu.Lock()
	d.watches.cursor, d.stuck = cursor, 0
	watched := slices.Collect(maps.Keys(d.watches.byID))
	d.mu.Unlock()
	var positions [lockedSteps]uint64
	for ids := range byExpiry(watched) {
		d.config.Backend.Positions(ids, positions[:len(ids)])
		d.mu.Lock()
		for i, id := range ids {
			if positions[i] < cursor {
				d.watches.byID[id].each(func(c *Client, until protocol.Stamp) {
					if d.watches.remove(c, id); until >= asked { // or else it has had its refusal
						c.lookUp(lookup{id: id, hint: positions[i], orElse: protocol.CodeNotHeld}, false)
					}
				})
			}
		}
		d.mu.Unlock()
	}
}
