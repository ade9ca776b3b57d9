package archive

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"tidewater/internal/store/wal"
)

// Reports is what retention must know of the blocks whose reports lie in the same files as the feed.
type Reports interface {
	// Surveyed reports whether the survey is far enough for the other methods.
	// Unless exactly is set, Reach may still understate. With wait, it finishes
	// the survey, however long that takes.
	Surveyed(exactly, wait bool) (bool, error)
	// Reach returns the height after the last block that cannot be read without the log below an address, or the feed below a position.
	Reach(cut wal.Loc, position uint64) uint64
	// Spared returns the height from which a retained size deletes no block.
	Spared(retain int64) uint64
	// Claim returns those of these blocks that need the log below an address.
	Claim(retain int64, cut wal.Loc) Claim
}

// Claim is reports in the log that retention must keep.
type Claim struct {
	// Bytes is about the size of a copy.
	Bytes int64
	// Copy, which is nil if there are none, puts them into sealed volumes, so that they need no position below the one given.
	Copy func(position uint64) error
	// Growing says that blocks which are not final yet will need that part of the log too.
	Growing bool
	// Copy reads the records of Bundles, and the replica's records that start within Stretches or at their ends.
	Bundles, Stretches []wal.Span
}

type noReports struct{}

func (noReports) Surveyed(_, _ bool) (bool, error) { return true, nil }
func (noReports) Reach(wal.Loc, uint64) uint64     { return 0 }
func (noReports) Spared(int64) uint64              { return math.MaxUint64 }
func (noReports) Claim(int64, wal.Loc) Claim       { return Claim{} }

// SetReports must come before the first Maintain, if the log has reports.
func (a *Archive) SetReports(reports Reports) {
	a.maintaining.Lock()
	defer a.maintaining.Unlock()
	a.reports = reports
}

// SetRelease gives release the last word, just before retention deletes what is below a floor. It may block.
func (a *Archive) SetRelease(release func(wal.Floor) bool) {
	a.maintaining.Lock()
	defer a.maintaining.Unlock()
	a.release = release
}

// Floor returns the position and the height below which retention has deleted all, and nothing has been fetched again.
func (a *Archive) Floor() wal.Floor {
	a.mu.Lock()
	defer a.mu.Unlock()
	return wal.Floor{Position: a.first, Height: a.firstHeight}
}

// NoteLogged says that the log has a bundle of these blocks. The block just below the floor went
// with its file, so if it is one of them, 0.4.0 has fetched past the floor.
func (a *Archive) NoteLogged(blocks Range) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if blocks.From < a.firstHeight && a.firstHeight <= blocks.To {
		a.firstHeight = 0
	}
}

// victim is a file that retention might delete.
type victim struct {
	file   wal.Span
	volume *volume // Or nil, for the log's first file.
	// Deleting it takes the feed below position, and the reports below height.
	position, height uint64
	age              uint64 // The height after the last block of which it has anything.
}

// retain deletes files, the oldest first, for as long as the rest come to the retained size.
// It reports whether it has stopped only to let other work have the disk.
func (a *Archive) retain(starting bool) (more bool, err error) {
	a.writing.Lock()
	a.sealIfOld()
	a.writing.Unlock()
	a.lacking = 0
	full := false
	if a.excess() > 0 {
		free, err := a.log.Free()
		full = err == nil && (free < fullBytes || starting && free <= maxUnreserved)
	} else if starting {
		return false, nil
	}
	if known, err := a.reports.Surveyed(a.awaitsUploads(), full); !known {
		return false, err
	}
	for budget, deleted := min(maxCompactedBytes, a.options.RetainBytes/2), true; deleted && a.excess() > 0; {
		if budget <= 0 {
			return true, nil
		}
		var written int64
		if deleted, written, err = a.pruneOne(); err != nil || a.lacking > 0 {
			return false, err
		}
		budget -= written
	}
	if a.options.Reserve {
		err = a.keepReserve()
	}
	return false, err
}

func (a *Archive) awaitsUploads() bool {
	_, height := a.options.Keep()
	return height < math.MaxUint64
}

// excess returns the bytes beyond the retained size.
func (a *Archive) excess() int64 {
	return a.log.Size() - cmp.Or(a.options.RetainBytes, math.MaxInt64)
}

