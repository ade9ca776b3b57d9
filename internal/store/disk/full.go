package disk

import (
	"errors"
	"syscall"
)

// IsFull reports whether a write failed for want of room, on the disk or in a quota.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
