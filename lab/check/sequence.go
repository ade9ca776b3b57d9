package check

import (
	"context"
	"fmt"
	"math/bits"

	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/protocol"
)

// arrival says that by some time, every position below end was known to be final.
type arrival struct {
	end uint64
	at  record.Time
}

type feedReader struct {
	source record.Source
	number int
}

// readSequence takes the sequence from the first feed reader and whatever the
// operators have after that.
func (c *checker) readSequence(ctx context.Context) error {
	var sent uint64
	for i, generator := range c.generators {
		sent += generator.Txs
		for _, reader := range generator.Readers {
			c.readers = append(c.readers, feedReader{c.run.Generators[i], reader.Number})
		}
	}
	size := c.newest().Size
	if sent+size > maxRows {
		return fmt.Errorf("%d transactions and %d positions are more than the checker can hold", sent, size)
	}
	// Pages that are never touched cost nothing, and growing would need two copies.
	c.rows = make([]row, 0, max(sent, size)+size/8)
	c.feeds, c.report.Checked.Feeds = make([][]arrival, len(c.readers)), len(c.readers)

	if len(c.readers) > 0 {
		if err := c.readFeed(ctx, 0, func(entry record.Entry, _ string) { c.extend(entry) }); err != nil {
			return err
		}
	}
	reached, err := c.gather(ctx, 0, uint64(c.placed), size, func(operator int, from uint64) (uint64, error) {
		return c.follow(ctx, operator, from, size, func(page *protocol.Proven, i int) { c.extend(entryOf(&page.Entries[i])) })
	})
	if err != nil {
		c.fail("the feed could not be read from position %d on (%v)", reached, err)
	}
	c.report.Checked.Positions = uint64(c.placed)
	c.byID = newIndex(c.placed, func(i rowNumber) *[32]byte { return &c.rows[i].id }, func(first, again rowNumber) {
		c.violate(promiseSequence, 1, "positions %d and %d hold the same transaction", first, again)
	})
	return nil
}

// readOtherFeeds compares all other readers with the sequence.
func (c *checker) readOtherFeeds(ctx context.Context) error {
	return together(max(len(c.readers)-1, 0), func(i int) error { return c.readFeed(ctx, i+1, c.compare) })
}

func (c *checker) readFeed(ctx context.Context, i int, take func(record.Entry, string)) error {
	reader := c.readers[i]
	name := fmt.Sprintf("feed reader %d of %s", reader.number, reader.source)
	var next uint64
	return record.Feed(reader.number).Read(ctx, reader.source, func(page *record.Page) error {
		for _, entry := range page.Entries {
			if next > 0 && entry.Position != next {
				c.violate(promiseSequence, 1, "%s got position %d after %d", name, entry.Position, next-1)
			}
			next = entry.Position + 1
			take(entry, name)
		}
		if len(page.Entries) > 0 {
			c.feeds[i] = append(c.feeds[i], arrival{next, page.Arrived})
		}
		return nil
	})
}

// extend adds the next position. What follows a gap is left for the operators to supply.
func (c *checker) extend(entry record.Entry) {
	if entry.Position != uint64(c.placed) {
		return
	}
	var last row
	if c.placed > 0 {
		last = c.rows[c.placed-1]
	}
	agreed := protocol.Stamp(entry.Stamp)
	if entry.Batch-last.batch > min(entry.Position, 1) || agreed < last.agreed {
		c.violate(promiseSequence, 1, "position %d has batch %d and time %d after batch %d and time %d",
			entry.Position, entry.Batch, agreed, last.batch, last.agreed)
	}
	c.rows = append(c.rows, row{id: entry.ID, ref: entry.Ref, batch: entry.Batch, agreed: agreed})
	c.placed++
}

func (c *checker) compare(entry record.Entry, source string) {
	switch {
	case entry.Position >= uint64(c.placed):
		c.violate(promiseSaved, 1, "%s got position %d, but the feed now ends at %d", source, entry.Position, c.placed)
	case !c.holds(entry.ID, entry.Place) || c.rows[entry.Position].ref != entry.Ref:
		c.violate(promiseSequence, 1, "%s differs from the other feeds at position %d", source, entry.Position)
	}
}

func (c *checker) measureBatches() {
	phases := c.report.Phases
	for from, to := 0, 0; from < c.placed; from = to {
		var size uint64 // in units
		for ; to < c.placed && c.rows[to].batch == c.rows[from].batch; to++ {
			size += one(to == from || !c.rows[to].continues())
		}
		class := bits.Len64(size) - 1
		for i := from; i < to; i++ {
			t := c.when(&c.rows[i])
			for _, figures := range c.figures(t) {
				b := &figures.Batches
				for len(b.BySize) <= class {
					b.BySize = append(b.BySize, 0)
				}
				b.BySize[class]++
				b.Largest = max(b.Largest, size)
			}
			second := &c.report.Timeline[c.second(t)]
			second.LargestBatch = max(second.LargestBatch, size)
		}
	}
	aloneShare(&c.report.Batches)
	for i := range phases {
		aloneShare(&phases[i].Batches)
	}
}

func aloneShare(b *report.Batches) {
	var total uint64
	for _, txs := range b.BySize {
		total += txs
	}
	if total == 0 {
		b.BySize = []uint64{}
		return
	}
	b.AloneShare = float64(b.BySize[0]) / float64(total)
}
