package book

import (
	"iter"
	"sync/atomic"

	"tidewater/executor"
	"tidewater/protocol"
)

// This file fetches what calls will touch into the processor's cache. It changes no result, and a small venue needs none of it.

// parsed is the request at the position before next.
type parsed struct {
	next uint64
	request
}

// prepared has the requests that another core has parsed, of the page that is being executed.
type prepared struct {
	requests [1 << 15]request // by position
	// The page's requests are ready below this position.
	end   atomic.Uint64
	_     [64]byte
	known uint64 // an earlier end, which spares execution a read of the other core's cache
}

func (p *prepared) parse(page iter.Seq2[protocol.Entry, protocol.Call]) {
	count := 0
	for entry, call := range page {
		p.requests[entry.Position%uint64(len(p.requests))].parse(call.Payload)
		if count++; count%8 == 0 {
			p.end.Store(entry.Position + 1)
		}
		if count == len(p.requests) {
			return
		}
	}
}

func (b *Book) requestOf(call *executor.Call) *request {
	position, ready := call.Entry.Position, &b.prepared
	if position >= ready.known {
		ready.known = ready.end.Load()
	}
	if position < ready.known {
		return &ready.requests[position%uint64(len(ready.requests))]
	}
	p := &b.requests[position%uint64(len(b.requests))]
	if p.next != position+1 {
		p.next = position + 1
		p.parse(call.Payload)
	}
	return &p.request
}

func (b *Book) readAhead(call *executor.Call) uint64 {
	if t := &b.coming; t.Quantity > 0 { // its level has come by now
		if s := b.side(t.Market, t.Sells); s.count > 0 && !b.crosses(t) {
			b.orders.PrefetchData(s.levels[min(s.search(t.rank()), len(s.levels)-1)].queues[direct].last)
		}
	}
	b.coming.Quantity = 0
	switch r := b.requestOf(call); r.verb {
	case place:
		b.coming = r.terms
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
