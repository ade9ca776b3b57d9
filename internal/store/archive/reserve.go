package archive

import (
	"cmp"
	"math"
	"slices"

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

// keepReserve sets aside the room that moving would take if the disk filled and the setting was lowered.
func (a *Archive) keepReserve() error {
	r, first, end := &a.reserve, a.log.First(), a.log.End()
	if first != r.first || end-r.end > (end-first)/64 {
		bytes, known, err := a.roomToPrune()
		if err != nil || !known {
			return err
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
	size, err := a.log.Reserve(r.bytes, min(maxMovedBytes, free-min(maxUnreserved, int64(end-first)/4)))
	r.settled = size == r.bytes
	return err
}

// roomToPrune returns the most free space that deleting the oldest files takes, under this setting or any lower.
func (a *Archive) roomToPrune() (room int64, known bool, err error) {
	first, end := a.log.First(), a.log.End()
	for base, files := first, 0; files < reserveFiles; files++ {
		next, _ := a.log.Limit(base)
		// The largest setting that deletes this file keeps the most of it.
		retain := min(cmp.Or(a.options.RetainBytes, math.MaxInt64), int64(end-min(next, end)))
		if next == 0 || retain < a.options.leastRetain {
			break
		}
		claims, err := a.options.Claims(retain, next)
		if err != nil || slices.ContainsFunc(claims, func(c Claim) bool { return c.Settle != nil }) {
			return 0, false, err
		}
		a.mu.Lock()
		claims = append(claims, a.claims(a.sparedBy(retain), next)...)
		a.mu.Unlock()
		room, base = max(room, roomFor(claims)-int64(base-first)), next
	}
	if room > 0 {
		room += a.headroom()
	}
	return room, true, nil
}

// makeRoom is retain, repeated for as long as it gets further, and the disk is short of space or has hollow files.
func (a *Archive) makeRoom() (done bool, err error) {
	for h := (hollower{Archive: a}); ; {
		first, end, searched := a.log.First(), a.log.End(), h.searched
		if done, err = a.retain(); err == nil && a.lacking > 0 {
			err = h.step()
		} else if done && h.press() {
			continue
		}
		if done || err != nil || first == a.log.First() && end == a.log.End() && searched == h.searched {
			return done, err
		}
		if free, err := a.log.Free(); err != nil || free > maxUnreserved && h.searched <= a.log.First() {
			return false, err
		}
	}
}

// headroom is for the catalogs that a move writes, and for all else that is logged meanwhile.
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
