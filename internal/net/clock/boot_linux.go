package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readSinceBoot uses a raw system call. An ordinary call would wake the
// runtime's monitor thread, which then polls every 20 µs.
func readSinceBoot(now *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(now)), 0); errno != 0 {
		return errno
	}
	return nil
}
