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
	d.matchAll()
}

// matchAll needs the matching lock. The past can come more slowly than the feed grows, from the disk
// or from peers. So a cursor that has spent too long outside the recent pages skips to the present.
func (d *Desk) matchAll() {
	size := d.config.Archive.Size()
	d.pokeFollowers(size, 0)
	for cursor := d.cursor(size); cursor < size; cursor = d.cursor(size) {
		if _, recent := d.config.Archive.Recent(cursor); recent {
			d.trailed.Store(0)
		} else if d.trailed.Load() > holePatience {
			size = d.config.Archive.Size()
			d.skipTo(d.present(cursor, size))
			continue
		}
		page, err := d.config.Archive.Around(cursor)
		if err != nil {
			break
		}
		d.matchPage(&page, cursor)
	}
	d.announce(false)
}

// present returns the start of the newest recent page, or size if none lies beyond a position.
func (d *Desk) present(beyond, size uint64) uint64 {
	if page, recent := d.config.Archive.Recent(d.heldEnd(beyond, size) - 1); recent && page.Entries[0].Position > beyond {
		return page.Entries[0].Position
	}
	return size
}

// heldEnd returns size, or the start of a hole that ends there, looking from a position on.
// A follower has such a hole while a block's last pages are still coming.
func (d *Desk) heldEnd(from, size uint64) uint64 {
	if holes := d.config.Archive.Holes(archive.Range{From: from, To: size}); len(holes) > 0 && holes[len(holes)-1].To == size {
		return holes[len(holes)-1].From
	}
	return size
}

// cursor returns the first position that must be matched. While nobody watches, it skips all that is held.
func (d *Desk) cursor(size uint64) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.watches.empty() && d.watches.cursor < size {
		d.watches.cursor = max(d.watches.cursor, d.heldEnd(d.watches.cursor, size))
	}
	if d.watches.cursor >= size {
		d.trailed.Store(0)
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
	d.mu.Lock()
	trails := d.watches.cursor < size
	d.mu.Unlock()
	if trails && d.trailed.Add(1) > holePatience && d.matching.TryLock() { // or else the cursor is moving, and will see it
		defer d.matching.Unlock()
		d.matchAll()
	}
}

// skipTo moves the cursor on, and answers the watches of the positions that it passes.
func (d *Desk) skipTo(cursor uint64) {
	d.mu.Lock()
	d.watches.cursor = cursor
	d.trailed.Store(0)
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
