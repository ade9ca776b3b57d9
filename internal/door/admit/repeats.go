package admit

import "tidewater/protocol"

// repeats knows the references that have come before, in fixed memory. Its length is a power of two.
//
// It never misses a repeat, so nobody can use up an account's rate by replaying it. It is a Bloom filter whose cells
// hold the latest expiry seen. A new reference goes free only if both its cells hold one that lasts as long.
type repeats [][16]uint32

func (r repeats) line(hash uint64) *[16]uint32 { return &r[hash>>20&uint64(len(r)-1)] }

// add records a reference by its hash, and reports whether it surely is new.
func (r repeats) add(hash uint64, expiry protocol.Stamp) (fresh bool) {
	line, second := r.line(hash), uint32(expiry/protocol.Second)+1
	a, b := &line[hash>>56%8], &line[8+hash>>60%8]
	fresh = min(*a, *b) < second
	*a, *b = max(*a, second), max(*b, second)
	return fresh
}
