package section

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater/internal/spare"
	"tidewater/internal/store/archive"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	// interest is how long the cutter goes on after the last request for the present.
	interest = 2 * protocol.SelectionWait
	// A section ends after haltPatience with no new block, so that a halt hides no call that has a receipt.
	haltPatience = 200 * time.Millisecond
	// The cutter skips to the feed's end once it trails by maxTrail. What it skips is of the past.
	maxTrail = protocol.Second
)

// cutter makes the sections of the present as their blocks come, while they are still in memory.
// Every node cuts at the same places, so an operator does this work once however many ask.
// No proof rests on that: a section that is cut elsewhere is made as one of the past.
type cutter struct {
	archive  *archive.Archive
	turns    *spare.Turns // or nil
	rootOnly bool
	// cut takes each finished section, before the cursor passes it.
	cut    func(*protocol.SectionBuilder, protocol.Section)
	sorted func(positions float64)
	wake   chan struct{}

	mu      sync.Mutex
	cutting bool
	asked   time.Time
	cursor  uint64 // where the open section begins
	moved   chan struct{}
}

// end returns the position after the last that the archive holds.
func (c *cutter) end() uint64 {
	holes := c.archive.Holes(archive.Range{To: math.MaxUint64})
	return holes[len(holes)-1].From
}

// reach waits until the archive ends at a position or later, and reports whether it does.
func (c *cutter) reach(ctx context.Context, position uint64) bool {
	for ctx.Err() == nil {
		changed := c.archive.Changed()
		if c.end() >= position {
			return true
		}
		awaitChange(ctx, changed, relayTime)
	}
	return false
}

func (c *cutter) near(position uint64) bool { return position >= max(c.end(), nearness)-nearness }

// pass waits until a position is in a finished section, or is of the past.
func (c *cutter) pass(ctx context.Context, position uint64) error {
	if !c.near(position) {
		return nil
	}
	for {
		c.mu.Lock()
		if c.asked = time.Now(); !c.cutting {
			c.cutting, c.cursor = true, c.end()
			wait.Wake(c.wake)
		}
		passed, moved := c.cursor > position, c.moved
		c.mu.Unlock()
		if passed {
			return nil
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return errNotYet
		}
	}
}

// moveTo also reports whether anybody still asks.
func (c *cutter) moveTo(cursor uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.moved)
	c.cursor, c.moved, c.cutting = cursor, make(chan struct{}), time.Since(c.asked) < interest
	return c.cutting
}

func (c *cutter) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
		}
		open := openSection{cutter: c, builder: protocol.SectionBuilder{RootOnly: c.rootOnly}, peeker: archive.Peeker{Archive: c.archive}}
		c.mu.Lock()
		open.begin(c.cursor)
		c.mu.Unlock()
		for open.step(ctx) && ctx.Err() == nil { //nolint:revive // The condition does the work.
		}
	}
}

// openSection is the cutter's own state, which it drops when nobody asks.
type openSection struct {
	*cutter
	builder protocol.SectionBuilder
	peeker  archive.Peeker
	from    uint64
	slot    protocol.Stamp   // the number of that of its entries
	page    *protocol.Proven // the last one read, which may reach into the next section
}

func (o *openSection) begin(from uint64) {
	o.builder.Reset(from)
	o.from = from
}

// step takes what has come of the section, or waits for more. It reports whether anybody still asks.
func (o *openSection) step(ctx context.Context) bool {
	changed, head, next := o.archive.Changed(), o.archive.Head(), o.builder.End()
	if o.end() > next {
		ended := false
		err := o.turns.Do(ctx, 0, func() (err error) {
			for end := o.end(); err == nil && !ended && o.builder.End() < end; {
				ended, err = o.take()
			}
			if ended {
				o.finish()
			}
			return err
		})
		if err != nil || ended && head != nil && head.Result.Time-o.slot*slot > maxTrail {
			o.begin(o.end())
		} else if !ended {
			return true
		}
		return o.moveTo(o.from)
	}
	if next == o.from {
		return awaitChange(ctx, changed, interest) || o.moveTo(o.from)
	}
	// Later entries have times past their last block's.
	over := head != nil && head.Result.Size == next && head.Result.Time/slot > o.slot
	if !over && awaitChange(ctx, changed, haltPatience) {
		return true
	}
	_ = o.turns.Do(ctx, 0, func() error { o.finish(); return nil }) // It fails only if ctx has ended.
	return o.moveTo(o.from)
}

// take adds what a page has of the section, and reports whether the section has ended.
func (o *openSection) take() (ended bool, err error) {
	next := o.builder.End()
	if o.page == nil || o.page.End() <= next {
		if o.page, err = o.peeker.Peek(next); err != nil {
			return false, err
		}
	}
	entries := o.page.Entries[next-o.page.Start():]
	if next == o.from {
		o.slot = entries[0].Time / slot
	}
	later := slices.IndexFunc(entries, func(e protocol.Entry) bool { return e.Time/slot != o.slot })
	if later >= 0 {
		entries = entries[:later]
	}
	o.builder.Add(o.page, next+uint64(len(entries)))
	return later >= 0 || o.builder.Full(), nil
}

func (o *openSection) finish() {
	section := o.builder.Finish()
	o.sorted(float64(section.To - section.From))
	o.cut(&o.builder, section)
	o.begin(section.To)
}

// awaitChange reports whether the change came in time.
func awaitChange(ctx context.Context, changed <-chan struct{}, patience time.Duration) bool {
	select {
	case <-changed:
		return true
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return false
}
