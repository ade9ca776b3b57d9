package order

// refreshKeys recomputes the keys that new reports may have lowered, and queues what is now ready.
func (o *Order) refreshKeys(watermarkMoved bool) {
	o.roots.grow(len(o.entries))
	for i, id := range o.dirty {
		o.prefetch(o.dirty, i+lookahead)
		e := &o.entries[id]
		e.key, e.dirty = o.kernel.Nth(o.row(e.row), 2*o.f), false
		if e.key <= o.watermark {
			o.roots.set(id, e.key)
		} else if !e.unready {
			e.unready = true
			o.unready = append(o.unready, id)
		}
	}
	if watermarkMoved {
		o.sweepUnready()
	}
	o.dirty = o.dirty[:0]
}

// sweepUnready queues the entries that the watermark has reached. The list may also hold entries
// that left by another way, or whose number has been used again; their flag is what counts.
func (o *Order) sweepUnready() {
	kept := o.unready[:0]
	for _, id := range o.unready {
		switch e := &o.entries[id]; {
		case !e.unready:
		case e.key <= o.watermark:
			e.unready = false
			o.roots.set(id, e.key)
		default:
			kept = append(kept, id)
		}
	}
	o.unready = kept
}

type keyed struct {
	key Stamp
	id  entryID
}

// rootQueue is a binary heap of entries by key, and then by reference.
type rootQueue struct {
	store  *store
	heap   []keyed
	places []int32 // by entry
}

func (q *rootQueue) grow(entries int) {
	for len(q.places) < entries {
		q.places = append(q.places, nowhere)
	}
}

// set adds an entry, or moves it to its new key.
func (q *rootQueue) set(id entryID, key Stamp) {
	place := int(q.places[id])
	if place == nowhere {
		q.heap = append(q.heap, keyed{})
		q.rise(len(q.heap)-1, keyed{key, id})
		return
	}
	r := keyed{key, id}
	if left := 2*place + 1; left+1 < len(q.heap) && key < q.heap[left].key && key < q.heap[left+1].key {
		q.rise(place, r) // the usual case for the next member of a run
		return
	}
	q.refill(place, r)
}

func (q *rootQueue) remove(id entryID) {
	place := int(q.places[id])
	q.places[id] = nowhere
	last := q.heap[len(q.heap)-1]
	if q.heap = q.heap[:len(q.heap)-1]; last.id != id {
		q.refill(place, last)
	}
}

// refill moves the hole at place down to a leaf and lets r rise from there, which needs no branch
// that depends on the keys on the way down.
func (q *rootQueue) refill(place int, r keyed) {
	heap := q.heap
	for child := 2*place + 1; child < len(heap); child = 2*place + 1 {
		if child+1 < len(heap) {
			gap := heap[child+1].key - heap[child].key
			if gap == 0 && q.store.lowerRef(heap[child+1].id, heap[child].id) {
				gap = -1
			}
			child += int(uint64(gap) >> 63)
		}
		q.put(place, heap[child])
		place = child
	}
	q.rise(place, r)
}

func (q *rootQueue) rise(place int, r keyed) {
	for place > 0 {
		parent := q.heap[(place-1)/2]
		if q.store.before(parent, r) {
			break
		}
		q.put(place, parent)
		place = (place - 1) / 2
	}
	q.put(place, r)
}

func (q *rootQueue) put(place int, r keyed) {
	q.heap[place], q.places[r.id] = r, int32(place)
}
