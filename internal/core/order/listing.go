package order

import (
	"slices"

	"tidewater/internal/core/order/simd"
)

// A Name stands for one transaction. Unlike a Slot, it may be kept after that has left: no other
// gets it until 2^32 have passed through the same slot.
type Name uint64

const (
	// NoName is that of no transaction.
	NoName Name = 0
	// PastName stands for any transaction that has left.
	PastName Name = 1
)

// Name returns the name of a pending transaction. It is at least 2^32.
func (o *Order) Name(s Slot) Name { return Name(o.lives[s])<<32 | Name(s) }

// Slot is where the transaction is, or was.
func (n Name) Slot() Slot { return Slot(uint32(n)) }

// Holds reports whether a transaction is still pending.
func (o *Order) Holds(n Name) bool { return o.lives[n.Slot()] == uint32(n>>32) }

// A Listing is a lane's report. One of NoName only holds a place for the caller's own work.
type Listing struct {
	At   Stamp
	Name Name
	// It is out of turn while After is pending and the lane has not reported that.
	After Name
}

// Warm starts to load what Name and Has will need of some slots.
func (o *Order) Warm(slots []Slot) {
	simd.TouchNumbered(o.refs, slots, 0)
	simd.TouchNumbered(o.lives, slots, 0)
}

// ReportAll is like calling Report for each pending transaction in listings[from:]. It returns the
// index at which it stopped, or len(listings). It stops at a listing that is out of turn, and at a placeholder.
func (o *Order) ReportAll(lane int, listings []Listing, from int) int {
	for i := from; ; i++ {
		if i < len(listings) && listings[i].Name != NoName && isNear(listings[i].At-o.grid.base) {
			i += o.reportPlain(lane, listings[i:])
		}
		if i == len(listings) {
			return i
		}
		switch l := &listings[i]; {
		case l.Name == NoName:
			return i
		case !o.Holds(l.Name):
		case o.Holds(l.After) && !o.Reported(lane, l.After.Slot()):
			return i
		default:
			o.Report(lane, l.Name.Slot(), l.At)
		}
	}
}

// reportPlain is ReportAll's fast path. It returns how many it took. The first's stamp must be near.
func (o *Order) reportPlain(lane int, listings []Listing) int {
	o.touched = slices.Grow(o.touched, len(listings))
	base := o.grid.base
	from := max(o.frontiers[lane], listings[0].At-1) - base
	// The loop makes no call, and reads its bounds from memory, since it needs every register.
	r := &o.plain
	r.lane, r.base, r.frontier, r.ceiling = int32(lane), base, from, min(nearRange, Missing-base)
	r.marks, r.codes = o.marks[lane], o.grid.codes[lane*fan:]
	taken := o.takePlain(listings)
	if r.frontier > from {
		o.frontiers[lane] = base + r.frontier
	}
	return taken
}

// plainReader is one lane's state in takePlain.
type plainReader struct {
	lane                    int32
	base, frontier, ceiling Stamp // the last two from the first
	marks                   []mark
	codes                   []int32
}

func (o *Order) takePlain(listings []Listing) int {
	r := &o.plain
	for i := range listings {
		l := &listings[i]
		if !o.Holds(l.Name) {
			if l.Name == NoName {
				return i
			}
			continue
		}
		s, after, at := uint32(l.Name), uint32(l.After), l.At-r.base
		m := &r.marks[s>>6]
		if at <= r.frontier || at >= r.ceiling || m.listed&(1<<(s&63)) != 0 {
			return i
		}
		// Whether a bundle follows another is as good as random, so one that does not takes the same path.
		// If After has left, its slot's bit may be another's, but then the listing is in turn either way.
		if (r.marks[after>>6].listed>>(after&63)|uint64(l.After-1)>>63)&1 == 0 && o.Holds(l.After) {
			return i
		}
		if m.listed == m.counted {
			o.touched = o.touched[:len(o.touched)+1]
			o.touched[len(o.touched)-1] = touch{r.lane, int32(s >> 6), int32(at)}
		}
		m.listed |= 1 << (s & 63)
		r.codes[int(s>>4)*o.grid.tileCells+int(s&(fan-1))], r.frontier = int32(at), at
	}
	return len(listings)
}
