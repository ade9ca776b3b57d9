//go:build !linux

package disk

import (
	"errors"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

func makeDirect(*os.File) bool { return false }

func quotaRoom(string) int64 { return math.MaxInt64 }

func (f *osFile) Punch(_, _ int64) error {
	if sole, err := f.hasOneName(); !sole {
		return err
	}
	return errors.ErrUnsupported
}

func (*osFile) Evict(int64) error { return nil }

func blockSize(stat *unix.Statfs_t) int64 { return int64(stat.Bsize) }
