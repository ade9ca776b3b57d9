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
}

// encodedPage is a Page frame that every reader at one position shares.
type encodedPage struct {
	once        sync.Once
	start       pageStart
	end         uint64
	certificate *protocol.Certificate
	frame       []byte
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

// page returns a stream's page from a position on. Rebuilding old pages takes a
// core longer than a burst takes to make them, so a replay reads ahead on others.
func (d *Desk) page(address uint32, at pageStart) *encodedPage {
	read := func(at pageStart) (*protocol.Proven, error) {
		if d.isReplay(at.from) {
			return d.replayPage(address, at)
		}
		return d.feed(d.life, address, at, uint64(protocol.MaxProvenEntries))
	}
	if at.from%replayStride == 0 && d.isReplay(at.from) {
		for ahead := range uint64(archiveReplays) {
			if next := (pageStart{at.from + (1+ahead)*replayStride, at.byBlock}); !d.pages.has(next) {
				d.readsAhead.TryGo(func() error {
					d.pages.get(next, read) // a failure is not kept, so the reader meets it anew
					return nil
				})
			}
		}
	}
	return d.pages.get(at, read)
}

// replayPage ends a page with its stride, unless that would cut its first bundle, which the next page would then carry again.
func (d *Desk) replayPage(address uint32, at pageStart) (*protocol.Proven, error) {
	page, err := d.feed(d.life, address, at, replayStride-at.from%replayStride)
	if err != nil {
		return nil, err
	}
	if calls := page.Bodies().Unit(0).Calls() - page.Bodies().Call(0).Index; calls > len(page.Entries) {
		return d.feed(d.life, address, at, uint64(calls))
	}
	return page, nil
}

func (d *Desk) isReplay(from uint64) bool {
	size := d.config.Archive.Size()
	return from < size && size-from > replayDistance
}

func (c *pageCache) has(at pageStart) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byStart[at] != nil
}

// pageOverhead stands for a page's certificate and its place in the cache.
const pageOverhead = 2048

func (c *pageCache) get(at pageStart, read func(at pageStart) (*protocol.Proven, error)) *encodedPage {
	c.mu.Lock()
	page := c.byStart[at]
	if page == nil {
		page = &encodedPage{start: at}
		c.byStart[at] = page
	}
	c.mu.Unlock()
	page.once.Do(func() {
		var proven *protocol.Proven
		if proven, page.err = read(at); page.err == nil {
			page.certificate, page.end = proven.Certificate, proven.End()
			page.frame = (&protocol.Page{Proven: *proven}).AppendFrame(nil)
		}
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
