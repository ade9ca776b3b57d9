package tune

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// hugeHeap is how much of the heap gets huge pages, on a machine with twice that.
	hugeHeap = 6 << 30
	// A heap with over busyHeap in use is given room for a burst, up to roomyHeap
	// or an eighth of the memory that the process may use.
	busyHeap  = 200 << 20
	roomyHeap = 3400 << 20
	// faultStep is how much memory is made ready at a time.
	faultStep = 16 << 20
)

// Heap makes the heap fit for bursts. Call it once, at the start of the process.
//
// An operator reads gigabytes at random, and in a virtual machine each small page
// costs a long table walk, so the heap gets huge pages. Touching new memory there
// costs more still, and a burst would pay for it just when it has no time to
// spare. So a busy process takes that memory early, in the background. Setting
// GOGC or GOMEMLIMIT turns this second part off.
func Heap() {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return
	}
	memory := min(uint64(machine.Totalram)*uint64(machine.Unit), groupLimit(os.DirFS("/"))) //nolint:unconvert // 32 bits on some processors
	start := adviseHugePages(min(hugeHeap, memory/2))
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		go keepRoom(start, min(roomyHeap, memory/8))
	}
}

// adviseHugePages covers the next size bytes of the heap, and returns their address.
// The runtime has no call for this. It keeps address space that it has once had and
// reuses the lowest first, and the advice stays with the addresses.
func adviseHugePages(size uint64) uintptr {
	// A Builder leaves its room untouched. make would clear all of it, if any had been used before.
	var span strings.Builder
	span.Grow(int(size))
	span.WriteByte(0)
	first := unsafe.StringData(span.String())
	_ = unix.Madvise(unsafe.Slice(first, size), unix.MADV_HUGEPAGE) // refused if the kernel has none
	start := uintptr(unsafe.Pointer(first))
	debug.FreeOSMemory()
	return start
}

// goalFor returns how large a heap may grow before it is collected.
func goalFor(live, room uint64) uint64 {
	return max(min(2*live+4*(max(live, busyHeap)-busyHeap), max(room, 2*busyHeap)), live*3/2)
}

func keepRoom(start uintptr, room uint64) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var last, ready uint64
	for range time.Tick(50 * time.Millisecond) {
		metrics.Read(sample)
		live := sample[0].Value.Uint64()
		if live < busyHeap && last < busyHeap {
			continue
		}
		goal := goalFor(live, room)
		if live != last {
			debug.SetGCPercent(int(100 * (goal - live) / live))
			last, ready = live, min(ready, goal/faultStep*faultStep)
		}
		if ready < min(goal, room) {
			// This changes no byte, so it is safe on memory that is in use.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start+uintptr(ready), faultStep, unix.MADV_POPULATE_WRITE)
			ready += faultStep
		}
	}
}
