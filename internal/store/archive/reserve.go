package archive

import (
	"cmp"
	"math"
	"syscall"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

const (
	// reserveFiles is how many of the oldest files a reserve provides for. They free what the next could need.
	reserveFiles = 4
	// maxUnreserved is what a reserve leaves free as it grows, or a quarter of the log's size if that is less.
	maxUnreserved = 2 << 30
)

// reserve is the space to set aside, as it was worked out for the log from first to end.
type reserve struct {
	bytes      int64
	first, end wal.Loc
	settled    bool // So much is set aside.
}

// keepReserve sets aside the room that compacting would take if the disk filled and the setting was lowered.
func (a *Archive) keepReserve() error {
	r, first, end := &a.reserve, a.log.First(), a.log.End()
	if first != r.first || end-r.end > (end-first)/64 {
		bytes := a.roomToPrune()
		if bytes > 0 && a.options.RetainBytes > 0 && !a.announced {
			a.announced = true
			a.options.Logger.Info("before retention deletes the oldest files it will copy their newest history into volumes, which takes this much room; it is being set aside", "bytes", bytes)
		}
		*r = reserve{bytes: bytes, first: first, end: end}
	}
	if r.settled {
		return nil
	}
	free, err := a.log.Free()
	if err != nil {
		return err
	}
	size, err := a.log.Reserve(r.bytes, min(maxCompactedBytes, free-min(maxUnreserved, int64(end-first)/4)))
	r.settled = size == r.bytes
	return err
}

// roomToPrune returns the most free space that deleting the oldest files takes, under this setting or any lower.
func (a *Archive) roomToPrune() (room int64) {
	first, end := a.log.First(), a.log.End()
	for base, files := first, 0; files < reserveFiles; files++ {
		next, _ := a.log.Limit(base)
		// The largest setting that deletes this file keeps the most of it.
		retain := min(cmp.Or(a.options.RetainBytes, math.MaxInt64), int64(end-min(next, end)))
		if next == 0 || retain < a.options.leastRetain {
			break
		}
		bytes := a.reports.Claim(retain, next).Bytes
		a.mu.Lock()
		spared := a.sparedBy(retain)
		for _, e := range a.held.tables[a.held.tables.after(spared):] {
			if e.table.oldest < next {
				bytes += int64(e.table.weigh(Range{max(e.From, spared), e.To}))
			}
		}
		a.mu.Unlock()
		room, base = max(room, roomFor(bytes)-int64(base-first)), next
	}
	if room > 0 {
		room += a.headroom()
	}
	return room
}

// roomFor returns the free space that it takes to copy about so many bytes.
func roomFor(bytes int64) int64 { return bytes + bytes/4 }

// headroom is for all that is logged during a compaction.
func (a *Archive) headroom() int64 { return a.options.leastRetain / 8 }

// hasRoom reports whether so many bytes are free beyond what waits for a sync, if need be by giving up the reserve.
func (a *Archive) hasRoom(bytes int64) (bool, error) {
	bytes += a.Backlog()
	free, err := a.log.Free()
	if err == nil && free < bytes+a.headroom() {
		a.reserve = reserve{}
		if _, err = a.log.Reserve(0, 0); err == nil {
			free, err = a.log.Free()
		}
	}
	if err != nil {
		return false, err
	}
	if free < bytes {
		a.lacking = bytes + a.headroom() - free
	}
	return free >= bytes, nil
}

// Scratch is the log's, but fails if the disk is short of room.
func (a *Archive) Scratch() (disk.File, error) {
	if free, err := a.log.Free(); err != nil || free < 4*fullBytes {
		return nil, cmp.Or[error](err, syscall.ENOSPC)
	}
	return a.log.Scratch()
}
