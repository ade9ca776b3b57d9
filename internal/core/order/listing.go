package order

import (
	"unsafe"

	"tidewater/internal/core/order/simd"
)

// A Name stands for one transaction. Unlike a Slot, it may be kept after that has left: no other
// gets it until 2^32 have passed through the same slot.
type Name uint64

// Name returns the name of a pending transaction.
func (o *Order) Name(s Slot) Name { return Name(o.entries[s].life)<<32 | Name(s) }

// Slot is where the transaction is, or was.
func (n Name) Slot() Slot { return Slot(uint32(n)) }

// Holds reports whether a transaction is still pending.
func (o *Order) Holds(n Name) bool { return o.entries[n.Slot()].life == uint32(n>>32) }

// Chained reports whether transactions follow one another in an entry. A link is made only from a
// chain's end, and once cut is never made again. So a Listing with the first one's slot and their
// number means just these, for as long as that one is pending.
func (o *Order) Chained(names []Name) bool {
	for i, n := range names[1:] {
		if !o.Holds(names[i]) || !o.Holds(n) || o.entries[names[i].Slot()].next != n.Slot() {
			return false
		}
	}
	return true
}

// A Listing is a lane's report of Count transactions at consecutive stamps: the one named, and those
// that Chained has found after it. One whose Count is zero only holds a place for the caller's own work.
type Listing struct {
	At    Stamp
	Name  Name
	Count int32
	// If Follows, a listing of one is out of turn while After is pending and the lane has not reported it.
	Follows bool
	After   Name
}

// touchAhead is how many reports pass between asking for an entry and needing it.
const touchAhead = 24

// Warm starts to load what Holds, or a report, will need of some transactions.
func (o *Order) Warm(names []Name) { simd.TouchNumbered(o.entries, names, 0) }

// WarmRefs does the same for Ref and Has.
func (o *Order) WarmRefs(names []Name) { simd.TouchNumbered(o.refs, names, 0) }

// ReportAll has the effect of Report on each transaction listed that is still pending, from one listing on, and a
// chain costs as much as one. It stops at a chain that has been cut or has lost its first member, a listing
// that is out of turn, or one that holds a place. It returns where it stopped, or how many listings there are.
func (o *Order) ReportAll(lane int, listings []Listing, from int) int {
	if from == 0 {
		o.warmListings(listings[:min(touchAhead, len(listings))])
	}
	for i := o.reportPlain(lane, listings, from); i < len(listings); i = o.reportPlain(lane, listings, i+1) {
		switch l := &listings[i]; {
		case l.Count == 0:
			return i
		case l.Count > 1:
			if !o.Holds(l.Name) || !o.reportChain(lane, *l) {
				return i
			}
		case !o.Holds(l.Name):
		case l.Follows && o.Holds(l.After) && !o.Reported(lane, l.After.Slot()):
			return i
		default:
			o.Report(lane, l.Name.Slot(), l.At)
		}
	}
	return len(listings)
}

func (o *Order) warmListings(listings []Listing) {
	simd.TouchNumbered(o.entries, listings, unsafe.Offsetof(Listing{}.Name))
	simd.TouchNumbered(o.entries, listings, unsafe.Offsetof(Listing{}.After))
}

// reportPlain takes listings, from one on, for as long as each is of a whole entry that another lane
// has listed, as nearly all are. It returns the first that is not.
func (o *Order) reportPlain(lane int, listings []Listing, i int) int {
	entries, frontier := o.entries, o.frontiers[lane]
	half, bit := lane>>6&1, uint64(1)<<(lane&63)
	for ; i < len(listings); i++ {
		if i%8 == 0 && i+touchAhead < len(listings) {
			o.warmListings(listings[i+touchAhead : min(i+touchAhead+8, len(listings))])
		}
		l := &listings[i]
		if l.Count == 0 {
			break
		}
		s := l.Name.Slot()
		e := &entries[s]
		if e.life != uint32(l.Name>>32) {
			if l.Count == 1 {
				continue
			}
			break
		}
		if int32(e.length) != l.Count || e.lanes[half]&bit != 0 || o.open.count > 0 || l.At <= frontier || l.At >= Missing-maxRun {
			break
		}
		// Whether a bundle follows another is as good as random, so one that does not takes the same path.
		after := &entries[l.After.Slot()]
		awaits := oneIf(l.Follows) & oneIf(after.life == uint32(l.After>>32))
		if awaits&^(oneIf(after.length > 0)&oneIf(after.lanes[half]&bit != 0)) != 0 {
			break // also if it is not the first of its entry
		}
		o.list(entryID(s), lane, l.At)
		frontier = l.At + Stamp(l.Count-1)
	}
	o.frontiers[lane] = frontier
	return i
}

// reportChain reports a chain that may be only a part of its entry.
func (o *Order) reportChain(lane int, l Listing) bool {
	o.endRun()
	first := l.Name.Slot()
	if int(o.entries[o.entries[first].entry].length)-o.offset(first) < int(l.Count) {
		return false
	}
	for i, s := Stamp(0), first; i < Stamp(l.Count); i, s = i+1, o.entries[s].next {
		o.Report(lane, s, l.At+i)
	}
	o.endRun()
	return true
}
