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
	codes []int32       // by tile, lane and column. A free slot's may be as they were
	far   map[int]Stamp // by cell, for each code of a pending transaction that is not near
}

func newGrid(lanes int, by scale) grid {
	return grid{lanes: lanes, tileCells: lanes * fan, scale: by, far: map[int]Stamp{}}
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

// hasFar reports whether a transaction has a code that is not near.
func (g *grid) hasFar(s Slot) bool {
	for lane := 0; len(g.far) > 0 && lane < g.lanes; lane++ {
		if isFar(g.codes[g.cell(s, lane)]) {
			return true
		}
	}
	return false
}

func (g *grid) forgetFar(s Slot) {
	for lane := range g.lanes {
		if cell := g.cell(s, lane); isFar(g.codes[cell]) {
			delete(g.far, cell)
		}
	}
}

// put sets a lane's stamp of a transaction, and returns its code.
func (g *grid) put(s Slot, lane int, at Stamp) int32 {
	cell, code := g.cell(s, lane), g.code(at)
	if g.codes[cell] = code; isFar(code) {
		g.far[cell] = at
	}
	return code
}

func (g *grid) stamp(s Slot, lane int) Stamp {
	cell := g.cell(s, lane)
	switch code := g.codes[cell]; {
	case isNear(code):
		return g.base + Stamp(code)
	case code == missingCode:
		return Missing
	}
	return g.far[cell]
}

// read fills a row with a transaction's stamps.
func (g *grid) read(row []Stamp, s Slot) {
	if len(g.far) == 0 {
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
	if len(g.far) > 0 {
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
func (g *grid) following(k simd.Kernel, tile int) (columns uint16) {
	if len(g.far) == 0 && tile > 0 {
		return k.Following(g.tile(tile), g.tile(tile-1))
	}
	for s := Slot(max(tile*fan, 1)); s < Slot(tile+1)*fan; s++ {
		lane := 0
		for lane < g.lanes && g.together(lane, s-1, 2) == 2 {
			lane++
		}
		columns |= uint16(oneIf(lane == g.lanes)) << (s % fan)
	}
	return columns
}

// appendTile appends a copy of one of another grid's tiles.
func (g *grid) appendTile(from *grid, tile int) {
	moved := len(g.codes) - tile*g.tileCells
	g.codes = append(g.codes, from.tile(tile)...)
	for cell := tile * g.tileCells; len(from.far) > 0 && cell < (tile+1)*g.tileCells; cell++ {
		if isFar(from.codes[cell]) {
			g.far[cell+moved] = from.far[cell]
		}
	}
}
