package archive

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// The oldest file of the log may hold data that retention must keep. That
// happens on a quiet network, whose log is mostly agreement, and where an
// earlier release logged what it fetched, newest first. Retention copies that
// data into volumes, once, and then deletes the file. A kill at any point
// leaves one or two copies.

// maxCompactedBytes is after how much of that one call of Maintain stops.
const maxCompactedBytes = 64 << 20

// compact copies into volumes what the windows need of the log below an address. It
// returns about the bytes that it wrote, and whether nothing is left.
func (a *Archive) compact(cut wal.Loc, dependent extents) (bytes int64, done bool, err error) {
	dependent, spared := a.sparedOf(dependent)
	claim := a.reports.Claim(a.options.RetainBytes, cut)
	if claim.Growing || len(dependent) == 0 && claim.Copy == nil {
		return 0, !claim.Growing, nil
	}
	bytes = a.copyBytes(dependent, claim)
	if ok, err := a.hasRoom(roomFor(bytes)); !ok {
		return 0, false, err // Peers' disks fill at the same time, so no other copy can be counted on.
	}
	if err = a.copyPositions(dependent.ranges()); err == nil && claim.Copy != nil {
		err = claim.Copy(spared)
	}
	if errors.Is(err, protocol.ErrUnknownCommittee) { // The file stays until a peer has given the handover.
		return 0, false, a.Seal()
	} else if err == nil {
		_, err = a.log.Sync() // At a start nothing else syncs, and the marks hold back later files.
	}
	if err != nil {
		return 0, false, fmt.Errorf("keep what is in a file due for deletion: %w", err)
	}
	return max(bytes, 1), true, nil
}

// sparedOf returns the part of positions that retention must keep, and the
// first position that it keeps.
func (a *Archive) sparedOf(positions extents) (spared extents, from uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	spared = slices.Clone(positions)
	spared.set(Range{To: a.spared}, nil)
	return spared, a.spared
}

// copyBytes returns about the size of a copy of some positions and reports.
func (a *Archive) copyBytes(positions extents, reports Claim) int64 {
	bytes := reports.Bytes
	for _, e := range positions {
		bytes += int64(a.Weigh(e.Range))
	}
	return bytes
}

// copyPositions gives ranges that lie far apart volumes of their own, since a volume is as young as its newest position.
func (a *Archive) copyPositions(ranges []Range) error {
	a.drafting.Lock()
	defer a.drafting.Unlock()
	for i, r := range ranges {
		if i == 0 || int64(a.Weigh(Range{ranges[i-1].To, r.From})) > a.volumeBytes() {
			if err := a.sealDraft(); err != nil {
				return err
			}
		}
		for r.From < r.To {
			page, err := a.storedPage(r)
			if holes := a.Holes(r); err != nil && !undecided(err) && len(holes) > 0 && holes[0].From == r.From {
				r.From = holes[0].To // It was damaged, and will be fetched.
				continue
			} else if err != nil {
				return err
			}
			part := Range{r.From, r.From + uint64(len(page.Entries))}
			if err := a.write(true, func(d *draft) { d.add(&page, part, a.held.add) }); err != nil {
				return err
			}
			r.From = part.To
		}
	}
	return a.sealDraft()
}
