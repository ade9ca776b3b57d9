//go:build !linux

package disk

import "golang.org/x/sys/unix"

func (osFile) Evict(int64) error { return nil }

func blockSize(stat *unix.Statfs_t) int64 { return int64(stat.Bsize) }
