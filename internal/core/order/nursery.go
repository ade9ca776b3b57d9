package order

import (
	"math"
	"math/bits"
	"slices"

	"tidewater/internal/core/order/simd"
	"tidewater/protocol/prefetch"
)

// nursery watches the waiting transactions: those that f+1 lanes list, and that have no entry.
//
// One is ripe once f+1 of its stamps are at or below the watermark. Until then it is not ready, and blocks
// nothing that is: a ready one has 2f+1 such stamps, and a blocker leads it in all but f of those lanes.
// So only ripe ones get entries, and are indexed. They are far fewer, and most lanes have listed them.
type nursery struct {
	wake  []int32        // by tile of the grid: no waiting column has a lower (f+1)-th lowest code
	low   *simd.Selector // of that code
	query []int32
}

// lower takes a bound on the new codes of some waiting slots of a band.
func (v *nursery) lower(band int, slots uint64, code int32) {
	for tile := band * bandTiles; slots != 0; tile, slots = tile+1, slots>>fan {
		if uint16(slots) != 0 {
			v.wake[tile] = min(v.wake[tile], code)
		}
	}
}

func (o *Order) waitingIn(tile int) uint16 { return tileOf(o.bands[tile/bandTiles].waiting, tile) }

// ripen gives an entry in o.fresh to every transaction with f+1 stamps at or below until, and perhaps to others that have f+1.
func (o *Order) ripen(until Stamp) {
	v, g := &o.nursery, &o.grid
	reached := g.code(until)
	woken := slices.DeleteFunc(o.wakeTiles(v.wake, reached), func(tile int32) bool {
		v.wake[tile] = missingCode
		return o.waitingIn(int(tile)) == 0
	})
	for lane := range v.query {
		v.query[lane] = reached
	}
	var last *entry
	for i, tile := range woken {
		prefetch.FarList(g.tile(int(woken[min(i+1, len(woken)-1)])))
		var ripe [fan]uint16
		codes, waiting := g.tile(int(tile)), o.waitingIn(int(tile))
		if o.kernel.Scan(&ripe, codes, 1, v.query, 3*o.f); waiting&^ripe[0] != 0 {
			_, v.wake[tile] = reachedAmong(v.low.Of(o.kernel, codes), reached)
		}
		if columns := ripe[0] & waiting; columns != 0 {
			last = o.enter(int(tile), columns, last)
		}
	}
}

// enter adds some of a tile's transactions to the last fresh entry while they continue that, and the rest to new ones. It returns the last.
func (o *Order) enter(tile int, columns uint16, last *entry) *entry {
	b, slots := &o.bands[tile/bandTiles], uint64(columns)<<(tile%bandTiles*fan)
	following, owing := o.grid.following(o.kernel, tile), tileOf(b.owed, tile)
	b.waiting, b.entered, b.owed = b.waiting&^slots, b.entered|slots, b.owed&^slots
	for ; columns != 0; columns &= columns - 1 {
		i := bits.TrailingZeros16(columns) % fan
		s, owed := Slot(tile*fan+i), owing>>i&1 != 0
		if following>>i&1 != 0 && last != nil && last.head+Slot(last.length) == s && last.length < maxRun && last.owed == owed {
			o.ranks[s], last.length, o.owed = last.length, last.length+1, o.owed-oneIf(owed)
			continue
		}
		last = &o.entries[s]
		last.key, last.row, last.column, last.head, last.length = Missing, nowhere, nowhere, s, 1
		last.owed, last.far, last.unready, last.risen = owed, o.grid.far.has(s), false, false
		o.ranks[s], o.fresh = 0, append(o.fresh, entryID(s))
	}
	return last
}

// shorten leaves an entry with its first keep members, and returns the rest to the nursery.
func (o *Order) shorten(e *entry, keep int) {
	owed := oneIf(o.isOwed(e))
	for s := e.head + Slot(keep); s < e.head+Slot(e.length); s++ {
		b, bit := o.bandOf(s), bitOf(s)
		b.waiting, b.entered, b.owed, o.owed = b.waiting|bit, b.entered&^bit, b.owed|bit*uint64(owed), o.owed+owed
		o.nursery.wake[s>>4] = math.MinInt32
	}
	e.length = uint8(keep)
}
