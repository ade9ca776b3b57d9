package order

import (
	"cmp"
	"math/bits"
	"slices"
)

type keyed struct {
	key Stamp
	id  entryID
}

// rootQueue lists the ready entries by key. Nothing is taken from its middle: an entry that leaves,
// or gets a lower key, leaves a record that is dropped when it comes to the front. One whose key has
// risen since it was filed says so, and is moved back then.
type rootQueue struct {
	records      []keyed
	first        int
	fresh, spare []keyed
}

func (q *rootQueue) waiting() []keyed { return q.records[q.first:] }

// merge files the fresh records. Nearly all belong at the end.
func (q *rootQueue) merge() {
	if q.first > len(q.records)/2 {
		q.records, q.first = append(q.records[:0], q.waiting()...), 0
	}
	q.fresh, q.spare = sortByKey(q.fresh, q.spare)
	old := len(q.records) - 1
	q.records = extend(q.records, len(q.fresh))
	for fresh := len(q.fresh) - 1; fresh >= 0; fresh-- {
		for ; old >= q.first && q.records[old].key > q.fresh[fresh].key; old-- {
			q.records[old+fresh+1] = q.records[old]
		}
		q.records[old+fresh+1] = q.fresh[fresh]
	}
	q.fresh = q.fresh[:0]
}

// sortByKey is a radix sort. It returns the sorted records, and the slice that is left to spare.
func sortByKey(records, spare []keyed) (_, _ []keyed) {
	const digit = 10
	if len(records) < 1<<digit/8 {
		slices.SortFunc(records, func(a, b keyed) int { return cmp.Compare(a.key, b.key) })
		return records, spare
	}
	low, high := Missing, Stamp(0)
	for _, r := range records {
		low, high = min(low, r.key), max(high, r.key)
	}
	spare = extend(spare[:0], len(records))
	for shift := 0; shift < bits.Len64(uint64(high-low)); shift += digit {
		var starts [1 << digit]int32
		for _, r := range records {
			starts[(r.key-low)>>(shift&63)&(1<<digit-1)]++
		}
		var total int32
		for i, count := range &starts {
			starts[i], total = total, total+count
		}
		for _, r := range records {
			start := &starts[(r.key-low)>>(shift&63)&(1<<digit-1)]
			spare[*start] = r
			*start++
		}
		records, spare = spare, records
	}
	return records, spare
}

// current reports whether a record has its entry's key.
func (o *Order) current(r keyed) bool {
	e := &o.entries[r.id]
	return e.key == r.key && e.length > 0
}

// findRoot brings the ready entry with the lowest key, and then the lowest reference, to the front
// of the queue and into o.root. That has no key if nothing is ready.
func (o *Order) findRoot() bool {
	q := &o.roots
	o.root = keyed{Missing, noEntry}
	for at := q.first; at < len(q.records) && q.records[at].key <= o.root.key; {
		switch r, e := q.records[at], &o.entries[q.records[at].id]; {
		case o.current(r):
			if o.root.id == noEntry || o.lowerRef(r.id, o.root.id) {
				q.records[at], q.records[q.first], o.root = q.records[q.first], r, r
			}
			at++
		case e.risen && e.length > 0 && e.key > r.key:
			e.risen = false
			back := at
			for ; back+1 < len(q.records) && q.records[back+1].key < e.key; back++ {
				q.records[back] = q.records[back+1]
			}
			q.records[back] = keyed{e.key, r.id}
		default:
			q.records[at] = q.records[q.first] // the root, which so stays in front
			if q.first++; o.root.id != noEntry {
				q.records[at], q.records[q.first] = q.records[q.first], o.root
			}
			at++
			o.warmRoots()
		}
	}
	return o.root.id != noEntry
}

// warmAhead is how many roots ahead of the first are loaded. Most blockers are among them.
const warmAhead = 512

// warmRoots starts to load what later roots will need.
func (o *Order) warmRoots() {
	if waiting := o.roots.waiting(); o.roots.first%lookahead == 0 && len(waiting) >= warmAhead+lookahead {
		o.warmKeyed(waiting[warmAhead:][:lookahead])
	}
}
