package config

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// originOf leaves the time of birth at zero on a file system that keeps none.
func originOf(path string) (origin, error) {
	var info unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &info); err != nil {
		return origin{}, fmt.Errorf("%s: %w", path, err)
	}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return origin{info.Ino, time.Unix(info.Btime.Sec, int64(info.Btime.Nsec)), strings.TrimSpace(string(boot))}, err
}

// placeOf returns a folder's path within its own file system, through any bind mounts.
func placeOf(dir string) (string, error) {
	table, err := os.ReadFile("/proc/self/mountinfo")
	return placeIn(string(table), dir), err
}
