package client

import (
	"cmp"
	"slices"
	"time"

	"tidewater/protocol"
)

// Order on every connection is not yet order in the feed: a relay may pass a transaction on before it knows
// that the last is refused, and nodes may lie. Another copy of the first could then only put an order behind its own cancel, so none is
// sent, and the caller is told. Another account's call stops no copy, since a follower speaks for many, but any swap is marked.
// All of this needs Client.mu.

const (
	// refusalLag is how long after one refusal the next may come, since a door holds them for a heartbeat.
	refusalLag = 2 * protocol.Heartbeat
	// A position whose time is repeatSlack before the call was given for an earlier call.
	repeatSlack = 100 * protocol.Millisecond
)

// account is what the client keeps of one while it has open items.
type account struct {
	open   int
	placed uint64 // the turn of its latest call that has a position
}

type placing struct{ turn, position uint64 }

// turn is its place in the order of all calls.
func (it *item) turn() uint64 { return it.flight.call*protocol.MaxFrameItems + uint64(it.index) }

func (c *Client) takeTurn(it *item) {
	if it.flight.named || it.question() {
		return
	}
	key := it.tx.Account()
	if it.account = c.accounts[key]; it.account == nil {
		it.account = new(account)
		c.accounts[key] = it.account
	}
	it.account.open++
}

func (c *Client) leaveTurn(it *item) {
	if a := it.account; a != nil {
		if a.open--; a.open == 0 {
			delete(c.accounts, it.tx.Account())
		}
		if len(c.accounts) == 0 {
			c.placed = nil
		}
	}
}

// orderedBefore reports whether an entry was given for an earlier call than f. A relay's clock
// may only make that rarer, or it could switch the marks off.
func (c *Client) orderedBefore(f *flight, entry *protocol.Entry) bool {
	return entry.Time < f.born-protocol.SpanOf(max(c.skew, 0))-repeatSlack
}

// place notes the position of an open item, and reports whether it keeps the order of the client's calls.
func (c *Client) place(it *item, entry *protocol.Entry) bool {
	a := it.account
	if a == nil || c.orderedBefore(it.flight, entry) {
		return true
	}
	if a.open > 1 {
		a.placed, c.lastOrdered = max(a.placed, it.turn()), max(c.lastOrdered, it.flight.call)
	}
	for len(c.placed) > 1 && c.placed[1].turn < c.queue.oldest.call*protocol.MaxFrameItems {
		c.placed = c.placed[1:]
	}
	at, _ := slices.BinarySearchFunc(c.placed, it.turn(), func(p placing, turn uint64) int { return cmp.Compare(p.turn, turn) })
	if at > 0 && c.placed[at-1].position > entry.Position || at < len(c.placed) && c.placed[at].position < entry.Position {
		return false
	}
	c.placed = slices.Insert(c.placed, at, placing{it.turn(), entry.Position})
	return true
}

// overtaken reports whether a later call of its account has a position.
func (it *item) overtaken() bool {
	return it.account != nil && it.account.placed > it.turn()
}

// quorum is how many refusers can cost an item of f its turn. Fewer could all be liars.
func (c *Client) quorum(f *flight) int {
	if f.roaming {
		return 1
	}
	return c.enough(f)
}

func (c *Client) noteRefuser(it *item, from *link, now time.Time) {
	f := it.flight
	if it.account != nil && f.wrote != nil && f.wrote[from.number] != 0 && !it.refusers.has(from.number) {
		if it.refusers.add(from.number); f.roaming && it.refusers.count() == 1 {
			f.disputed = now
		}
	}
}

// noteCopy records that f is being written to l.
func (c *Client) noteCopy(f *flight, l *link) {
	if f.wrote == nil {
		f.wrote = make([]uint64, len(c.links))
	}
	if f.wrote[l.number] != 0 {
		for i := range f.items {
			if it := &f.items[i]; !it.passed {
				it.refusers.remove(l.number)
			}
		}
	}
	c.copies++
	f.wrote[l.number] = c.copies
}

// sift takes out of f's frame what has lost its turn. It reports whether the rest may
// be written now: it may not while the refusals of later calls may yet come.
func (c *Client) sift(f *flight, now time.Time, ended *reports) bool {
	again := !f.disputed.IsZero()
	switch {
	case !again && f.call > c.lastOrdered:
		return true
	case again && now.Sub(c.reviewed) >= sweepEvery:
		c.review(now)
	case again && c.reviewed.Before(f.disputed):
		return false
	}
	for i := range f.items {
		switch it := &f.items[i]; {
		case it.ended || it.passed:
		case it.overtaken():
			c.pass(it, ended)
		case again && it.contested && now.Sub(f.disputed) < refusalLag:
			return false
		case again && it.contested:
			c.pass(it, ended)
		}
	}
	return true
}

// pass sends it no more. If all who were given it to forward have refused, that is its outcome.
func (c *Client) pass(it *item, ended *reports) {
	f := it.flight
	it.passed, f.anyPassed, f.frame = true, true, submitFrame{}
	c.releaseHolders(it)
	refused := f.roaming && f.refusals != nil && it.refusers.count() > 0
	for number, copied := range f.wrote {
		refused = refused && (copied == 0 || it.refusers.has(number))
	}
	if !refused {
		return
	}
	// One node's word that it has expired, or that it cannot tell, is no outcome.
	if code := commonest(c.refusalsOf(it)); code != protocol.CodeExpired && !cannotKnow(code) {
		c.fail(it, c.refusal(it, code), ended)
	}
}

// review finds the contested items, in one pass from the newest.
func (c *Client) review(now time.Time) {
	c.reviewed = now
	// For each account and link, the latest copy of a later call that was not refused.
	admitted := make(map[*account][]uint64)
	for f := c.queue.newest; f != nil; f = f.older {
		for i := len(f.items) - 1; i >= 0 && f.wrote != nil; i-- {
			it := &f.items[i]
			if it.contested = false; it.ended || it.passed || it.account == nil || it.account.open == 1 {
				continue
			}
			latest, passers := admitted[it.account], 0
			if latest == nil {
				latest = make([]uint64, len(c.links))
				admitted[it.account] = latest
			}
			for number, copied := range f.wrote {
				if !it.refusers.has(number) {
					latest[number] = max(latest[number], copied)
				} else if latest[number] >= copied {
					passers++
				}
			}
			it.contested = f.roaming && passers > 0
		}
	}
}