// pruneOne deletes the oldest file if it may, and returns about how much it had to write first.
func (a *Archive) pruneOne() (deleted bool, written int64, err error) {
	file, spent, keep := a.firstFile()
	free := spent
	fits := func(file wal.Span) bool { return int64(file.To-file.From) <= a.excess() }
	var oldest *victim
	if file.To > a.hollowed.Below {
		oldest, free = a.oldestVolume(), free && fits(file)
	} else { // Their upload was confirmed before they were hollowed, perhaps by an earlier start.
		keep.Height = max(keep.Height, a.hollowed.Height)
	}
	if !free && (oldest == nil || !fits(oldest.file)) {
		return false, 0, nil
	}
	v, dependent := a.logVictim(file)
	switch {
	case v == nil:
	// An idle follower's log does not move on, so a file that is in use holds back no volume of mere reports.
	case oldest != nil && (oldest.age <= v.age || !spent && oldest.position <= a.Floor().Position && a.reports.Reach(file.To, 0) == 0):
		v, free = oldest, fits(oldest.file)
		v.height = max(v.height, a.reports.Reach(0, v.position))
	case free:
		if written, free, err = a.compact(file.To, dependent); written > 0 {
			v, _ = a.logVictim(file)
		}
	}
	if v == nil || !free || v.position > keep.Position || v.height > keep.Height || !a.release(wal.Floor{Position: v.position, Height: v.height}) {
		return false, written, err
	}
	return true, written, a.remove(v)
}

// firstFile returns the log's first file and whether a restart can do without it, and what no deletion may take.
func (a *Archive) firstFile() (file wal.Span, free bool, keep wal.Floor) {
	keep.Position, keep.Height = a.options.Keep()
	a.writing.Lock()
	defer a.writing.Unlock()
	needed, position := a.restartNeeds()
	keep.Position = min(keep.Position, position)
	if file, free = a.log.FirstFile(needed); free {
		a.cut = max(a.cut, file.To) // No piece may come to depend on it from here on.
	}
	return file, free, keep
}

// restartNeeds returns the address and the position from which a restart reads. The caller holds writing.
func (a *Archive) restartNeeds() (wal.Loc, uint64) {
	need := a.currentNeed()
	return min(need.loc, a.open.oldest, a.resume), need.position
}

// logVictim also returns the positions that need the file. It returns nil if a read fails, which the scrub then repeats and reports.
func (a *Archive) logVictim(file wal.Span) (*victim, extents) {
	dependent, age, err := a.dependents(file.To)
	if err != nil {
		return nil, nil
	}
	v := &victim{file: file}
	if n := len(dependent); n > 0 {
		v.position = dependent[n-1].To
	}
	v.height = a.reports.Reach(file.To, v.position)
	v.age = max(age, v.height)
	return v, dependent
}

// oldestVolume returns the oldest volume that holds nothing that retention must
// keep, or nil. It prefers a volume with nothing above the floor.
func (a *Archive) oldestVolume() *victim {
	floor, blocks := a.Floor(), a.reports.Spared(a.options.RetainBytes)
	a.mu.Lock()
	volumes, positions := a.volumes, a.spared
	a.mu.Unlock()
	var oldest *victim
	for _, v := range volumes {
		next := victim{file: v.file, volume: v}
		top := v.blocksTop()
		// A spoilt volume may have the last copy of something, so it stays until that is mended or due to go.
		if spoilt := v.spoilt.Load(); spoilt && len(a.Damaged())+len(a.LostBlocks()) == 0 {
			return new(next)
		} else if spoilt || top > blocks || v.top > positions {
			continue
		}
		if next.position, next.height = v.top, top; top > floor.Height {
			next.age = top
		}
		if v.top > floor.Position {
			next.age = max(next.age, v.head.Result.Height+1)
		}
		if oldest == nil || cmp.Or(cmp.Compare(next.age, oldest.age), cmp.Compare(next.position, oldest.position)) < 0 {
			oldest = new(next)
		}
	}
	return oldest
}

// remove records the floor that deleting a file leaves, forgets all below that, and unlinks the file.
func (a *Archive) remove(v *victim) error {
	old := a.Floor()
	floor := wal.Floor{Position: max(old.Position, v.position), Height: max(old.Height, v.height)}
	return a.log.RecordFloor(floor, func() error {
		a.mu.Lock()
		a.raise(floor)
		if v.volume != nil {
			a.volumes = slices.DeleteFunc(slices.Clone(a.volumes), func(other *volume) bool { return other == v.volume })
		}
		a.mu.Unlock()
		if v.volume != nil {
			return a.log.RemoveVolume(v.file)
		}
		err := a.log.Prune(v.file.To)
		a.writing.Lock()
		defer a.writing.Unlock()
		a.dropTables()
		return err
	})
}

