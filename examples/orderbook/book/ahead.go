package book

import "tidewater/executor"

// This file fetches what calls will touch into the processor's cache. It changes no result, and a small venue needs none of it.

// parsed is the request at the position before next.
type parsed struct {
	next uint64
	request
}

func (b *Book) requestOf(call *executor.Call) *request {
	position := call.Entry.Position
	p := &b.requests[position%uint64(len(b.requests))]
	if p.next != position+1 {
		p.next = position + 1
		p.parse(call.Payload)
	}
	return &p.request
}

func (b *Book) readAhead(call *executor.Call) uint64 {
	if earlier := &b.requests[(call.Entry.Position-1)%uint64(len(b.requests))]; earlier.verb == place { // its level has come by now
		if t, s := &earlier.terms, b.side(earlier.terms.Market, earlier.terms.Sells); s.count > 0 && !b.crosses(t) {
			b.orders.PrefetchData(s.levels[min(s.search(t.rank()), len(s.levels)-1)].queues[direct].last)
		}
	}
	switch r := b.requestOf(call); r.verb {
	case place:
		b.fetchLevel(&r.terms)
	case cancelOne, cancelOf:
		return r.number
	}
	return call.Nonce
}

func (b *Book) fetchLevel(t *terms) {
	if s := b.side(t.Market, t.Sells); len(s.levels) > 0 {
		executor.Prefetch(&s.levels[s.guess(t.rank())])
	}
}

func (b *Book) fetchAround(o *order) {
	t := &o.Data
	if t.Before == 0 || t.After == 0 {
		b.fetchLevel(t)
	}
	b.orders.PrefetchData(t.Before)
	b.orders.PrefetchData(t.After)
	if t.Arrival == 0 && b.crosses(t) { // it is a held taker
		makers := b.side(t.Market, !t.Sells).levels
		for _, q := range makers[len(makers)-1].queues {
			b.orders.PrefetchData(q.first)
		}
	}
}
