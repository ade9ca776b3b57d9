package order

import (
	"math/bits"

	"tidewater/protocol/prefetch"
)

// Keys are found for a whole leaf at once, and only when the watermark may have reached one.
// So an entry that is not ready seldom knows its key.

// leafKeys returns the codes of a leaf's keys, until the next call.
func (o *Order) leafKeys(leaf int) *[fan]int32 {
	return o.median.Of(o.kernel, o.index.tile(0, leaf))
}

// keyAt returns the key of a column, given its code.
func (o *Order) keyAt(column int, code int32) Stamp {
	switch {
	case isNear(code):
		return o.index.base + Stamp(code)
	case code == missingCode:
		return Missing
	}
	return o.kernel.Nth(o.stamps(o.index.entries[column]), 2*o.f)
}

// refreshKeys queues what is now ready, and what has a lower key than it was queued under.
func (o *Order) refreshKeys() {
	x, q := &o.index, &o.roots
	reached := x.code(o.watermark)
	woken := o.wakeTiles(x.wake, reached)
	for i, leaf := range woken {
		prefetch.FarList(x.tile(0, int(woken[min(i+1, len(woken)-1)])))
		o.wakeLeaf(int(leaf), reached)
	}
	kept := q.fresh[:0]
	for i, r := range q.fresh {
		if i%lookahead == 0 {
			o.warmKeyed(q.fresh[min(i+2*lookahead, len(q.fresh)):min(i+3*lookahead, len(q.fresh))])
		}
		if e := &o.entries[r.id]; e.key != r.key || e.unready {
			e.key, e.unready, e.risen = r.key, false, false
			kept = append(kept, r)
		}
	}
	q.fresh = kept
	q.merge()
}

// wakeTiles returns the tiles whose wake has been reached, until the next call.
func (o *Order) wakeTiles(wakes []int32, reached int32) []int32 {
	woken := o.woken[:0]
	for tile, wake := range wakes {
		if wake <= reached {
			woken = append(woken, int32(tile))
		}
	}
	o.woken = woken
	return woken
}

// reachedAmong returns the columns whose codes have been reached, and the lowest of the other codes.
func reachedAmong(codes *[fan]int32, reached int32) (columns uint16, wake int32) {
	wake = missingCode
	for i, code := range codes {
		is := oneIf(code <= reached)
		columns |= uint16(is) << i
		wake = min(wake, max(code, int32(is)*missingCode|int32(is-1)<<31))
	}
	return columns, wake
}

// wakeLeaf adds to the fresh roots those of a leaf's ready entries that may not be filed under their keys.
func (o *Order) wakeLeaf(leaf int, reached int32) {
	x := &o.index
	keys, filed := o.leafKeys(leaf), (*[fan]int32)(x.filed[leaf*fan:])
	ready, wake := reachedAmong(keys, reached)
	for ; ready != 0; ready &= ready - 1 {
		i := bits.TrailingZeros16(ready) % fan
		if keys[i] == filed[i] {
			continue
		}
		key := o.keyAt(leaf*fan+i, keys[i])
		if key > o.watermark {
			wake = min(wake, keys[i])
			continue
		}
		if isNear(keys[i]) {
			filed[i] = keys[i]
		}
		o.roots.fresh = append(o.roots.fresh, keyed{key, x.entries[leaf*fan+i]})
	}
	x.wake[leaf] = wake
}

// rise takes an entry whose head has been output, and moves its stamps on to the next head's.
func (o *Order) rise(id entryID, by int) {
	e, x := &o.entries[id], &o.index
	cells := x.column(0, int(e.column))
	if e.row != nowhere {
		shift(o.row(e.row), Stamp(by))
	}
	if e.far {
		o.copyHead(e)
	} else {
		for cell := 0; cell < len(cells); cell += fan {
			cells[cell] += int32(by * oneIf(cells[cell] != missingCode))
		}
	}
	e.key += Stamp(by)
	x.filed[e.column] = missingCode
	if e.risen = e.key <= o.watermark; !e.risen {
		e.unready, x.wake[e.column>>4] = true, min(x.wake[e.column>>4], x.code(e.key))
	}
}

// lowestKey returns the lowest key of all that is pending, or Missing.
func (o *Order) lowestKey() Stamp {
	lowest, x := o.root.key, &o.index
	if lowest != Missing {
		return lowest
	}
	bound := int32(missingCode - 1)
	for leaf, wake := range x.wake {
		if wake > bound {
			continue
		}
		x.wake[leaf] = missingCode
		for i, code := range o.leafKeys(leaf) {
			if x.wake[leaf] = min(x.wake[leaf], code); code <= bound {
				lowest, bound = min(lowest, o.keyAt(leaf*fan+i, code)), code
			}
		}
	}
	for tile, wake := range o.nursery.wake {
		waiting := o.waitingIn(tile)
		if wake > bound || waiting == 0 {
			continue
		}
		for i, code := range o.median.Of(o.kernel, o.grid.tile(tile)) {
			if code <= bound && waiting>>i&1 != 0 {
				o.grid.read(o.peeked, Slot(tile*fan+i))
				lowest, bound = min(lowest, o.kernel.Nth(o.peeked, 2*o.f)), code
			}
		}
	}
	return lowest
}
