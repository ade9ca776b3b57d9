package disk

import (
	"os"
	"testing"
	"unsafe"
)

func TestFreeSpaceEndsAtAQuota(t *testing.T) {
	dir, group := t.TempDir(), os.Getegid()
	if os.Geteuid() == 0 {
		group = 4321
		check(t, os.Chown(dir, 0, group))
	}
	check(t, os.Chmod(dir, 0o700|os.ModeSetgid))
	defer func(old func(int, int, int) quota) { readQuota = old }(readQuota)
	for q, want := range map[quota]int64{
		{hardBlocks: 10, usedBytes: 240}:                 10000,
		{hardBlocks: 10, softBlocks: 1, usedBytes: 24}:   1000,
		{hardBlocks: 10, softBlocks: 1, usedBytes: 2000}: 0,
		{hardBlocks: 1 << 63, softBlocks: 2}:             2048,
	} {
		readQuota = func(_, kind, id int) quota {
			if kind == groupQuota && id == group {
				return q
			}
			return quota{usedBytes: 1 << 40}
		}
		if free, err := (OS{}).Free(dir); err != nil || free != want {
			t.Errorf("under %+v, %d bytes are free: %v", q, free, err)
		}
	}
	if size := unsafe.Sizeof(quota{}); size != 72 {
		t.Errorf("the kernel writes 72 bytes, into %d", size)
	}
}
