package admit

import "tidewater/protocol"

// repeats knows the references that have come before, in fixed memory. It keeps
// two tables, whose errors go opposite ways.
type repeats struct {
	// recent holds about a second of the heaviest load. It never takes a new
	// reference for a repeat, so nobody can hide load from the governor.
	recent []uint32
	// paid never misses a repeat, so nobody can use up an account's rate by replaying
	// it. It is a Bloom filter whose cells hold the latest expiry seen. A new reference
	// goes free only if both its cells hold one that lasts as long.
	paid [][16]uint32
}

// newRepeats takes a power of two.
func newRepeats(lines int) repeats {
	return repeats{make([]uint32, 2*lines), make([][16]uint32, lines)}
}

func (r *repeats) cells(hash uint64) (slot *uint32, line *[16]uint32) {
	return &r.recent[hash&uint64(len(r.recent)-1)], &r.paid[hash>>20&uint64(len(r.paid)-1)]
}

// add records a reference by its hash. It reports whether it may be new, and whether it surely is.
func (r *repeats) add(hash uint64, expiry protocol.Stamp) (maybe, surely bool) {
	slot, line := r.cells(hash)
	mark := uint32(hash >> 32)
	maybe, *slot = *slot != mark, mark

	second := uint32(expiry/protocol.Second) + 1
	a, b := &line[hash>>56%8], &line[8+hash>>60%8]
	surely = min(*a, *b) < second
	*a, *b = max(*a, second), max(*b, second)
	return maybe, surely
}
