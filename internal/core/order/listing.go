package order

import (
	"unsafe"

	"tidewater/internal/core/order/simd"
)

// A Name stands for one transaction. Unlike a Slot, it may be kept after that has left: no other
// gets it until 2^32 have passed through the same slot.
type Name uint64

// NoName is that of no transaction.
const NoName Name = 0

// Name returns the name of a pending transaction.
func (o *Order) Name(s Slot) Name { return Name(o.entries[s].life)<<32 | Name(s) }

// Slot is where the transaction is, or was.
func (n Name) Slot() Slot { return Slot(uint32(n)) }

// Holds reports whether a transaction is still pending.
func (o *Order) Holds(n Name) bool { return o.entries[n.Slot()].life == uint32(n>>32) }

// Chained reports whether the named transactions follow one another in an
// entry. Links are added only at a chain's end, and a cut link is never
// restored. So while the first is pending, a Listing with its slot and their
// count means exactly these.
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
	At   Stamp
	Name Name
	// A listing of one is out of turn while After is pending and the lane has not reported it.
	After Name
	Count int32
}

// Warm starts to load what Holds, or a report, will need of some transactions.
func (o *Order) Warm(names []Name) { simd.TouchNumbered(o.entries, names, 0) }

// WarmRefs is Warm for Ref and Has.
func (o *Order) WarmRefs(names []Name) { simd.TouchNumbered(o.refs, names, 0) }

// ReportAll is like calling Report for each pending transaction in
// listings[from:], but a whole chain costs as much as one transaction. It
// returns the index at which it stopped, or len(listings). It stops at a chain
// that has been cut or has lost its first member, at a listing that is out of
// turn, and at a placeholder.
func (o *Order) ReportAll(lane int, listings []Listing, from int) int {
	o.readyWriter(lane, len(listings)-from)
	for i := o.reportPlain(lane, listings, from); i < len(listings); i = o.reportPlain(lane, listings, i+1) {
		l := &listings[i]
		if l.Count == 1 && o.open.next == NoSlot {
			o.endRun() // it is whole, so nothing is split
		}
		switch {
		case l.Count == 0:
			return i
		case l.Count > 1:
			if !o.Holds(l.Name) || !o.reportChain(lane, *l) {
				return i
			}
		case !o.Holds(l.Name):
		case o.spellsEntry(lane, listings[i:]):
			id := o.entries[l.Name.Slot()].entry
			o.list(id, lane, l.At)
			i += int(o.entries[id].length) - 1
			o.frontiers[lane] = listings[i].At
		case o.Holds(l.After) && !o.Reported(lane, l.After.Slot()):
			return i
		default:
			o.Report(lane, l.Name.Slot(), l.At)
		}
	}
	return len(listings)
}

// spellsEntry reports whether the first listings are of all an entry's members, one by one, in turn and back to back.
// The bundles of a session's frame come so.
func (o *Order) spellsEntry(lane int, listings []Listing) bool {
	entries, s, at := o.entries, listings[0].Name.Slot(), listings[0].At
	id := entries[s].entry
	if id < 0 || o.open.count > 0 || at <= o.frontiers[lane] || at >= Missing-maxRun {
		return false
	}
	e := &entries[id]
	if e.head != s || int(e.length) > len(listings) || e.lanes.has(lane) {
		return false
	}
	first := entries[s].rank
	for i := range listings[:e.length] {
		l, member := &listings[i], &entries[s]
		if l.Name != Name(member.life)<<32|Name(s) || l.At != at+Stamp(i) || l.Count != 1 {
			return false
		}
		if after := &entries[l.After.Slot()]; after.life == uint32(l.After>>32) {
			earlier := after.entry == id && int(after.rank-first) < i
			if !earlier && (after.entry < 0 || !entries[after.entry].lanes.has(lane)) {
				return false
			}
		}
		s = member.next
	}
	return true
}

// WarmListings starts to load what ReportAll will need.
func (o *Order) WarmListings(listings []Listing) {
	simd.TouchNumbered(o.entries, listings, unsafe.Offsetof(Listing{}.Name))
	simd.TouchNumbered(o.entries, listings, unsafe.Offsetof(Listing{}.After))
}

// reportPlain is ReportAll's fast path. From index i, it takes listings of whole entries that
// another lane has already listed, and returns the index of the first other listing.
func (o *Order) reportPlain(lane int, listings []Listing, i int) int {
	listings = listings[:min(len(listings), i+maxWrites-o.written)]
	if i == len(listings) || o.open.count > 0 || lane != o.lane || !isNear(listings[i].At-o.index.base) {
		return i
	}
	i += o.listWhole(lane, listings[i:])
	for _, id := range o.crossed[:o.crossings] {
		o.endLoneliness(id)
	}
	o.crossings = 0
	return i
}

// listWhole is list for as many as it can take without a call, which would spill its registers. It returns how many.
func (o *Order) listWhole(lane int, listings []Listing) int {
	entries, frontier, ceiling := o.entries, o.frontiers[lane], min(o.index.base+nearRange, Missing-maxRun)
	half, bit := lane>>6&1, uint64(1)<<(lane&63)
	i, lonely := 0, 0
	for ; i < len(listings); i++ {
		l := &listings[i]
		if l.Count == 0 {
			break
		}
		e := &entries[uint32(l.Name)]
		if e.life != uint32(l.Name>>32) {
			if l.Count == 1 {
				continue
			}
			break
		}
		if int32(e.length) != l.Count || e.lanes[half]&bit != 0 || l.At <= frontier || l.At >= ceiling {
			break
		}
		// Whether a bundle follows another is as good as random, so one that does not takes the same path.
		if after := &entries[uint32(l.After)]; uint64(after.life^uint32(l.After>>32))|after.lanes[half]&bit == 0 {
			break // also if it is not the first of its entry
		}
		if e.lanes[half] |= bit; e.row != nowhere {
			o.rows[int(e.row)*o.stride+lane] = l.At
		}
		o.writes[uint8(o.written)] = write{e.column, int32(l.At - o.index.base)}
		o.written++
		frontier = l.At + Stamp(l.Count-1)
		spare := o.f - int(e.listings)
		e.listings++
		lonely += int(l.Count) &^ (spare >> 63)
		o.crossed[uint8(o.crossings)] = entryID(uint32(l.Name))
		o.crossings += oneIf(spare == 0)
	}
	o.frontiers[lane] = frontier
	o.lonely[lane] += lonely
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
