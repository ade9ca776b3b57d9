package config

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

func originOf(path string) (origin, error) {
	var info unix.Stat_t
	if err := unix.Stat(path, &info); err != nil {
		return origin{}, fmt.Errorf("%s: %w", path, err)
	}
	boot, err := unix.Sysctl("kern.bootsessionuuid")
	return origin{info.Ino, time.Unix(info.Btim.Unix()), boot}, err
}

// placeOf has no bind mounts to look through.
func placeOf(dir string) (string, error) { return placeIn("", dir), nil }
