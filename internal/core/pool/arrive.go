package pool

import "tidewater/protocol/prefetch"

// ExpectBundle starts to load what Enlist will need of a draft with a key. Call it some drafts ahead.
func (p *Pool) ExpectBundle(draft *Run, key Key) {
	prefetch.ToWrite(draft, 2*RecordBytes) // Draft puts its Tx behind it
	prefetch.ToWrite(p.runs.bucketOf(p.runs.mix(key)), 1)
}

// Enlist is Adopt and Keep for the draft of a bundle with its body, and marks it as listed. It
// does nothing and returns false if the pool may have, or have had, another with its short name.
func (p *Pool) Enlist(draft *Run) bool {
	key, t := draft.Key(), &p.runs
	m := t.mix(key)
	b := t.bucketOf(m)
	if b.place(m) != nowhere || len(t.others) > 0 && t.others[key] != nil || p.txs.clashed(key) || t.count >= bucketLoad*len(*t.buckets.Load()) {
		return false
	}
	slot := t.freeSlot(b)
	if slot == nil {
		return false
	}
	tx := draft.Txs[0]
	size, weight := 2*RecordBytes+len(tx.Body), unitBytes+len(tx.Body)
	at := t.put(draft)
	*t.state(at) = cellState{holds: 2, bytes: uint32(weight)} // it lingers, and has a seat
	draft.place, tx.place, tx.Listed = at, at, true
	draft.state.Store(uint64(p.seat(draft))<<stateBits | listed)
	slot.Store(m.slot(at))
	p.learn(key)
	p.lingering.Push(aging{p.now, at, uint32(size)})
	p.bundles, p.bodies, p.weighedBytes, p.lingerBytes = p.bundles+1, p.bodies+1, p.weighedBytes+weight, p.lingerBytes+size
	return true
}
