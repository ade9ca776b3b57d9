package replica

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// forecasting returns an operator that has seen every lane list a thousand bundles, and so many that it has not seen.
func forecasting(t *testing.T, count int) (c *chainBench, items []pool.Item) {
	c = newBench(t).onChain()
	c.forecast.earn(1000, 1)
	c.forecast.refusedCredit.Store(1 << 20)
	for range count {
		items = append(items, c.bundle("", protocol.ID{}, 10*time.Second, 3))
	}
	return c, items
}

// loadsFor has every link read its lane's report of some items, and returns how many runs the voter then loads to store those.
func (c *chainBench) loadsFor(items []pool.Item) uint64 {
	var events []Event
	for author := 1; author < c.Genesis.N(); author++ {
		event, err := c.Decode(author, c.report(author, pool.Short, items...))
		must(c.t, err)
		events = append(events, event)
	}
	before := c.counts.Loaded
	for _, event := range events {
		event()
	}
	return c.counts.Loaded - before
}

func TestWhatAnOperatorRefusesIsRoutineOnlyIfItIsBehind(t *testing.T) {
	for _, behind := range []bool{true, false} {
		c, items := forecasting(t, 10)
		c.forecast.behind.Store(behind)
		end := c.Log.End()
		c.refuse(items...)
		if logged, loads := c.Log.End() > end, c.loadsFor(items); logged != behind || (loads == 0) != behind {
			t.Errorf("behind %v: logged %v, and %d runs loaded", behind, logged, loads)
		}
	}
}

func TestWhatIsFetchedInBulkIsRoutineAndOutlivesARestart(t *testing.T) {
	c, items := forecasting(t, 100)
	s, supply := &c.exchange.wants.suppliers[1], []byte{TagSupply}
	for _, item := range items {
		supply = pool.Draft(item).Append(supply, pool.Bodies)
	}
	s.bulkUntil = time.Hour
	s.owed.Add(100)
	c.deliver(1, supply)
	if loads := c.loadsFor(items); loads > 0 {
		t.Errorf("%d runs were loaded", loads)
	}
	c.sync()
	if c.restart(false); c.pool.Tx(items[99].Ref).Body == nil || c.lanes.From(2, c.lanes.Latest(2).Height)[0].Entries.Len() != 100 {
		t.Error("the log lacks a body or a segment")
	}
}

func TestJunkIsLoggedAheadOnlyInProportionToWhatLanesList(t *testing.T) {
	c, items := forecasting(t, 100)
	c.forecast.behind.Store(true)
	c.forecast.refusedCredit.Store(0)
	c.unheard(items[0])
	end := c.Log.End()
	if c.refuse(items[1:]...); c.Log.End() == end || c.Log.End()-end > creditPerUnit {
		t.Errorf("one listed unit let %d bytes be logged", c.Log.End()-end)
	}
}

func TestJunkThatIsLoggedAheadAtMostDoublesWhatLanesList(t *testing.T) {
	c, items := forecasting(t, 100)
	c.forecast.behind.Store(true)
	start := c.Log.End()
	c.refuse(items[0])
	unit := c.Log.End() - start
	c.forecast.refusedCredit.Store(0)
	c.unheard(items[1])
	end := c.Log.End()
	if c.refuse(items[2:]...); c.Log.End()-end > unit {
		t.Errorf("one listed unit of %d bytes let %d be logged", unit, c.Log.End()-end)
	}
}

func TestAStalledDiskIsGivenNoMoreUntilItHasSynced(t *testing.T) {
	c, items := forecasting(t, 300)
	c.sync()
	c.UnsyncedBytes = 4 << 10
	for _, item := range items[1:] {
		c.noteClogged()
		c.unheard(item)
	}
	if waiting := int(c.Log.End() - c.Log.Synced()); waiting > 3*c.UnsyncedBytes {
		t.Errorf("%d bytes wait for the disk", waiting)
	}
	if _, err := c.Log.Sync(); err != nil {
		t.Fatal(err)
	}
	c.noteClogged()
	end := c.Log.End()
	if c.unheard(items[0]); c.Log.End() == end {
		t.Error("it takes no segment after the sync")
	}
}

func TestALiarCannotChooseWhatItsEntriesEarn(t *testing.T) {
	c, items := forecasting(t, 1)
	small, large := pool.Draft(items[0]), pool.Draft(c.bundle("", protocol.ID{}, 10*time.Second, 500))
	earned := func(author int, sampled *pool.Run) int64 {
		entries := slices.Repeat([]lane.Entry{{Run: small}}, 100)
		entries[0].Run = sampled
		s := &lane.Segment{Header: lane.Header{Lane: author}, Entries: lane.EntriesOf(entries)}
		c.forecast.refusedCredit.Store(0)
		c.forecast.earnBytes(s, c.Genesis.N())
		return c.forecast.refusedCredit.Load()
	}
	earned(1, small)
	if honest, liar := earned(2, small), earned(3, large); liar > honest {
		t.Errorf("one large entry earned a liar %d bytes, and an honest lane earned %d", liar, honest)
	}
}
