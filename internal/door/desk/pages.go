package desk

import (
	"sync"

	"tidewater/protocol"
)

// pageStart names a page of the feed.
type pageStart struct {
	from uint64
	// byBlock ends the page with its first block, so that it has that block's certificate.
	byBlock bool
	// strided ends the page with its stride at the latest. With opening it is the stride's
	// first, and from is where the stride would start if no bundle reached into it.
	strided, opening bool
}

// encodedPage is a Page frame that every reader at one position shares.
type encodedPage struct {
	once        sync.Once
	start       pageStart
	end         uint64
	certificate *protocol.Certificate
	frame       []byte // nil if no unit begins in the stride, or none has yet
	closes      bool   // its stride, at the end of a unit
	err         error
}

// pageCache reads and encodes each page once, however many readers want it. It
// keeps the newest limit bytes.
type pageCache struct {
	mu      sync.Mutex
	byStart map[pageStart]*encodedPage
	oldest  []*encodedPage
	bytes   int
	limit   int
}

// page returns a stream's page. Rebuilding old pages takes a core longer than
// a burst takes to make them, so a replay on one connection reads ahead on others.
func (d *Desk) page(address uint32, at pageStart, strand protocol.Strand) *encodedPage {
	read := func(page *encodedPage) { d.readPage(address, page) }
	if at.opening && strand.Of == 0 && d.isReplay(at.from) {
		for next := at; next.from < at.from+pagesAhead*protocol.StridePositions; {
			if next.from += protocol.StridePositions; !d.pages.has(next) {
				ahead := next
				d.readsAhead.TryGo(func() error {
					d.pages.get(ahead, read) // a failure is not kept, so the reader meets it anew
					return nil
				})
			}
		}
	}
	return d.pages.get(at, read)
}

func strideEnd(position uint64) uint64 {
	return position - position%protocol.StridePositions + protocol.StridePositions
}

// readPage reads once more if a stride's bounds cut a bundle. That came after they were found, as the read waited for its turn.
func (d *Desk) readPage(address uint32, page *encodedPage) {
	if d.tryPage(address, page) {
		page.frame = nil
		d.tryPage(address, page)
	}
}

func (d *Desk) tryPage(address uint32, page *encodedPage) (cut bool) {
	at, end := page.start, page.start.from+uint64(protocol.MaxProvenEntries)
	if at.opening {
		at.from = d.config.Archive.NextUnit(at.from)
	}
	if at.strided {
		end = strideEnd(page.start.from)
		if at.from > page.start.from && at.from >= min(end, d.config.Archive.Size()) {
			page.end, page.closes = at.from, at.from >= end
			return false
		}
		end = d.config.Archive.NextUnit(end)
	}
	proven, err := d.feed(d.life, address, at, end-at.from)
	if page.err = err; err != nil {
		return false
	}
	bodies, last := proven.Bodies(), len(proven.Entries)-1
	endsUnit := bodies.Call(last).Index+1 == bodies.Unit(last).Calls()
	page.certificate, page.end = proven.Certificate, proven.End()
	page.closes = at.strided && page.end >= strideEnd(page.start.from) && endsUnit
	page.frame = (&protocol.Page{Proven: *proven}).AppendFrame(nil)
	return at.opening && bodies.Call(0).Index > 0 || at.strided && page.end == end && !endsUnit
}

func (d *Desk) isReplay(from uint64) bool { return d.trails(from, replayDistance) }

func (d *Desk) trails(from, distance uint64) bool {
	size := d.config.Archive.Size()
	return from < size && size-from > distance
}

func (c *pageCache) has(at pageStart) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byStart[at] != nil
}

// pageOverhead stands for a page's certificate and its place in the cache.
const pageOverhead = 2048

func (c *pageCache) get(at pageStart, read func(*encodedPage)) *encodedPage {
	c.mu.Lock()
	page := c.byStart[at]
	if page == nil {
		page = &encodedPage{start: at}
		c.byStart[at] = page
	}
	c.mu.Unlock()
	page.once.Do(func() {
		read(page)
		c.keep(page)
	})
	return page
}

func (c *pageCache) keep(page *encodedPage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if page.err != nil {
		delete(c.byStart, page.start)
		return
	}
	c.oldest, c.bytes = append(c.oldest, page), c.bytes+len(page.frame)+pageOverhead
	for c.bytes > c.limit {
		gone := c.oldest[0]
		c.oldest[0], c.oldest = nil, c.oldest[1:]
		c.bytes -= len(gone.frame) + pageOverhead
		delete(c.byStart, gone.start)
	}
}
