package replica

import (
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// Nothing in this file changes a result. It starts cache misses together: see the pool's warm.go.

// warmAhead is how far ahead of a pass over runs their loading begins.
const warmAhead = 16

// warmAfter starts to load the run that a pass over entries will soon reach.
func warmAfter(entries []lane.Entry, at int) {
	if at%warmAhead == 0 {
		lane.Warm(entries[min(at+warmAhead, len(entries)):min(at+2*warmAhead, len(entries))])
	}
}

// warmUnheard takes up to warmAhead entries, and starts to load the units of those that no lane listed before.
func warmUnheard(entries []lane.Entry) {
	var room [warmAhead]*pool.Run
	runs := room[:0]
	for _, e := range entries {
		if !e.Run.Listed() && e.Run.Listers.Len() == 0 {
			runs = append(runs, e.Run)
		}
	}
	pool.WarmUnits(runs)
}

// expectRelays takes up to expectSpan entries, and loads what it takes to list them.
func (rl *relay) expectRelays(entries []lane.Entry) {
	var room [expectSpan]*pool.Run
	runs := room[:0]
	for _, e := range entries {
		if !e.Run.Listed() {
			runs = append(runs, e.Run)
		}
	}
	rl.expectChains(runs)
}

// expectEntries is for a pass over entries that looks at their units and predecessors. It loads the next expectSpan when they are due.
func (c *common) expectEntries(entries []lane.Entry, at int) {
	if at%expectSpan != 0 {
		return
	}
	var room [expectSpan]*pool.Run
	runs := room[:min(expectSpan, len(entries)-at)]
	for i := range runs {
		runs[i] = entries[at+i].Run
	}
	pool.WarmRuns(runs, 0)
	c.expectChains(runs)
}

// expectChains takes up to expectSpan runs that are loaded, and loads their units and the bundles that those follow.
func (c *common) expectChains(runs []*pool.Run) {
	var keys [expectSpan]pool.Key
	predecessors := keys[:0]
	pool.WarmUnits(runs)
	pool.WarmHeaders(runs)
	for _, run := range runs {
		if after, linked := run.Txs[0].After(); linked {
			predecessors = append(predecessors, pool.KeyOf(protocol.Ref(after)))
		}
	}
	c.pool.ExpectKnown(predecessors)
}

// expectUnusual takes up to expectSpan arrivals, and loads what it takes to admit them. Behind a late door the pool has most already.
func (in *intake) expectUnusual(arrivals []Arrival) {
	var room [expectSpan]*pool.Run
	var keys [expectSpan]pool.Key
	drafts, bundles := room[:len(arrivals)], keys[:0]
	for i := range arrivals {
		if drafts[i] = arrivals[i].run; arrivals[i].bundle.key != 0 {
			bundles = append(bundles, arrivals[i].bundle.key)
		}
	}
	in.pool.Expect(drafts...)
	if in.pool.ExpectKnown(bundles); in.own.reporting() {
		pool.WarmHeaders(drafts)
	}
}

// expectPredecessors takes up to expectSpan arrivals, and loads what the gate will ask of the bundles that they follow.
func (in *intake) expectPredecessors(arrivals []Arrival) {
	var room [expectSpan]pool.Key
	keys, listing := room[:0], in.own.reporting()
	for i := range arrivals {
		if facts := &arrivals[i].bundle; facts.linked && listing {
			keys = append(keys, pool.KeyOf(protocol.Ref(facts.after)))
		}
	}
	in.pool.ExpectKnown(keys)
}

// expectBundle starts to load what listUsual will need.
func (in *intake) expectBundle(a *Arrival) {
	if a.bundle.key != 0 {
		in.pool.ExpectBundle(a.run, a.bundle.key)
	}
}
