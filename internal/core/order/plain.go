package order

import "slices"

// plainReader is ReportAll's fast path, with one lane's state. Nearly every report takes it.
type plainReader struct {
	base, frontier, ceiling Stamp // the last two from the first
	lives                   []uint32
	marks                   []mark
	codes                   []int32
	touched                 []touch // with room for one for each listing
	tileCells, lane         int
}

// reportPlain takes the first listings that need nothing special, and returns how many. The first's stamp must be near.
func (o *Order) reportPlain(lane int, listings []Listing) int {
	r, base := &o.plain, o.grid.base
	from := max(o.frontiers[lane], listings[0].At-1) - base
	r.base, r.frontier, r.ceiling, r.tileCells, r.lane = base, from, min(nearRange, Missing-base), o.grid.tileCells, lane
	r.lives, r.marks, r.codes, r.touched = o.lives, o.marks[lane], o.grid.codes[lane*fan:], slices.Grow(o.touched, len(listings))
	taken := r.take(o.kernel, listings)
	if o.touched = r.touched; r.frontier > from {
		o.frontiers[lane] = base + r.frontier
	}
	return taken
}

func (r *plainReader) takePortable(listings []Listing) int {
	for i := range listings {
		l := &listings[i]
		s, after, at := l.Name.Slot(), l.After.Slot(), l.At-r.base
		if r.lives[s] != uint32(l.Name>>32) {
			if l.Name == NoName {
				return i
			}
			continue
		}
		m := &r.marks[s>>6]
		if at <= r.frontier || at >= r.ceiling || m.listed&bitOf(s) != 0 {
			return i
		}
		// Whether a bundle follows another is as good as random, so one that does not takes the same path.
		// If After has left, its slot's bit may be another's, but then the listing is in turn either way.
		if r.marks[after>>6].listed&bitOf(after)|uint64(oneIf(l.After == NoName)) == 0 && r.lives[after] == uint32(l.After>>32) {
			return i
		}
		if m.listed == m.counted {
			r.touched = append(r.touched, touch{int32(r.lane), int32(s >> 6), int32(at)})
		}
		m.listed |= bitOf(s)
		r.codes[int(s>>4)*r.tileCells+int(s&(fan-1))], r.frontier = int32(at), at
	}
	return len(listings)
}
