package archive

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"tidewater/internal/store/wal"
)

// hollowFiles is how many of the oldest files are hollowed first. The number doubles while they give too little room.
const hollowFiles = 4

// hollower compacts the log's first file when the disk has no room for the
// copy. Each step punches holes in the files that retention will delete, except
// where data must be kept. It then compacts as much as fits, which the next
// step frees.
//
// It destroys only what deleting those files would. Use it only at a start,
// because any reader of those files finds damage.
type hollower struct {
	*Archive
	copied   wal.Loc    // No window needs the log below it.
	searched wal.Loc    // The log is listed up to here.
	indexes  []wal.Span // The records by which a restart finds the windows.
	replicas []wal.Span // The replica's records, in order. A checkpoint ends its span.
}

// step reports whether it got any further.
func (h *hollower) step() (bool, error) {
	if _, err := h.reports.Surveyed(true, true); err != nil {
		return false, err
	}
	var free int64
	for files, done := hollowFiles, h.log.First(); free < h.headroom(); files *= 2 {
		cut := h.doomed(files)
		if cut <= done {
			break
		}
		err := h.hollow(cut)
		if err == nil {
			free, err = h.log.Free()
		}
		if err != nil {
			return false, err
		}
		done, free = cut, free-h.Backlog()
	}
	if free < h.headroom()/2 {
		return false, nil
	}
	return h.compactPart()
}

