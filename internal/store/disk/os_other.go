//go:build !linux

package disk

import (
	"math"
	"os"

	"golang.org/x/sys/unix"
)

func bypassCache(*os.File) {}

func quotaRoom(string) int64 { return math.MaxInt64 }

func (osFile) Punch(_, _ int64) error { return nil }

func (osFile) Evict(int64) error { return nil }

func blockSize(stat *unix.Statfs_t) int64 { return int64(stat.Bsize) }
