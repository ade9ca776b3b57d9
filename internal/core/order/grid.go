package order

import "slices"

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

// codeAfter returns that of the next tick, or missingCode for missingCode. It takes no far code.
func codeAfter(code int32) int32 { return min(code, missingCode-1) + 1 }

// followsIn reports whether a lane lists a transaction one tick after that of the slot before, or lists neither.
func (g *grid) followsIn(lane int, s Slot) bool {
	if len(g.far) == 0 {
		return g.codes[g.cell(s, lane)] == codeAfter(g.codes[g.cell(s-1, lane)])
	}
	at, before := g.stamp(s, lane), g.stamp(s-1, lane)
	return at == Missing && before == Missing || at != Missing && at == before+1
}

// follows is followsIn for every lane.
func (g *grid) follows(s Slot) bool {
	if len(g.far) > 0 {
		for lane := range g.lanes {
			if !g.followsIn(lane, s) {
				return false
			}
		}
		return true
	}
	cells := g.column(s)
	before := g.column(s - 1)[:len(cells)]
	for cell := 0; cell < len(cells); cell += fan {
		if cells[cell] != codeAfter(before[cell]) {
			return false
		}
	}
	return true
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
