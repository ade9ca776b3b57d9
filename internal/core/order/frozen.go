package order

import (
	"slices"

	"tidewater/internal/core/order/simd"
	"tidewater/protocol"
)

// Frozen is a copy of the state between two blocks. It never changes, so another goroutine can sort
// and encode it while the Order goes on. Its methods take a transaction's index in Slots and Refs.
type Frozen struct {
	Slots []Slot
	Refs  []protocol.Ref

	kernel    simd.Kernel
	debt      Stamp
	frontiers []Stamp
	grid      grid          // the tiles that have any
	places    []frozenPlace // by transaction
}

type frozenPlace struct {
	column   Slot // in the copy of the grid
	listings uint8
	owed     bool
}

// Freeze copies the state after the last Advance. It reads each table once, and in sequence.
func (o *Order) Freeze() *Frozen {
	o.catchUp()
	z := &Frozen{
		Slots: make([]Slot, 0, o.pending), Refs: make([]protocol.Ref, 0, o.pending), places: make([]frozenPlace, 0, o.pending),
		kernel: o.kernel, debt: o.valve.debt, frontiers: slices.Clone(o.frontiers), grid: newGrid(o.n, o.grid.scale),
	}
	tiles := 0
	for tile := range o.nursery.wake {
		tiles += oneIf(tileOf(o.bands[tile/bandTiles].pending, tile) != 0)
	}
	z.grid.codes = make([]int32, 0, tiles*z.grid.tileCells)
	last, first := Slot(-1), Slot(-fan) // the tile that was copied last, and its copy's first column
	for number := range o.bands {
		b := &o.bands[number]
		for s := range slotsOf(number, b.pending) {
			if s/fan != last {
				last, first = s/fan, first+fan
				z.grid.appendTile(&o.grid, int(last))
			}
			owed := o.owed > 0 && (b.owed&bitOf(s) != 0 || b.entered&bitOf(s) != 0 && o.isOwed(&o.entries[o.entryOf(s)]))
			z.Slots, z.Refs = append(z.Slots, s), append(z.Refs, o.refs[s])
			z.places = append(z.places, frozenPlace{first + s%fan, uint8(b.countOf(s)), owed})
		}
	}
	return z
}

// Listers is Order.Listers.
func (z *Frozen) Listers(i int) int { return int(z.places[i].listings) }

// Reported is Order.Reported.
func (z *Frozen) Reported(lane, i int) bool {
	return z.grid.codes[z.grid.cell(z.places[i].column, lane)] != missingCode
}

// Stamps is Order.Stamps.
func (z *Frozen) Stamps(i int, into []Stamp) []Stamp {
	return z.grid.appendStamps(into, z.places[i].column)
}
