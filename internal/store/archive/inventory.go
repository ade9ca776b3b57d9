package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"tidewater/internal/store/wal"
)

// maxInventoryRanges bounds each list of a stored inventory. The oldest ranges are kept, since the windows cover the newest.
const maxInventoryRanges = 1 << 14

// inventory is what a folder has durably held, and retention has not deleted. Whatever of that its files lack is damage.
// Its blocks are those of volumes: the index of reports answers for the log's.
type inventory struct{ positions, blocks extents }

func (v *inventory) encode() []byte {
	b := []byte{FormatVersion}
	for _, list := range []extents{v.positions, v.blocks} {
		list = list[:min(len(list), maxInventoryRanges)]
		b = binary.BigEndian.AppendUint32(b, uint32(len(list)))
		for _, e := range list {
			b = appendUint64s(b, e.From, e.To)
		}
	}
	return b
}

func decodeInventory(b []byte) (v inventory, _ error) {
	r := newRecordReader(b)
	for _, list := range []*extents{&v.positions, &v.blocks} {
		for range r.Count(16, maxInventoryRanges) {
			list.set(Range{r.Uint64(), r.Uint64()}, anyTable)
		}
	}
	if err := r.Finish(); err != nil {
		return inventory{}, damagef("the inventory: %w", err)
	}
	return v, nil
}

func (v *inventory) forgetBelow(floor wal.Floor) {
	v.positions.set(Range{To: floor.Position}, nil)
	v.blocks.set(Range{To: floor.Height}, nil)
}

// expectBlocks adds a sealed volume's blocks to the inventory. The caller holds mu.
func (a *Archive) expectBlocks(v *volume) {
	for _, b := range v.bundles {
		a.inventory.blocks.set(Range{max(b.Blocks.From, a.firstHeight), b.Blocks.To}, anyTable)
	}
}

// expectPositions adds the positions that no crash can take. It leaves out the open table's, so that
// the inventory seldom changes. The caller holds mu.
func (a *Archive) expectPositions(synced wal.Loc) {
	unsettled := []*table{a.open}
	if a.draft != nil {
		unsettled = append(append(unsettled, a.draft.open), a.draft.tables...)
	}
	for _, s := range a.shelves {
		if s.loc >= synced {
			unsettled = append(unsettled, slices.DeleteFunc(slices.Clone(s.tables), func(t *table) bool { return t.indexLoc < synced })...)
		}
	}
	settled := slices.Clone(a.held.merged)
	for _, t := range unsettled {
		for _, u := range t.runs {
			settled.set(u.Range, nil)
		}
	}
	for _, e := range settled {
		a.inventory.positions.set(e.Range, anyTable)
	}
}

// takeInventory brings the inventory up to date, and stores it if it has changed.
func (a *Archive) takeInventory() error {
	a.recording.Lock()
	defer a.recording.Unlock()
	synced := a.log.Synced()
	a.mu.Lock()
	a.expectPositions(synced)
	data := a.inventory.encode()
	a.mu.Unlock()
	if bytes.Equal(data, a.recorded) {
		return nil
	}
	recorded, err := a.log.RecordInventory(data)
	if recorded {
		a.recorded = data
	}
	return err
}

// checkInventory is for a start. It makes damage of all that the files lack of the inventory.
func (a *Archive) checkInventory() error {
	data, err := a.log.Inventory()
	if data != nil {
		a.inventory, err = decodeInventory(data)
	}
	if errors.Is(err, wal.ErrDamaged) {
		a.options.OnDamage(err)
	} else if err != nil {
		return err
	}
	if a.recorded = a.inventory.encode(); data == nil || err != nil {
		a.inferInventory()
	}
	floor, _ := a.log.Floor()
	a.inventory.forgetBelow(wal.Floor{Position: max(floor.Position, a.first, a.options.From), Height: floor.Height})
	for _, v := range a.volumes {
		a.expectBlocks(v)
	}
	report := func(what string, r Range) {
		a.vanished = true
		a.options.OnDamage(damagef("%s %d to %d are missing, and retention did not delete them", what, r.From, r.To-1))
	}
	for _, e := range a.inventory.positions {
		for _, hole := range a.held.holes(e.Range) {
			a.damaged.set(hole, anyTable)
			a.leftOut.set(hole, nil)
			report("positions", hole)
		}
	}
	for _, hole := range a.LostBlocks() {
		report("the reports of blocks", hole)
	}
	return nil
}

// inferInventory is for a folder that has none. It expects the holes that no catalog explains.
func (a *Archive) inferInventory() {
	if a.upgrading { // Such catalogs explain none.
		return
	}
	spoilt := slices.ContainsFunc(a.volumes, func(v *volume) bool { return v.spoilt.Load() })
	for _, hole := range a.held.holes(Range{a.first, a.due}) {
		// With nothing below it, the hole may be where a backfill has got to. But a spoilt volume may have had any.
		if spoilt || hole.From > a.first {
			for _, part := range a.leftOut.holes(hole) {
				a.inventory.positions.set(part, anyTable)
			}
		}
	}
}

// Vanished reports whether Open found that the folder has lost some of what it held.
func (a *Archive) Vanished() bool { return a.vanished }

// LostBlocks returns, in order, the blocks whose reports were in a volume that is now missing or spoilt, and are in no other.
func (a *Archive) LostBlocks() []Range {
	a.mu.Lock()
	lost, volumes := slices.Clone(a.inventory.blocks), a.volumes
	a.mu.Unlock()
	for _, v := range volumes {
		for i := 0; i < len(v.bundles) && !v.spoilt.Load(); i++ {
			lost.set(v.bundles[i].Blocks, nil)
		}
	}
	return lost.ranges()
}
