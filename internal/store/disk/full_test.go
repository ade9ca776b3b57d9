package disk

import (
	"io/fs"
	"syscall"
	"testing"
)

func TestAQuotaCountsAsAFullDisk(t *testing.T) {
	for cause, full := range map[syscall.Errno]bool{syscall.ENOSPC: true, syscall.EDQUOT: true, syscall.EIO: false} {
		if IsFull(&fs.PathError{Op: "write", Err: cause}) != full {
			t.Errorf("%v is misjudged", cause)
		}
	}
}
