package archive

import (
	"sort"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// recent is the newest pages, with no gap between them.
type recent struct {
	pages []Recent
	bytes int
}

type Recent struct {
	Page
	Range
	bytes int
}

func (r *recent) add(page *Page, limit int) {
	count := len(page.Entries)
	if count == 0 {
		return
	}
	// A page also holds its certificate and, for each entry, two hashes and a slice.
	const pageOverhead, entryOverhead, callOverhead = 4096, protocol.EntrySize + 64 + 24, 32
	from := page.Entries[0].Position
	next := Recent{*page, Range{from, from + uint64(count)}, pageOverhead + count*entryOverhead + len(page.Calls)*callOverhead + page.bodies().Size()}
	next.Locs = nil
	if n := len(r.pages); n > 0 && next.To <= r.pages[n-1].To {
		return
	} else if n > 0 && from > r.pages[n-1].To {
		*r = recent{}
	}
	r.pages, r.bytes = append(r.pages, next), r.bytes+next.bytes
	for len(r.pages) > 1 && r.bytes > limit {
		r.bytes -= r.pages[0].bytes
		r.pages[0] = Recent{}
		r.pages = r.pages[1:]
	}
}

// detach copies bodies out of the frames that they came in, which the limit does not count.
func (p *Page) detach() {
	bodies := p.bodies()
	room, copies := make([]byte, 0, bodies.Size()), protocol.Bodies{Txs: make([]protocol.Tx, 0, len(p.Txs))}
	for i := range bodies.Txs {
		pool.WarmUnitAhead(bodies, i)
		unit := bodies.Unit(i)
		if !bodies.Continues(i) {
			room = append(room, unit...)
		}
		copied := room[len(room)-len(unit) : len(room) : len(room)]
		if call := bodies.Call(i); call.Bundle != nil {
			copies.AddCall(copied, call.Index)
		} else {
			copies.AddTx(copied)
		}
	}
	p.Txs, p.Calls = copies.Txs, copies.Calls
}

// portion returns the first unit's part of the entries [low, high). begun says that the answer has the entry before.
func (p *Page) portion(low, high int, begun bool) portion {
	bodies, end := p.bodies(), low+1
	for end < high && bodies.Continues(end) {
		end++
	}
	return portion{positions: end - low, bodyBytes: len(bodies.Unit(low)), resumed: begun && bodies.Call(low).Index > 0,
		unfinished: end == len(p.Entries) && bodies.Call(end-1).Index+1 < bodies.Unit(low).Calls()}
}

// from returns the pages from the one that holds position on, if one does.
func (r *recent) from(position uint64) []Recent {
	if len(r.pages) == 0 || position < r.pages[0].From {
		return nil
	}
	return r.pages[sort.Search(len(r.pages), func(i int) bool { return r.pages[i].To > position }):]
}

// Recent returns the page that holds position, if it is still in memory.
func (a *Archive) Recent(position uint64) (Page, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if pages := a.recent.from(position); len(pages) > 0 {
		return pages[0].Page, true
	}
	return Page{}, false
}

// readRecent serves a read from memory, or returns nil. A read within one page
// copies no entries.
func (a *Archive) readRecent(r Range, b budget) *protocol.Proven {
	var p *protocol.Proven
	var first, last *protocol.Span
	var lastFrom uint64
	var bodies protocol.Bodies
	for at := r.From; at < r.To; at = p.End() {
		page, ok := a.Recent(at)
		if !ok {
			break
		}
		low := int(at - page.Entries[0].Position)
		high, wanted := low, int(min(r.To-page.Entries[0].Position, uint64(len(page.Entries))))
		for high < wanted {
			unit := page.portion(high, wanted, p != nil || high > low)
			if p != nil && !b.joins(unit, p.Certificate, page.Certificate) || !b.take(unit) {
				break
			}
			high += unit.positions
		}
		if high == low {
			break
		}
		entries, more := page.Entries[low:high:high], page.bodies().Slice(low, high)
		if p == nil {
			p, bodies, first = &protocol.Proven{Entries: entries}, more, page.Span
		} else {
			p.Entries = append(p.Entries, entries...)
			bodies.Extend(more)
		}
		p.Certificate, last, lastFrom = page.Certificate, page.Span, at
	}
	if p != nil {
		p.Txs, p.Calls = bodies.Txs, bodies.Calls
		p.Proof = last.ProveRange(lastFrom, p.End())
		if first != last {
			p.Proof = joinProofs(r.From, first.ProveRange(r.From, r.From+1), lastFrom, p.Proof)
		}
	}
	return p
}
