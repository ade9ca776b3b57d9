package order

import (
	"slices"

	"tidewater/internal/core/order/simd"
)

// grid holds every pending transaction's stamps, as codes, in tiles like the index's leaves. A slot's
// number is its column. Slots are handed out in order of arrival, so a lane's reports fall in few cache lines.
type grid struct {
	lanes, tileCells int
	scale
	codes []int32 // by tile, lane and column. A free slot's may be as they were
	far   farStamps
}

func newGrid(lanes int, by scale) grid {
	return grid{lanes: lanes, tileCells: lanes * fan, scale: by}
}

func (g *grid) cell(s Slot, lane int) int { return int(s>>4)*g.tileCells + lane*fan + int(s&(fan-1)) }

func (g *grid) tile(tile int) []int32 { return g.codes[tile*g.tileCells:][:g.tileCells] }

// column returns a slot's codes. Each lane's comes fan after the last.
func (g *grid) column(s Slot) []int32 { return g.codes[g.cell(s, 0):][:g.tileCells-fan+1] }

func erase(cells []int32) {
	for cell := 0; cell < len(cells); cell += fan {
		cells[cell] = missingCode
	}
}

func isFar(code int32) bool { return !isNear(code) && code != missingCode }

// put sets a lane's stamp of a transaction, and returns its code.
func (g *grid) put(s Slot, lane int, at Stamp) int32 {
	code := g.code(at)
	if g.codes[g.cell(s, lane)] = code; isFar(code) {
		g.far.row(s, g.lanes)[lane] = at
	}
	return code
}

// stamp is unspecified for a free slot.
func (g *grid) stamp(s Slot, lane int) Stamp {
	switch code := g.codes[g.cell(s, lane)]; {
	case isNear(code):
		return g.base + Stamp(code)
	case code == missingCode || !g.far.has(s):
		return Missing
	}
	return g.far.row(s, g.lanes)[lane]
}

// read fills a row with a transaction's stamps.
func (g *grid) read(row []Stamp, s Slot) {
	if !g.far.has(s) {
		g.decode(row, g.column(s))
		return
	}
	for lane := range row {
		row[lane] = g.stamp(s, lane)
	}
}

func (g *grid) appendStamps(into []Stamp, s Slot) []Stamp {
	into = slices.Grow(into, g.lanes)[:len(into)+g.lanes]
	g.read(into[len(into)-g.lanes:], s)
	return into
}

// together counts how many of some slots, from the first, a lane lists at consecutive ticks, or else lacks.
func (g *grid) together(lane int, first Slot, most int) int {
	if g.far.has(first) { // otherwise the codes that could follow are exact: see exactRange
		at, count := g.stamp(first, lane), 1
		for count < most && g.stamp(first+Slot(count), lane) == min(at+Stamp(count), Missing) && (at == Missing || at+Stamp(count) < Missing) {
			count++
		}
		return count
	}
	cell := g.cell(first, lane)
	code := g.codes[cell]
	step := int32(oneIf(code != missingCode))
	for count := 1; count < most; count++ {
		if cell, code = cell+1, code+step; cell%fan == 0 {
			cell += g.tileCells - fan
		}
		if g.codes[cell] != code {
			return count
		}
	}
	return most
}

// following returns the columns of a tile that every lane lists one tick after the slot before, or lacks with it.
// Only columns that are pending, and come after one that is, have a true answer.
func (g *grid) following(k simd.Kernel, tile int) (following uint16) {
	if tile > 0 && !g.far.inTile(tile) { // the code before a near one is exact
		return k.Following(g.tile(tile), g.tile(tile-1))
	}
	for s := Slot(max(tile*fan, 1)); s < Slot(tile+1)*fan; s++ {
		lane := 0
		for lane < g.lanes && g.together(lane, s-1, 2) == 2 {
			lane++
		}
		following |= uint16(oneIf(lane == g.lanes)) << (s % fan)
	}
	return following
}

// appendTile appends a copy of one of another grid's tiles.
func (g *grid) appendTile(from *grid, tile int) {
	first := Slot(len(g.codes) / g.lanes)
	g.codes = append(g.codes, from.tile(tile)...)
	for i := Slot(0); from.far.count > 0 && i < fan; i++ {
		if s := Slot(tile*fan) + i; from.far.has(s) {
			copy(g.far.row(first+i, g.lanes), from.far.row(s, g.lanes))
		}
	}
}
