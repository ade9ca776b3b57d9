package archive

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"tidewater/internal/store/wal"
)

// hollowFiles is how many of the oldest files are hollowed first. The number doubles while they give no room.
const hollowFiles = 4

// hollower moves claims on a disk that has no room for them all. Each step frees what no claim reads in the
// files that are due for deletion, and moves as much as then fits, which the next step frees in turn.
//
// It takes nothing that deleting those files would not. It is only for a start, since a reader, or a
// restart before they are deleted, finds damage in their place.
type hollower struct {
	*Archive
	searched wal.Loc    // The log is listed up to here, and no later file is hollow.
	indexes  []wal.Span // The records by which a restart finds what is claimed.
	reports  []wal.Span // The replica's records and the bundles, in order.
}

func (h *hollower) step() error {
	if h.options.Survey != nil {
		if err := h.options.Survey(); err != nil {
			return err
		}
	}
	for files, tried := hollowFiles, h.log.First(); ; files *= 2 {
		below := h.doomed(files)
		if below == tried {
			return nil
		}
		claims, err := h.hollow(below)
		if err != nil {
			return err
		}
		free, err := h.log.Free()
		if err != nil {
			return err
		}
		// The last claim may take the move past its room.
		if room := min(free-h.Backlog()-h.headroom()/2, maxMovedBytes); room > 0 {
			return h.move(claims, h.log.End()+wal.Loc(room))
		}
		tried = below
		h.anticipate(claims)
	}
}

// press makes due, once, the files that only a table holds back, if the disk is still full. It reports whether it did.
func (h *hollower) press() bool {
	retain := h.options.RetainBytes
	if h.anticipated > 0 || retain <= 0 || h.log.End() <= wal.Loc(retain) {
		return false
	}
	if free, err := h.log.Free(); err != nil || free >= h.headroom() {
		return false
	}
	h.anticipate(nil)
	return true
}

// anticipate makes due the files that will be once some claims have moved, and so lengthened the log.
// After a backfill, those that are due already may hold nothing but the window.
func (h *hollower) anticipate(claims []Claim) {
	target := h.log.End() - wal.Loc(h.options.RetainBytes)
	for _, c := range claims {
		target += wal.Loc(c.Bytes)
	}
	h.writing.Lock()
	defer h.writing.Unlock()
	h.anticipated = max(h.anticipated, target)
}

// doomed returns the end of the oldest files, at most so many, that retention deletes once their claims have moved.
func (h *hollower) doomed(files int) wal.Loc {
	h.writing.Lock()
	defer h.writing.Unlock()
	below, cut := h.log.First(), h.chooseCut()
	for range files {
		if next, _ := h.log.Limit(below); next != 0 && next <= cut {
			below = next
		}
	}
	return below
}

// hollow frees what it may below an address. It returns the claims there in the order of the log,
// in which each move leaves more to be freed.
func (h *hollower) hollow(below wal.Loc) ([]Claim, error) {
	others, err := h.options.Claims(h.options.RetainBytes, below)
	if err != nil {
		return nil, err
	}
	claims, keep, err := h.duePieces(below)
	if err != nil {
		return nil, err
	}
	if err := h.search(below); err != nil {
		return nil, err
	}
	for _, c := range others {
		if c.Move == nil {
			below = min(below, c.Oldest)
		} else {
			claims, keep = append(claims, c), append(keep, h.reportsOf(c)...)
		}
	}
	slices.SortFunc(claims, func(a, b Claim) int { return cmp.Compare(a.Oldest, b.Oldest) })
	return claims, h.log.Hollow(below, append(keep, h.indexes...))
}

// duePieces returns a claim for each piece of the positions that are claimed below an address, and all that those read.
func (h *hollower) duePieces(below wal.Loc) (claims []Claim, spans []wal.Span, err error) {
	h.mu.Lock()
	claimed := h.claimed(h.spared, below)
	h.mu.Unlock()
	for _, e := range claimed {
		d, err := h.directoryOf(e.table)
		if undecided(err) {
			return nil, nil, err
		} else if err != nil {
			continue
		}
		for _, ref := range d.pieces {
			part := Range{max(ref.From, e.From), min(ref.To, e.To)}
			if part.From >= part.To {
				continue
			}
			reads, err := h.spansOf(ref)
			if err != nil {
				return nil, nil, err
			}
			claim := Claim{Oldest: ref.loc, Move: func() error { return h.movePositions(part) }}
			for _, s := range reads {
				claim.Oldest, claim.Bytes = min(claim.Oldest, s.From), claim.Bytes+int64(s.To-s.From)
			}
			claims, spans = append(claims, claim), append(spans, reads...)
		}
	}
	return claims, spans, nil
}

// spansOf returns where a piece and its bodies lie, or nothing if it is damaged.
func (h *hollower) spansOf(ref pieceRef) ([]wal.Span, error) {
	record, err := h.log.Read(ref.loc)
	var p *piece
	if err == nil {
		p, err = decodeRecord(record, wal.KindPiece, decodePiece)
	}
	if errors.Is(err, wal.ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	spans := []wal.Span{{From: ref.loc, To: ref.loc + wal.Loc(len(record.Data))}}
	for _, s := range p.slots {
		spans = wal.Extend(spans, wal.Span{From: s.loc, To: s.loc + wal.Loc(s.length)})
	}
	return spans, nil
}

// search lists the indexes and the reports up to an address.
func (h *hollower) search(below wal.Loc) error {
	note := func(kind wal.Kind, loc wal.Loc, length int) {
		switch span := (wal.Span{From: loc, To: loc + wal.Loc(length)}); {
		case loc >= below:
		case kind == wal.KindReportsIndex || kind >= wal.KindDirectory:
			h.indexes = append(h.indexes, span)
		case kind <= wal.KindReports:
			h.reports = wal.Extend(h.reports, span)
		}
	}
	for h.searched = max(h.searched, h.log.First()); h.searched < below; {
		err := h.log.Skim(h.searched, wal.KindCatalog, wal.KindCatalog, func(record wal.Record) error {
			if record.Loc >= below {
				return errBeyond
			}
			return nil
		}, note)
		if damage, ok := errors.AsType[*wal.DamageError](err); ok {
			h.searched = min(damage.Resume, below)
		} else if h.searched = below; err != nil && !errors.Is(err, errBeyond) {
			return err
		}
	}
	return nil
}

// reportsOf returns the records that a claim of Options.Claims may read. A backfill can lie between them.
func (h *hollower) reportsOf(c Claim) (spans []wal.Span) {
	first := sort.Search(len(h.reports), func(i int) bool { return h.reports[i].To > c.Oldest })
	for _, s := range h.reports[first:] {
		if s.From >= c.End {
			break
		}
		spans = append(spans, wal.Span{From: max(s.From, c.Oldest), To: min(s.To, c.End)})
	}
	return spans
}
