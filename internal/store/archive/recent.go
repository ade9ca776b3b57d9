package archive

import (
	"sort"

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
	// A page also holds its certificate and, for each entry, two hashes.
	const pageOverhead, entryBytes = 4096, protocol.EntrySize + 8 + 64
	from := page.Entries[0].Position
	next := Recent{*page, Range{from, from + uint64(count)}, pageOverhead + count*entryBytes + len(page.units)*unitBytes}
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

// readRecent serves a read from the recent pages, or returns nil, as it does if their bodies
// cannot be read. A read within one page copies no entries.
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
		for number := page.unitOf(low); high < wanted; number++ {
			unit := page.portion(number, high, wanted, p != nil || high > low)
			if p != nil && !b.joins(unit, p.Certificate, page.Certificate) || !b.take(unit) {
				break
			}
			high += unit.positions
		}
		if high == low {
			break
		}
		if b.bodies && a.addBodies(&bodies, &page, low, high, new([]byte)) != nil {
			return nil
		}
		if entries := page.Entries[low:high:high]; p == nil {
			p, first = &protocol.Proven{Entries: entries}, page.Span
		} else {
			p.Entries = append(p.Entries, entries...)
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
