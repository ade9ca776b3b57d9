package load

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/lab/record"
	"tidewater/protocol"
)

// quietFor is how long the feed must stand still after the run before it counts as complete. Other generators'
// last transactions may still be on their way when this one's are done.
const quietFor = time.Second

// reader follows and records the whole feed.
type reader struct {
	record.Reader
	session *session
	pages   *record.Writer[record.Page]
	next    atomic.Uint64
	stopped atomic.Bool
}

// openReaders spreads the readers over the sites that have clients. There is always one, which the checker needs.
// They start from a site's last generator, because its first has the busiest maker.
func (g *Generator) openReaders() error {
	var sites []int
	for site := range g.w.Sites {
		if g.w.HasClients(site) {
			sites = append(sites, site)
		}
	}
	count := max(g.w.FeedReaders, 1)
	for number := range count {
		site := sites[number*len(sites)/count]
		if !g.Part.Owns(site, g.Part.Count-1-number%g.Part.Count) {
			continue
		}
		s, err := g.openClient(site)
		if err != nil {
			return err
		}
		pages, err := record.Feed(number).Append(g.Folder)
		if err != nil {
			return err
		}
		g.readers = append(g.readers, &reader{Reader: record.Reader{Number: number, Site: site}, session: s, pages: pages})
	}
	return nil
}

func (g *Generator) readerJobs() (jobs []job) {
	for _, r := range g.readers {
		jobs = append(jobs, func(ctx context.Context) error {
			g.follow(ctx, r)
			return nil
		})
	}
	return jobs
}

func (g *Generator) follow(ctx context.Context, r *reader) {
	defer r.stopped.Store(true)
	var entries []record.Entry
	err := r.session.client.Follow(ctx, 0, func(page *protocol.Proven) error {
		now := g.clock.Now()
		entries = entries[:0]
		for _, entry := range page.Entries {
			entries = append(entries, record.Entry{ID: entry.ID, Ref: entry.Ref, Place: placeOf(entry)})
		}
		r.pages.Write(record.Page{Arrived: now, Entries: entries})
		g.book.certificate(page.Certificate, now)
		r.next.Store(page.End())
		return nil
	})
	if ctx.Err() == nil {
		g.book.fail(fmt.Sprintf("feed reader %d stopped: %v", r.Number, err))
	}
}

// awaitFeeds waits until every reader has all that the network has ordered, and no more comes.
func (g *Generator) awaitFeeds(ctx context.Context, deadline time.Duration) {
	deadline = max(deadline, g.clock.Now()+5*quietFor)
	var size uint64
	grew := g.clock.Now()
	for _, r := range g.readers {
		for !r.stopped.Load() {
			now := g.clock.Now()
			if latest := max(g.book.receiptedSize(), g.networkSize(r)); latest > size {
				size, grew = latest, now
			}
			if r.next.Load() >= size && now >= grew+quietFor {
				break
			}
			if now >= deadline {
				g.book.note(fmt.Sprintf("feed reader %d had %d of %d positions at the end", r.Number, r.next.Load(), size))
				break
			}
			if !g.clock.SleepUntil(ctx, now+longestNap) {
				return
			}
		}
	}
}

// networkSize is the greatest size of the feed that an honest operator has announced.
func (g *Generator) networkSize(r *reader) uint64 {
	var sizes []uint64
	for _, status := range r.session.client.Status() {
		sizes = append(sizes, status.Head.Size)
	}
	if g.Solo != nil {
		return sizes[0]
	}
	slices.Sort(sizes)
	return sizes[len(sizes)-1-g.w.F()]
}
