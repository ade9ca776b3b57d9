package pool

import (
	"slices"
	"unsafe"

	"tidewater/internal/core/order/simd"
	"tidewater/protocol"
)

// A cache miss that must be waited for costs as much as twenty that are started together. Nothing in this file changes a result.

// warmSpan is how many cache misses are started together.
const warmSpan = 64

// span returns up to warmSpan keys. With slices.Chunk, every caller's keys would move to the heap.
func span(keys []Key, from int) []Key { return keys[from:min(from+warmSpan, len(keys))] }

// Warm starts the cache misses of calling Find for some keys that Guess has missed.
func (p *Pool) Warm(keys []Key) {
	if p.runs.warm(keys); p.txs.count > 0 {
		p.txs.warm(keys)
	}
}

// WarmBodies takes together the cache misses of finding a few runs and sizing their bodies.
func (p *Pool) WarmBodies(names []Name) {
	var keys [warmSpan]Key
	var runs [warmSpan]*Run
	count := min(len(names), warmSpan)
	for i := range count {
		keys[i] = names[i].Key
	}
	p.Guess(keys[:count], runs[:])
	found := slices.DeleteFunc(runs[:count], func(r *Run) bool { return r == nil })
	for _, r := range found {
		simd.Touch(&r.Txs[0])
	}
	for _, r := range found {
		for _, tx := range r.Txs[:min(len(r.Txs), warmSpan/8)] {
			simd.Touch(&tx.Body)
		}
	}
}

// Expect starts the cache misses of adopting some drafts, which another processor made.
func (p *Pool) Expect(drafts ...*Run) {
	WarmRuns(drafts, 0)
	for _, offset := range [...]uintptr{0, unsafe.Sizeof(Tx{}) / 2} { // where Draft puts a single
		simd.TouchPointed(drafts, 0, unsafe.Sizeof(Run{})+offset)
	}
	keys := p.keys[:0]
	for _, draft := range drafts {
		simd.Touch(draft.Source)
		keys = append(keys, draft.Key())
	}
	p.runs.warm(keys)
	keys = keys[:0]
	for _, draft := range drafts {
		if draft.IsBundle() {
			draft.WarmHeader()
		} else {
			WarmTxs(draft.Txs[:min(len(draft.Txs), warmSpan)])
		}
	}
	for _, draft := range drafts {
		if !draft.IsBundle() {
			keys = appendKeys(keys, draft.Txs[:min(len(draft.Txs), warmSpan)])
		}
	}
	p.txs.warm(keys)
	p.keys = keys
}

// WarmUnits prefetches the transactions of a few runs. Reaching them takes two
// cache misses, so one loop prefetches each level.
func WarmUnits(runs []*Run) {
	for _, r := range runs {
		simd.Touch(&r.Txs[0])
	}
	for _, r := range runs {
		WarmTxs(r.Txs[:min(len(r.Txs), warmSpan)])
	}
}

// WarmHeader starts to load the header in a bundle's body.
func (r *Run) WarmHeader() {
	if tx := r.Txs[0]; r.IsBundle() && tx.Body != nil {
		simd.Touch(&tx.Body[0])
		simd.Touch(&tx.Body[protocol.BundleHeaderSize-len(protocol.ID{})])
		simd.Touch(&tx.Body[protocol.BundleHeaderSize-1])
	}
}

func appendKeys(keys []Key, txs []*Tx) []Key {
	for _, tx := range txs {
		keys = append(keys, tx.key())
	}
	return keys
}

// WarmRuns starts to load the run that each item points to, from that offset in it.
func WarmRuns[I any](items []I, offset uintptr) {
	WarmNames(items, offset)
	simd.TouchPointed(items, offset, unsafe.Offsetof(Run{}.Txs))
}

// WarmNames is WarmRuns for only what a link reads.
func WarmNames[I any](items []I, offset uintptr) {
	simd.TouchPointed(items, offset, unsafe.Offsetof(Run{}.Digest))
}

// WarmTxs starts to load all of each transaction, which lies in two cache lines.
func WarmTxs(txs []*Tx) {
	for _, offset := range [...]uintptr{0, unsafe.Sizeof(Tx{}) / 2} {
		simd.TouchPointed(txs, 0, offset)
	}
}

// ExpectKnown takes together the cache misses of calling Known for the bundles with some keys.
func (p *Pool) ExpectKnown(keys []Key) {
	var runs [warmSpan]*Run
	for from := 0; from < len(keys); from += warmSpan {
		part := span(keys, from)
		p.runs.findEach(part, runs[:])
		for offset := uintptr(0); offset < unsafe.Sizeof(Run{})+unsafe.Sizeof(Tx{}); offset += 64 {
			simd.TouchPointed(runs[:len(part)], 0, offset)
		}
	}
}

// Warm starts to load what holding, logging or listing r will need.
func (r *Run) Warm() {
	if r != nil { // or the compiler's own check would load the run, and wait for it
		simd.Touch(&r.Txs)
	}
}

// WarmName starts to load r's digest and length.
func (r *Run) WarmName() {
	if r != nil {
		simd.Touch(&r.Digest)
	}
}

// WarmAhead starts to load a transaction that a pass over txs will soon reach.
func WarmAhead(txs []*Tx, at int) {
	if at += warmSpan / 4; at < len(txs) {
		if tx := txs[at]; tx != nil {
			simd.Touch(&tx.Record)
			simd.Touch(&tx.Body)
		}
	}
}

// WarmBodyAhead is WarmAhead for a pass that also reads the start of each body.
func WarmBodyAhead(txs []*Tx, at int) {
	const step = warmSpan / 4
	if rest := txs[min(at+step, len(txs)):]; at%step == 0 {
		near := min(step, len(rest))
		WarmTxs(rest[near:min(2*step, len(rest))])
		for _, tx := range rest[:near] {
			simd.Touch(unsafe.SliceData(tx.Body))
		}
	}
}

// WarmUnitAhead starts to load a body that a pass over entries will soon reach.
func WarmUnitAhead(bodies *protocol.Bodies, at int) {
	if at += warmSpan / 4; at < len(bodies.Txs) && !bodies.Continues(at) {
		unit := bodies.Unit(at)
		simd.TouchAll(unit[:min(len(unit), 1<<10)]) // the processor fetches the rest of a long one by itself
	}
}
