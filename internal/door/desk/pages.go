package desk

import (
	"sync"

	"tidewater/protocol"
)

// encodedPage is a Page frame that every reader at one position shares.
type encodedPage struct {
	once        sync.Once
	from, end   uint64
	certificate *protocol.Certificate
	frame       []byte
	err         error
}

// pageCache reads and encodes each page once, however many readers want it. It
// keeps the newest limit bytes.
type pageCache struct {
	mu     sync.Mutex
	byFrom map[uint64]*encodedPage
	oldest []*encodedPage
	bytes  int
	limit  int
}

// page returns a stream's page from a position on. Rebuilding old pages takes a
// core longer than a burst takes to make them, so a replay reads ahead on others.
func (d *Desk) page(address uint32, from uint64) *encodedPage {
	read := func(from uint64) (*protocol.Proven, error) {
		if d.isReplay(from) {
			return d.feed(d.life, address, from, replayStride-from%replayStride)
		}
		return d.feed(d.life, address, from, uint64(protocol.MaxProvenEntries))
	}
	if from%replayStride == 0 && d.isReplay(from) {
		for ahead := range uint64(archiveReplays) {
			if next := from + (1+ahead)*replayStride; !d.pages.has(next) {
				d.readsAhead.TryGo(func() error {
					d.pages.get(next, read) // a failure is not kept, so the reader meets it anew
					return nil
				})
			}
		}
	}
	return d.pages.get(from, read)
}

func (d *Desk) isReplay(from uint64) bool {
	size := d.config.Archive.Size()
	return from < size && size-from > replayDistance
}

func (c *pageCache) has(from uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byFrom[from] != nil
}

// pageOverhead stands for a page's certificate and its place in the cache.
const pageOverhead = 2048

func (c *pageCache) get(from uint64, read func(from uint64) (*protocol.Proven, error)) *encodedPage {
	c.mu.Lock()
	page := c.byFrom[from]
	if page == nil {
		page = &encodedPage{from: from}
		c.byFrom[from] = page
	}
	c.mu.Unlock()
	page.once.Do(func() {
		var proven *protocol.Proven
		if proven, page.err = read(from); page.err == nil {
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
		delete(c.byFrom, page.from)
		return
	}
	c.oldest, c.bytes = append(c.oldest, page), c.bytes+len(page.frame)+pageOverhead
	for c.bytes > c.limit {
		gone := c.oldest[0]
		c.oldest[0], c.oldest = nil, c.oldest[1:]
		c.bytes -= len(gone.frame) + pageOverhead
		delete(c.byFrom, gone.from)
	}
}
