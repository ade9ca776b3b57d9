package order

import "tidewater/protocol/prefetch"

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
	prefetch.FarNumbered(o.refs, slots, 0)
	prefetch.FarNumbered(o.lives, slots, 0)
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
