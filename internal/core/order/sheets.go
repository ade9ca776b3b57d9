package order

import (
	"math/bits"

	"tidewater/internal/core/order/simd"
)

// Where clients' routes differ, the minima of 16 entries are early in every lane, and a search passes a dozen leaves in
// vain. So a group that searches keep coming to gets a sheet, which tells the leaves apart by their entries' own stamps.
// A sheet is a filter like the minima: within a stage stamps only rise. It lasts no longer, so no report has to reach it.

// These only trade time and memory.
const (
	// mostSheets bounds their memory, at 1 kB for each lane.
	mostSheets = 1 << 10
	// A group's minima are taken again after looseEntries have left it.
	looseEntries = 24
)

type sheets struct {
	of     []groupUse // by group
	used   []int32    // the groups whose use is not zero
	filled int
	spare  []*sheet // of which the first are filled
}

type groupUse struct {
	sheet *sheet
	vain  int32 // leaves that were compared for nothing, while it had none
}

type sheet struct {
	simd.Sheet
	left int // entries, since the group's minima were taken
}

func (x *index) dropSheets() {
	for _, group := range x.sheets.used {
		x.sheets.of[group] = groupUse{}
	}
	x.sheets.used, x.sheets.filled = x.sheets.used[:0], 0
}

// noteVain counts leaves of a group that had no hit, and gives it a sheet once that would have cost less.
func (o *Order) noteVain(group int, leaves uint16) {
	x, v := &o.index, &o.index.sheets
	use := &v.of[group]
	if use.vain == 0 {
		v.used = append(v.used, int32(group))
	}
	if use.vain += int32(bits.OnesCount16(leaves)); use.sheet != nil || use.vain < o.tuning.sheetTiles || v.filled == mostSheets {
		return
	}
	if v.filled == len(v.spare) {
		v.spare = append(v.spare, new(sheet))
	}
	use.sheet, v.filled = v.spare[v.filled], v.filled+1
	use.sheet.Fill(o.kernel, x.levels[0].codes[group*fan*x.tileCells:], o.n)
	for leaf := range fan {
		use.sheet.Live[leaf] = x.levels[0].masks[group*fan+leaf][pending]
	}
	use.sheet.left = 0
}

// leave takes a column out of its group's sheet.
func (v *sheets) leave(column int) {
	if sheet := v.of[column/groupSize].sheet; sheet != nil {
		sheet.Live[column/fan%fan] &^= 1 << (column % fan)
		sheet.left++
	}
}

// passSheet returns the leaves of a group in which the search may find something.
func (s *searcher) passSheet(sheet *sheet, group int) uint16 {
	o := s.o
	var hits simd.Group
	s.sheets++
	leaves := o.kernel.Pass(&hits, &sheet.Sheet, s.query, s.most)
	if own := int(o.entries[s.id].column); own/groupSize == group && hits[own/fan%fan] == 1<<(own%fan) {
		leaves &^= 1 << (own / fan % fan) // nothing blocks itself
	}
	if leaves == 0 && sheet.left >= looseEntries {
		sheet.left = 0
		o.index.tighten(o.kernel, 0, group*fan, 1<<fan-1)
		o.index.tighten(o.kernel, 1, group&^(fan-1), 1<<(group%fan))
	}
	return leaves
}
