package archive

import "tidewater/internal/store/wal"

const (
	// maxMovedBytes bounds what one call of Maintain writes again.
	maxMovedBytes = 64 << 20
	// moveBacklog is how much unsynced log makes that wait, as votes wait behind it.
	moveBacklog = 4 << 20
)

// Claim is something in the log that retention must keep.
type Claim struct {
	// Oldest is the lowest address that it depends on. One from Options.Claims that can move
	// reads only the replica's records and bundles, from there up to End.
	Oldest, End wal.Loc
	// Bytes is about the size of a copy.
	Bytes int64
	// Move writes all or some of it again at the log's end. If it is nil, retention waits.
	Move func() error
	// Settle, if set, ends that wait, however long it takes. It is for a full disk.
	Settle func() error
}

// roomFor returns the free space that moving some claims takes.
func roomFor(claims []Claim) (bytes int64) {
	for _, c := range claims {
		bytes += c.Bytes
	}
	return bytes + bytes/4
}

// claimed returns the held positions from one on, in tables that begin below an address. The caller holds mu.
func (a *Archive) claimed(from uint64, below wal.Loc) (claimed []extent) {
	for _, e := range a.held.tables[a.held.tables.after(from):] {
		if e.From = max(e.From, from); e.table.oldest < below {
			claimed = append(claimed, e)
		}
	}
	return claimed
}

// claims returns a claim for each of those. The caller holds mu.
func (a *Archive) claims(from uint64, below wal.Loc) (claims []Claim) {
	for _, e := range a.claimed(from, below) {
		claims = append(claims, Claim{Oldest: e.table.oldest, Bytes: int64(e.table.weigh(e.Range)), Move: func() error { return a.movePositions(e.Range) }})
	}
	return claims
}

// move moves claims durably, until the log has grown to an address.
func (a *Archive) move(due []Claim, stop wal.Loc) error {
	for _, c := range due {
		if a.log.End() >= stop {
			break
		}
		if err := c.Move(); err != nil {
			return err
		}
		if err := a.limitBacklog(); err != nil {
			return err
		}
	}
	a.writing.Lock()
	a.sealIfFull(0, a.options.TableEntries, 0)
	a.writing.Unlock()
	_, err := a.log.Sync()
	return err
}

func (a *Archive) limitBacklog() (err error) {
	if a.Backlog() > moveBacklog {
		_, err = a.log.Sync()
	}
	return err
}

// movePositions writes a first part of r again, under the certificates that it has.
func (a *Archive) movePositions(r Range) error {
	for stop := a.log.End() + wal.Loc(min(moveBacklog, a.options.RetainBytes/2)); r.From < r.To && a.log.End() < stop; {
		p, err := a.readDisk(r, budget{bytes: FeedBytes, bodies: true, single: true})
		if undecided(err) {
			return err
		} else if p == nil {
			break // It has become a hole, and the next round passes over that.
		}
		span, err := p.Span()
		if err != nil {
			return err
		}
		page := unloggedPage(p, span)
		a.logBodies(&page, 0, len(page.Entries))
		a.writing.Lock()
		// Small tables would cost more in catalogs than the positions weigh.
		a.store(&page, []Range{{r.From, p.End()}}, maxTableEntries)
		a.sealIfOld()
		a.writing.Unlock()
		r.From = p.End()
	}
	return nil
}
