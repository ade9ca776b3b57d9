package archive

import (
	"slices"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// NoteCheckpoint records where the replica logged the checkpoint of a final
// block. Heights must rise: one that does not is ignored, so a replay is
// harmless. It never waits for the disk.
func (a *Archive) NoteCheckpoint(height uint64, loc wal.Loc) {
	a.writing.Lock()
	defer a.writing.Unlock()
	if height < a.nextHeight {
		return
	}
	a.sealIfFull(0, maxTableEntries, 0)
	n := note{height, loc}
	a.indexNote(a.log.Append(wal.KindNote, n.append([]byte{FormatVersion})), n)
}

func (a *Archive) indexNote(loc wal.Loc, n note) {
	a.nextHeight = n.height + 1
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open.addNote(n, loc)
}

func decodeNote(b []byte) (*note, error) {
	r := newRecordReader(b)
	n := readNote(r)
	return &n, r.Finish()
}

// Checkpoint returns the height and address of the newest noted checkpoint at
// or below a height. If there is none it fails with CodePruned when the log
// has been pruned, and otherwise with CodeNotFound.
func (a *Archive) Checkpoint(atOrBelow uint64) (height uint64, loc wal.Loc, err error) {
	if t := a.tableOfHeight(atOrBelow); t != nil {
		d, err := a.directoryOf(t)
		if err != nil {
			return 0, 0, err
		}
		for _, n := range slices.Backward(d.notes) {
			if n.height <= atOrBelow && n.loc >= a.log.First() {
				return n.height, n.loc, nil
			}
		}
	}
	if a.log.Pruned() {
		return 0, 0, protocol.Errorf(protocol.CodePruned, "the blocks up to height %d were pruned", atOrBelow)
	}
	return 0, 0, protocol.Errorf(protocol.CodeNotFound, "this node has no checkpoint at or below height %d", atOrBelow)
}

func (a *Archive) tableOfHeight(height uint64) *table {
	holds := func(t *table) bool { return t.firstHeight != noHeight && t.firstHeight <= height && !t.gone.Load() }
	a.mu.Lock()
	open, inOpen, shelves := a.open, holds(a.open), a.shelves
	a.mu.Unlock()
	if inOpen {
		return open
	}
	for _, s := range slices.Backward(shelves) {
		for _, t := range slices.Backward(s.tables) {
			if holds(t) {
				return t
			}
		}
	}
	return nil
}
