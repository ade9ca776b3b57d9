package replica

import (
	"testing"
	"time"

	"tidewater/internal/core/pool"
)

// triaged has a link read lane 1's report of a bundle that the own lane lists, and returns the rest of its arrival.
func (c *chainBench) triaged() (pool.Item, Event) {
	item := c.chain("a")[0]
	c.send(item)
	event, err := c.Decode(1, c.report(1, pool.Short, item))
	must(c.t, err)
	return item, event
}

func (c *chainBench) tickPool(length time.Duration) {
	for range length / (100 * time.Millisecond) {
		c.now.Since += 100 * time.Millisecond
		c.pool.Tick(c.now.Since)
	}
}

func TestTheVoterLoadsNoRunThatTheOwnLaneLists(t *testing.T) {
	for _, form := range []pool.Form{pool.Short, pool.Named, pool.Stubs} {
		c := newBench(t).onChain()
		items := c.chain("abc")
		c.send(items[:2]...)
		c.refuse(items[2])
		before := c.counts.Loaded
		c.deliver(1, c.report(1, form, items...))
		line := c.listing.lines.byLane[1]
		if loaded := c.counts.Loaded - before; loaded != 1 || line.length != 1 || c.names[line.parts[0].entries[0].Run.Txs[0].ID] != "c" {
			t.Errorf("in form %d it loaded %d runs and would relay %d, want only the refused one", form, loaded, line.length)
		}
	}
}

func TestASegmentKeepsARunThatWasLetGoAfterItsLinkLooked(t *testing.T) {
	c := newBench(t).onChain()
	item, arrive := c.triaged()
	if c.tickPool(time.Minute); c.pool.Known(item.Ref) != nil {
		t.Fatal("the run was meant to be let go")
	}
	arrive()
	if c.tickPool(time.Minute); c.pool.Known(item.Ref) == nil {
		t.Error("the pool lacks a run that a stored segment lists")
	}
}

func TestASegmentNamesNoRecordThatWasGivenUpAfterItsLinkLooked(t *testing.T) {
	c := newBench(t).onChain()
	_, arrive := c.triaged()
	floor := c.Log.End()
	c.recorder.Raise(floor)
	arrive()
	if s := c.lanes.From(1, c.lanes.Latest(1).Height)[0]; s.Entries.Len() != 1 || s.Oldest < floor {
		t.Errorf("a restart would have to read from %d, below the floor of %d", s.Oldest, floor)
	}
}

func TestASegmentThatItsLinkDidNotLookUpKeepsNothingOfItsMessage(t *testing.T) {
	c := newBench(t).onChain()
	item := c.chain("a")[0]
	c.exchange.inbox.senders[1].ignored.Store(true)
	if c.deliver(1, c.report(1, pool.Stubs, item)); c.lanes.Latest(1) == nil || c.pool.Known(item.Ref) == nil {
		t.Error("the stub was read after the link had taken the message back")
	}
}
