package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readSinceBoot makes a raw call. An ordinary one wakes the runtime's monitor, which then polls every 20 µs.
func readSinceBoot(now *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(now)), 0); errno != 0 {
		return errno
	}
	return nil
}
