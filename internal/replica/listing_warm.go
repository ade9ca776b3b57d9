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
	var keys [expectSpan]pool.Key
	runs, predecessors := room[:0], keys[:0]
	for _, e := range entries {
		if !e.Run.Listed() {
			runs = append(runs, e.Run)
		}
	}
	pool.WarmUnits(runs)
	pool.WarmHeaders(runs)
	for _, run := range runs {
		if after, linked := run.Txs[0].After(); linked {
			predecessors = append(predecessors, pool.KeyOf(protocol.Ref(after)))
		}
	}
	rl.pool.ExpectKnown(predecessors)
}

// expectDrafts takes up to expectSpan arrivals, and loads what it takes to admit them.
func (in *intake) expectDrafts(arrivals []Arrival) {
	var room [expectSpan]*pool.Run
	drafts := room[:len(arrivals)]
	for i := range arrivals {
		drafts[i] = arrivals[i].run
	}
	in.pool.Expect(drafts...)
}

// expectPredecessors takes up to expectSpan arrivals, and loads what the gate will ask of the bundles that they follow.
func (in *intake) expectPredecessors(arrivals []Arrival) {
	var room [expectSpan]pool.Key
	keys := room[:0]
	for i := range arrivals {
		if facts := &arrivals[i].bundle; facts.linked {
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
