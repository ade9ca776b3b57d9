//go:build !linux

package clock

import "golang.org/x/sys/unix"

func readSinceBoot(now *unix.Timespec) error { return unix.ClockGettime(unix.CLOCK_MONOTONIC, now) }