// compactPart halves what is left of the first file until it fits.
func (h *hollower) compactPart() (bool, error) {
	defer func(lacking int64) { h.lacking = lacking }(h.lacking)
	file, _ := h.log.FirstFile(0)
	h.copied = max(h.copied, file.From)
	for end, cut := file.To, file.To; cut > h.copied; cut = h.copied + (end-h.copied)/2 {
		dependent, _, err := h.dependents(cut)
		if err != nil {
			return false, err
		}
		written, done, err := h.compact(cut, dependent)
		if done {
			h.copied = cut
		} else {
			end = cut
		}
		if written > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// doomed returns the end of the oldest files that retention may delete once
// they are compacted. It considers at most the given number of files.
func (h *hollower) doomed(files int) wal.Loc {
	h.writing.Lock()
	needed, position := h.restartNeeds()
	h.writing.Unlock()
	uploaded, height := h.options.Keep()
	ends := []wal.Loc{h.log.First()}
	for range files {
		if next, _ := h.log.Limit(ends[len(ends)-1]); next != 0 && next <= needed && next < h.log.Synced() {
			ends = append(ends, next)
		}
	}
	return ends[sort.Search(len(ends)-1, func(i int) bool {
		cut := ends[i+1]
		window, floor, err := h.split(cut)
		claim := h.reports.Claim(h.options.RetainBytes, cut)
		return err != nil || claim.Growing || int64(cut-ends[0])-h.copyBytes(window, claim) > h.excess() || floor > min(position, uploaded) ||
			h.reportsTaken(cut, floor) > height
	})]
}

// reportsTaken returns the height after the last block that goes with the log below an address, and the feed below a position.
func (h *hollower) reportsTaken(cut wal.Loc, position uint64) uint64 {
	return max(min(h.reports.Reach(cut, 0), h.reports.Spared(h.options.RetainBytes)), h.reports.Reach(0, position))
}

// recallHollowing reports whether the last start has left files with holes for this one to delete.
// If the setting has risen they stay, and their holes are mended as damage.
func (a *Archive) recallHollowing() (bool, error) {
	hollowed := a.log.Hollowed()
	if hollowed.Below <= a.log.First() {
		return false, nil
	} else if a.excess() <= 0 {
		return false, a.log.RecordHollowed(wal.Hollowed{})
	}
	a.hollowed, a.cut = hollowed, max(a.cut, hollowed.Below)
	return true, nil
}

// split sorts the positions that need the log below an address. It returns those that are spared, and the end of the others.
func (h *hollower) split(cut wal.Loc) (window extents, floor uint64, err error) {
	dependent, _, err := h.dependents(cut)
	window, spared := h.sparedOf(dependent)
	for _, e := range dependent {
		if e.From < spared {
			floor = min(e.To, spared)
		}
	}
	return window, floor, err
}

// hollow frees all below an address that no window reads.
func (h *hollower) hollow(cut wal.Loc) error {
	window, position, err := h.split(cut)
	if err = cmp.Or(err, h.search(cut)); err != nil {
		return err
	}
	claim := h.reports.Claim(h.options.RetainBytes, cut)
	keep := slices.Concat(h.indexes, claim.Bundles)
	for _, s := range claim.Stretches {
		keep = append(keep, h.replicasIn(s)...)
	}
	for _, e := range window {
		if keep, err = h.appendPieces(keep, e); err != nil {
			return err
		}
	}
	height := h.reportsTaken(cut, position)
	if !h.release(wal.Floor{Position: position, Height: height}) {
		return nil
	}
	floor := h.Floor()
	floor.Position = max(floor.Position, position)
	h.hollowed = wal.Hollowed{Below: max(h.hollowed.Below, cut), Height: max(h.hollowed.Height, height)}
	return h.log.RecordFloor(floor, func() error {
		if err := h.log.RecordHollowed(h.hollowed); err != nil {
			return err
		}
		h.writing.Lock()
		h.cut = max(h.cut, cut)
		h.writing.Unlock()
		h.mu.Lock()
		h.raise(floor)
		h.mu.Unlock()
		return cmp.Or(h.log.Hollow(cut, keep, wal.OwnerArchive), h.log.RecordHollowed(h.hollowed)) // again, in case that took space
	})
}

// appendPieces appends where the pieces of some positions lie, and their bodies. It passes over what is damaged.
func (h *hollower) appendPieces(spans []wal.Span, e extent) ([]wal.Span, error) {
	d, err := h.directoryOf(e.table)
	if undecided(err) {
		return nil, err
	} else if err != nil {
		return spans, nil //nolint:nilerr // The table is lost, and has nothing to keep.
	}
	for _, ref := range d.pieces {
		if ref.To <= e.From || e.To <= ref.From {
			continue
		}
		p, err := readRecord(h.log, ref.loc, wal.KindPiece, func(data []byte) (*piece, error) {
			spans = append(spans, wal.Span{From: ref.loc, To: ref.loc + wal.Loc(len(data))})
			return decodePiece(data)
		})
		if errors.Is(err, wal.ErrDamaged) {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, s := range p.slots {
			spans = wal.Extend(spans, wal.Span{From: s.loc, To: s.loc + wal.Loc(s.length)})
		}
	}
	return spans, nil
}

// search lists the indexes and the replica's records up to an address.
func (h *hollower) search(below wal.Loc) error {
	last := wal.KindCheckpoint
	note := func(kind wal.Kind, loc wal.Loc, length int) {
		switch span := (wal.Span{From: loc, To: loc + wal.Loc(length)}); {
		case loc >= below:
		case kind == wal.KindReportsIndex || kind >= wal.KindNote:
			h.indexes = append(h.indexes, span)
		case kind <= wal.KindFork && last == wal.KindCheckpoint:
			h.replicas = append(h.replicas, span)
		case kind <= wal.KindFork:
			h.replicas = wal.Extend(h.replicas, span)
		}
		last = kind
	}
	for h.searched = max(h.searched, h.log.First()); h.searched < below; {
		err := h.log.Skim(h.searched, wal.KindCatalog, wal.KindCatalog, func(record wal.Record) error {
			if record.Loc >= below {
				return errBeyond
			}
			return nil
		}, note)
		h.searched = below
		if damage, ok := errors.AsType[*wal.DamageError](err); ok {
			h.searched = min(damage.Resume, below)
		} else if err != nil && !errors.Is(err, errBeyond) {
			return err
		}
	}
	return nil
}

// replicasIn returns the records that a walk over one of a claim's stretches may read. A backfill can lie between them.
func (h *hollower) replicasIn(stretch wal.Span) (spans []wal.Span) {
	first := sort.Search(len(h.replicas), func(i int) bool { return h.replicas[i].To > stretch.From })
	for _, s := range h.replicas[first:] {
		if s.From > stretch.To {
			break
		}
		spans = append(spans, wal.Span{From: max(s.From, stretch.From), To: s.To})
	}
	return spans
}
