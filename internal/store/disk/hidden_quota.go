package disk

import (
	"crypto/rand"
	"errors"
	"os"
	"syscall"
)

// probeBytes is what a start writes to see whether it may. A write that met a quota has left less.
const probeBytes = 1 << 20

// ForFolder returns the real file system. NFS, ZFS and Linux before 5.14 tell no user's quota, so it tries a write in the folder.
// If that finds no room, then for this process only what the folder gives up counts as free, and retention acts as on a full disk.
func ForFolder(dir string) FS { return afterProbe(dir, probe(dir)) }

func probe(dir string) error {
	file, err := os.CreateTemp(dir, "probe*"+temporarySuffix)
	if err != nil {
		return err
	}
	if err = os.Remove(file.Name()); err == nil {
		noise := make([]byte, probeBytes) // Zeros may be compressed away.
		_, _ = rand.Read(noise)           // It never fails.
		_, err = file.Write(noise)
	}
	return errors.Join(err, file.Close()) // NFS tells at the close.
}

func afterProbe(dir string, outcome error) FS {
	if free, err := (OS{}).Free(dir); !errors.Is(outcome, syscall.EDQUOT) || err != nil || free < 2*probeBytes {
		return OS{}
	}
	used, _ := usage(dir) // If it cannot be listed, nothing counts as free.
	return atQuota{quota: used}
}

type atQuota struct {
	OS
	quota int64
}

func (q atQuota) Free(dir string) (int64, error) {
	free, err := q.OS.Free(dir)
	used, usageErr := usage(dir)
	return min(free, max(q.quota-used, 0)), errors.Join(err, usageErr)
}

// usage returns the space that a folder's files take.
func usage(dir string) (bytes int64, _ error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil { // It may have been deleted meanwhile.
			bytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
	}
	return bytes, err
}
