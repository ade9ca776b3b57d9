package pool

import (
	"slices"
	"unsafe"

	"tidewater/protocol"
	"tidewater/protocol/prefetch"
)

// A cache miss that must be waited for costs as much as twenty that are taken together. So these functions go over many
// values once for each level of pointers, before a pass that uses them. Nothing in this file changes a result.

// warmSpan is how many cache misses are taken together.
const warmSpan = 64

// span returns up to warmSpan keys. With slices.Chunk, every caller's keys would move to the heap.
func span(keys []Key, from int) []Key { return keys[from:min(from+warmSpan, len(keys))] }

// Warm is for calling Find with some keys that Guess has missed.
func (p *Pool) Warm(keys []Key) {
	if p.runs.warm(keys); p.txs.count > 0 {
		p.txs.warm(keys)
	}
}

// warmFound loads the runs that the pool seems to have for up to warmSpan keys, and their transactions.
func (p *Pool) warmFound(keys []Key) {
	var runs [warmSpan]*Run
	p.runs.findEach(keys, runs[:])
	found := slices.DeleteFunc(runs[:len(keys)], func(r *Run) bool { return r == nil })
	WarmRuns(found, 0)
	WarmUnits(found)
}

// WarmBodies is for finding a few runs and sizing their bodies.
func (p *Pool) WarmBodies(names []Name) {
	var keys [warmSpan]Key
	count := min(len(names), warmSpan)
	for i := range count {
		keys[i] = names[i].Key
	}
	p.warmFound(keys[:count])
}

// ExpectKnown is for calling Known for the bundles with some keys.
func (p *Pool) ExpectKnown(keys []Key) {
	for from := 0; from < len(keys); from += warmSpan {
		p.warmFound(span(keys, from))
	}
}

// Expect is for adopting some drafts, which another processor made.
func (p *Pool) Expect(drafts ...*Run) {
	WarmRuns(drafts, 0)
	keys := p.keys[:0]
	for _, draft := range drafts {
		keys = append(keys, draft.Key())
	}
	WarmUnits(drafts)
	p.runs.warm(keys)
	p.runs.warmLaps(keys)
	keys = keys[:0]
	for _, draft := range drafts {
		if draft.Source != nil {
			prefetch.Load(draft.Source)
		}
		if !draft.IsBundle() {
			keys = appendKeys(keys, draft.Txs[:min(len(draft.Txs), warmSpan)])
		}
	}
	p.txs.warm(keys)
	p.keys = keys
}

func appendKeys(keys []Key, txs []*Tx) []Key {
	for _, tx := range txs {
		keys = append(keys, tx.key())
	}
	return keys
}

// runAt returns the run that an item points to, from that offset in it.
func runAt[I any](item *I, offset uintptr) *Run {
	return *(**Run)(unsafe.Add(unsafe.Pointer(item), offset))
}

// WarmRuns loads the run that each item points to, from that offset in it.
func WarmRuns[I any](items []I, offset uintptr) {
	for i := range items {
		r := runAt(&items[i], offset)
		prefetch.Load(&r.state)
		prefetch.Load(&r.Txs)
	}
}

// WarmNames loads what a link reads of each run that is not nil.
func WarmNames(runs []*Run) {
	for _, r := range runs {
		if r != nil {
			prefetch.Load(&r.state)
		}
	}
}

// WarmUnits loads the first transactions of some runs that are loaded.
func WarmUnits(runs []*Run) {
	for _, r := range runs {
		WarmTxs(r.Txs[:min(len(r.Txs), warmSpan)])
	}
}

// WarmHeaders loads the header in the body of each bundle, once its transaction is loaded.
func WarmHeaders(runs []*Run) {
	for _, r := range runs {
		if body := r.Txs[0].Body; len(body) >= protocol.BundleHeaderSize && r.IsBundle() {
			prefetch.Load(&body[0])
			prefetch.Load(&body[protocol.BundleHeaderSize-len(protocol.ID{})])
			prefetch.Load(&body[protocol.BundleHeaderSize-4])
		}
	}
}

// WarmTxs loads all of each transaction that is not nil. It is safe from any goroutine.
func WarmTxs(txs []*Tx) {
	for _, tx := range txs {
		if tx != nil {
			prefetch.Load(&tx.Ref)
			prefetch.Load(&tx.ID)
		}
	}
}

// WarmAhead loads the transactions that a pass over txs is about to reach.
func WarmAhead(txs []*Tx, at int) {
	if at%warmSpan == 0 {
		WarmTxs(txs[at:min(at+warmSpan, len(txs))])
	}
}

// WarmStateAhead is WarmAhead for a pass that needs neither bodies nor IDs, which are in another cache line.
func WarmStateAhead(txs []*Tx, at int) {
	if at%warmSpan == 0 {
		for _, tx := range txs[at:min(at+warmSpan, len(txs))] {
			prefetch.Load(&tx.Ref)
		}
	}
}

// WarmBodyAhead is WarmAhead for a pass that also reads the start of each body.
func WarmBodyAhead(txs []*Tx, at int) {
	if WarmAhead(txs, at); at%warmSpan == 0 {
		for _, tx := range txs[at:min(at+warmSpan, len(txs))] {
			if len(tx.Body) >= 4 {
				prefetch.Load(&tx.Body[0])
			}
		}
	}
}

// Warm starts to load what holding, logging or listing r will need.
func (r *Run) Warm() {
	if r != nil { // or the compiler's own check would load the run, and wait for it
		prefetch.FarLine(&r.Txs)
	}
}

// WarmName starts to load r's digest and length.
func (r *Run) WarmName() {
	if r != nil {
		prefetch.FarLine(&r.Digest)
	}
}

// WarmUnitAhead starts to load a body that a pass over entries will soon reach.
func WarmUnitAhead(bodies *protocol.Bodies, at int) {
	if at += warmSpan / 4; at < len(bodies.Txs) && !bodies.Continues(at) {
		unit := bodies.Unit(at)
		prefetch.FarList(unit[:min(len(unit), 1<<10)]) // the processor fetches the rest of a long one by itself
	}
}
