package desk

import (
	"slices"

	"tidewater/internal/wait"
	"tidewater/protocol"
)

// serve sends a client its mail until none is due. It works in rounds, with at most one
// page of the feed in each, so that receipts never wait behind a long replay.
func (c *Client) serve() {
	d, out := c.line.desk, outgoing{line: c.line}
	for {
		c.line.awaitRoom()
		d.mu.Lock()
		if c.serving = c.due() && d.life.Err() == nil; !c.serving {
			d.mu.Unlock()
			return
		}
		positions := cut(&c.positions, receiptsPerFrame)
		var lookups []lookup
		page := c.roomForPages() && c.following && c.poked
		if c.roomForPages() {
			lookups, c.poked = c.takeLookups(), false
		}
		c.weighMail()
		d.mu.Unlock()

		if len(positions)+len(lookups) > 0 {
			c.sendOld(&out, positions, lookups)
		}
		if page {
			c.sendPage(&out)
		}
	}
}

func (l *Line) awaitRoom() {
	for l.door.Backlog() > linkBacklog && wait.Sleep(l.desk.life, linkPause) {
		continue
	}
}

// flushInTurn waits for room on the way to the door. Any number of clients may have found
// room before they read, and together they would send more than a link holds.
func (o *outgoing) flushInTurn() {
	if o.line.door.Backlog() > 0 {
		o.line.flushing.Lock()
		defer o.line.flushing.Unlock()
		o.line.awaitRoom()
	}
	o.flush()
}

// cut takes up to count items off the front of a list.
func cut[T any](list *[]T, count int) []T {
	count = min(count, len(*list))
	front := (*list)[:count:count]
	if *list = (*list)[count:]; len(*list) == 0 {
		*list = nil
	}
	return front
}

// sendOld sends receipts that may have to be read from the disk.
func (c *Client) sendOld(out *outgoing, positions []uint64, lookups []lookup) {
	d := c.line.desk
	end, err := d.readers.Await(d.life, c.address)
	if err != nil {
		return // the desk has stopped
	}
	slices.Sort(positions)
	for positions = slices.Compact(positions); len(positions) > 0 && out.bytes < pageBytes; {
		page, err := d.config.Archive.Around(positions[0])
		if err != nil {
			// The client will ask elsewhere for what it lacks.
			out.add(c, d.readFailure(d.state(), err).AppendFrame(nil), nil).Close = true
			positions = nil
			break
		}
		count, _ := slices.BinarySearch(positions, page.Span.End())
		out.prove(c, &page, positions[:count])
		positions = positions[count:]
	}
	var refusals []protocol.Refusal
	var sought []Fate
	var ended, unplaced []protocol.ID
	var near neighbours
	for _, l := range lookups {
		if d.config.Delivers != nil && !d.config.Delivers(l.id) {
			continue
		}
		found, code := near.receipt(l.id), protocol.Code(0)
		if found == nil {
			found, code = d.resolve(l, c.never, &near)
		}
		switch {
		case found != nil:
			out.receipt(c, found)
			ended = append(ended, l.id)
		case d.worthSeeking(l.id, code):
			if sought = append(sought, Fate{ID: l.id, Code: code}); code == denied {
				ended = append(ended, l.id)
			}
		case code == denied:
			ended, unplaced = append(ended, l.id), append(unplaced, l.id)
		case code != 0:
			refusals = append(refusals, protocol.Refusal{ID: l.id, Code: code})
		}
	}
	end()
	out.refuse(c, refusals)

	d.mu.Lock()
	for _, id := range ended {
		d.watches.remove(c, id)
	}
	c.owe(positions)
	if d.config.Gather == nil {
		c.deny(unplaced)
	}
	out.mark(c, out.bytes)
	d.mu.Unlock()
	out.flushInTurn()
	c.seekLater(sought)
	if d.config.Gather != nil && len(unplaced) > 0 {
		d.config.Gather(c.address, unplaced, c.Tell)
	}
}

var caughtUp = new(protocol.CaughtUp).AppendFrame(nil)

// lacksBlock reports whether the client has all of head's positions, and wants to hear of head. It needs the desk's lock.
func (c *Client) lacksBlock(head *protocol.Certificate) bool {
	return c.settled && head != nil && c.next == head.Result.Size && c.height < head.Result.Height
}

// sendPage sends the next page of the feed, or says why it cannot, unless that is worth waiting for.
func (c *Client) sendPage(out *outgoing) {
	d := c.line.desk
	d.mu.Lock()
	next, strand, follows, stuck := c.next, c.strand, c.follows, c.stuck > holePatience
	at := pageStart{from: next, byBlock: c.byBlock, strided: c.opening || strand.Of > 0 || d.isReplay(next), opening: c.opening}
	if head := d.config.Archive.Head(); c.lacksBlock(head) {
		c.height = head.Result.Height
		out.add(c, caughtUp, head)
		out.mark(c, out.bytes)
		d.mu.Unlock()
		out.flushInTurn()
		return
	}
	d.mu.Unlock()
	if !stuck && !d.held(next) && next >= d.config.Archive.First() {
		return
	}
	page := d.page(c.address, at, strand)
	var failure *protocol.Error
	if page.err != nil {
		failure = d.readFailure(d.state(), page.err)
	}
	d.mu.Lock()
	switch {
	case c.follows != follows:
	case failure != nil:
		c.following = false
		out.add(c, failure.AppendFrame(nil), nil)
	default:
		c.next, c.opening, c.stuck, c.poked = page.end, false, 0, true
		if page.closes && (strand.Of > 0 || d.isReplay(page.end)) {
			c.next, c.opening = strand.Next(strideEnd(next)), true
		}
		if page.frame != nil {
			c.height = page.certificate.Result.Height
			out.add(c, page.frame, page.certificate)
			out.mark(c, out.bytes)
		}
	}
	d.mu.Unlock()
	out.flushInTurn()
}
