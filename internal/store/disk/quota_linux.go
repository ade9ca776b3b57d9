package disk

import (
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are from linux/quota.h.
const (
	getQuota              = 0x800007 << 8
	userQuota, groupQuota = 0, 1
	quotaBlockBytes       = 1024
)

// quota is struct if_dqblk. A limit of 0 means none.
type quota struct {
	hardBlocks, softBlocks, usedBytes uint64
	_                                 [6]uint64
}

// room counts a soft limit too, since that becomes hard once its grace is over.
func (q quota) room() int64 {
	room := uint64(math.MaxInt64)
	for _, blocks := range []uint64{q.hardBlocks, q.softBlocks} {
		if limit := min(blocks, math.MaxInt64/quotaBlockBytes) * quotaBlockBytes; limit > 0 {
			room = min(room, limit-min(limit, q.usedBytes))
		}
	}
	return int64(room)
}

// readQuota returns no limit if the kernel tells none: quotas are off, or Linux is older than 5.14. Tests replace it.
var readQuota = func(descriptor, kind, id int) (q quota) {
	if _, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, uintptr(descriptor), getQuota|uintptr(kind), uintptr(id), uintptr(unsafe.Pointer(&q)), 0, 0); errno != 0 {
		return quota{}
	}
	return q
}

// quotaRoom returns how many more bytes the quotas of a new file's user and group allow. Statfs shows a project's quota itself.
func quotaRoom(dir string) int64 {
	room := int64(math.MaxInt64)
	descriptor, err := unix.Open(dir, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return room
	}
	defer unix.Close(descriptor)
	owners := [...]int{userQuota: os.Geteuid(), groupQuota: os.Getegid()}
	var stat unix.Stat_t
	if unix.Fstat(descriptor, &stat) == nil && stat.Mode&unix.S_ISGID != 0 {
		owners[groupQuota] = int(stat.Gid)
	}
	for kind, id := range owners {
		if id != 0 { // XFS keeps the defaults for others under 0, and does not enforce them there.
			room = min(room, readQuota(descriptor, kind, id).room())
		}
	}
	return room
}