// raise forgets the feed below a floor. The caller holds mu.
func (a *Archive) raise(floor wal.Floor) {
	a.first, a.firstHeight = floor.Position, floor.Height
	a.held.forgetBelow(a.first)
	a.leaveOut(Range{To: floor.Position})
	a.inventory.forgetBelow(floor)
}

// dependents returns the held positions that cannot be read without the log below an address, each with its
// table, and the height after their last block as far as that can be read.
func (a *Archive) dependents(cut wal.Loc) (found extents, age uint64, err error) {
	var tables []*table
	a.mu.Lock()
	shelves, open := a.shelves, a.open
	if open.oldest < cut {
		tables = append(tables, open)
	}
	a.mu.Unlock()
	for _, s := range shelves {
		for _, t := range s.tables {
			if t.oldest < cut && !t.gone.Load() {
				tables = append(tables, t)
			}
		}
	}
	for _, t := range tables {
		parts, err := a.dependentsIn(t, cut, t != open && t.directoryLoc < cut)
		if undecided(err) {
			return nil, 0, err
		}
		a.mu.Lock()
		for _, r := range parts {
			for _, part := range a.held.of(t, r) {
				found.set(part, t)
			}
		}
		a.mu.Unlock()
	}
	if n := len(found); n > 0 && cut > a.log.First() {
		if last, err := a.locate(found[n-1].To - 1); err == nil {
			age = last.piece.certificate.Result.Height + 1
		}
	}
	return found, age, nil
}

// dependentsIn is dependents for one table, held or not. Unless the whole of it goes, it reads the pieces beyond the address.
func (a *Archive) dependentsIn(t *table, cut wal.Loc, whole bool) (parts []Range, err error) {
	if whole {
		for _, u := range t.runs {
			parts = append(parts, u.Range)
		}
		return parts, nil
	}
	d, err := a.directoryOf(t)
	if err != nil {
		return nil, err
	}
	for _, ref := range d.pieces {
		if ref.loc >= cut {
			p, err := readRecord(a.log, ref.loc, wal.KindPiece, decodePiece)
			if err != nil && !errors.Is(err, wal.ErrDamaged) {
				return nil, err
			} else if err != nil || !slices.ContainsFunc(p.slots, func(s slot) bool { return s.loc < cut }) {
				continue
			}
		}
		parts = append(parts, ref.Range)
	}
	return parts, nil
}

// dropTables forgets the tables whose directories have left the log. The caller holds writing.
func (a *Archive) dropTables() {
	first := a.log.First()
	a.accounted = min(first, a.log.PrunedBelow())
	var kept []*shelf
	for i, s := range a.shelves {
		for _, t := range s.tables {
			if t.directoryLoc < first {
				t.gone.Store(true)
			}
		}
		if i == len(a.shelves)-1 || slices.ContainsFunc(s.tables, func(t *table) bool { return !t.gone.Load() }) {
			kept = append(kept, s)
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.shelves = kept
}

// recallPruning is for a start. It forgets what has left the log since the last catalog. If retention
// took that, all older positions go too, as far as they are not due. If not, it is damage.
func (a *Archive) recallPruning() error {
	first, meant := a.log.First(), a.log.PrunedBelow()
	floor, recorded := a.log.Floor()
	if recorded { // The catalog may be from before some was fetched again.
		a.first = min(a.first, floor.Position)
	}
	gone, _, err := a.dependents(first)
	if err != nil {
		return err
	}
	for _, e := range gone {
		a.held.forget(e.Range, e.table)
		if e.table.oldest >= meant || meant < first && recorded {
			a.damaged.set(Range{max(e.From, floor.Position), e.To}, anyTable)
		} else {
			a.first = max(a.first, e.To)
			a.leaveOut(e.Range)
		}
	}
	a.dropTables()
	a.weigh()
	hollowed, err := a.recallHollowing()
	if err != nil {
		return err
	}
	// The position just below a floor went with its file. If it is here, 0.4.0 has fetched
	// it again, which lowers no floor, or a crash has spared the file.
	if back, held := a.held.merged.find(floor.Position - 1); held && !hollowed {
		floor, a.first = wal.Floor{Position: back.From}, min(a.first, back.From)
	}
	a.leaveOut(Range{To: floor.Position})
	if a.excess() >= 0 { // Or else the setting has risen.
		a.first = max(a.first, floor.Position)
	}
	a.first, a.firstHeight = min(a.first, a.due), floor.Height
	a.held.forgetBelow(a.first)
	return nil
}
