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
	if t.Before != 0 {
		executor.Prefetch(&b.orders.Get(t.Before).Data.After)
	}
	if t.After != 0 && t.Before == 0 { // the next taker may want all of it
		executor.Prefetch(b.orders.Get(t.After))
	} else if t.After != 0 {
		executor.Prefetch(&b.orders.Get(t.After).Data.Before)
	}
	if t.Arrival == 0 && b.crosses(o) { // it is a held taker
		makers := b.side(t.Market, !t.Sells).levels
		for _, q := range makers[len(makers)-1].queues {
			if q.first != 0 {
				executor.Prefetch(b.orders.Get(q.first))
			}
		}
	}
}
