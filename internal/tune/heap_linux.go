package tune

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugeHeap is how much of the heap gets huge pages, on a machine with twice that.
const hugeHeap = 6 << 30

// Heap lets the heap use huge pages where the kernel gives them only on request.
// An operator reads gigabytes at random, and in a virtual machine each small page
// costs a long table walk. Call it once, at the start of the process.
func Heap() {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return
	}
	// The runtime has no call for this. It keeps address space that it has once
	// had and reuses it first, and the advice stays with the addresses. Nothing is
	// touched, so no memory is taken.
	span := make([]byte, min(hugeHeap, uint64(machine.Totalram)*uint64(machine.Unit)/2)) //nolint:unconvert // 32 bits on some processors
	_ = unix.Madvise(span, unix.MADV_HUGEPAGE)                                           // refused if the kernel has none
	debug.FreeOSMemory()
}
