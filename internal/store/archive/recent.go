package archive

import (
	"slices"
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
	// A page also holds its certificate and, for each entry, two hashes and a slice.
	const pageOverhead, entryOverhead = 4096, protocol.EntrySize + 64 + 24
	from := page.Entries[0].Position
	next := Recent{*page, Range{from, from + uint64(count)}, pageOverhead + count*entryOverhead + bodyBytes(page.Txs)}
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
func detach(txs []protocol.Tx) []protocol.Tx {
	room, copies := make([]byte, 0, bodyBytes(txs)), slices.Clone(txs)
	for i, tx := range txs {
		room = append(room, tx...)
		copies[i] = room[len(room)-len(tx) : len(room) : len(room)]
	}
	return copies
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
	for at := r.From; at < r.To; at = p.End() {
		page, ok := a.Recent(at)
		if !ok {
			break
		}
		low := int(at - page.Entries[0].Position)
		high := low
		for high < len(page.Entries) && page.Entries[high].Position < r.To && b.take(len(page.Txs[high])) {
			high++
		}
		if high == low {
			break
		}
		entries, txs := page.Entries[low:high:high], page.Txs[low:high:high]
		if p == nil {
			p, first = &protocol.Proven{Entries: entries, Txs: txs}, page.Span
		} else {
			p.Entries, p.Txs = append(p.Entries, entries...), append(p.Txs, txs...)
		}
		p.Certificate, last, lastFrom = page.Certificate, page.Span, at
		if b.single {
			break
		}
	}
	if p != nil {
		p.Proof = last.ProveRange(lastFrom, p.End())
		if first != last {
			p.Proof = joinProofs(r.From, first.ProveRange(r.From, r.From+1), lastFrom, p.Proof)
		}
	}
	return p
}
