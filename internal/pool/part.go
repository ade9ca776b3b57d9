package pool

import "math/bits"

// maxParts bounds the parts that a run remembers. Others are made anew each time.
const maxParts = 32

// Mask picks transactions of a run, one bit each, lowest bit first.
type Mask string

// Has reports whether the mask picks a place.
func (m Mask) Has(i int) bool { return m[i/8]>>(i%8)&1 == 1 }

func (m Mask) count() (count int) {
	for i := range len(m) {
		count += bits.OnesCount8(m[i])
	}
	return count
}

// Pick returns the run of those transactions of r for which keep holds, which
// must be at least one. An operator under load admits only a part of most frames,
// and can still mention that part by the frame's short name and a mask.
func (r *Run) Pick(keep func(i int) bool) *Run { return r.frame().part(r.maskOf(keep)) }

// maskOf picks from r's frame.
func (r *Run) maskOf(keep func(i int) bool) Mask {
	frame := r.frame()
	mask, i := make([]byte, (len(frame.Txs)+7)/8), 0
	for place := range frame.Txs {
		if r == frame || r.mask.Has(place) {
			if keep(i) {
				mask[place/8] |= 1 << (place % 8)
			}
			i++
		}
	}
	return Mask(mask)
}

// Origin returns the run that r is a part of and which part, or else r and an
// empty mask, as for a part of a shelved frame. Neither ever changes, so any goroutine may ask.
func (r *Run) Origin() (*Run, Mask) {
	if r.apart {
		return r, ""
	}
	return r.frame(), r.mask
}

// frame returns the run that r is a part of, or r itself.
func (r *Run) frame() *Run {
	if r.whole != nil {
		return r.whole
	}
	return r
}

func (r *Run) knownPart(mask Mask) *Run {
	for _, part := range r.parts {
		if part.mask == mask {
			return part
		}
	}
	return nil
}

func (r *Run) part(mask Mask) *Run {
	if part := r.knownPart(mask); part != nil {
		return part
	}
	txs := make([]*Tx, 0, mask.count())
	for i, tx := range r.Txs {
		if mask.Has(i) {
			txs = append(txs, tx)
		}
	}
	switch len(txs) {
	case 1:
		return txs[0].Single()
	case len(r.Txs):
		return r
	}
	part := NewRun(txs)
	if part.whole, part.mask, part.apart = r, mask, r.Shelved(); len(r.parts) < maxParts {
		r.parts = append(r.parts, part)
	}
	return part
}
