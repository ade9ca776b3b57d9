package tune

import (
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// hugeHeap is the most of the heap that gets huge pages.
	hugeHeap = 6 << 30
	// A heap with over busyHeap in use is given room for a burst, of maxRoom at most.
	busyHeap = 200 << 20
	maxRoom  = 3400 << 20
	// faultStep is how much memory is made ready at a time: one huge page, since the
	// kernel holds a lock meanwhile. Up to stepsPerTick are taken in each roomTick.
	faultStep    = 2 << 20
	stepsPerTick = 16
	roomTick     = 50 * time.Millisecond

	// ulimit -v also counts the addresses that the runtime reserves at the start, and those of each
	// thread's stack and C arena. There is a thread for each core, and spareThreads wait in the kernel.
	runtimeAddresses = 1400 << 20
	threadAddresses  = 72 << 20
	spareThreads     = 20
)

// Available returns the memory of the machine, or what this process's container
// or resource limits leave it if that is less.
func Available() int64 {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return math.MaxInt64
	}
	return int64(min(uint64(machine.Totalram)*uint64(machine.Unit), groupLimit(os.DirFS("/")), addressLimit()/2, math.MaxInt64)) //nolint:unconvert // 32 bits on some processors
}

// addressLimit returns what ulimit -d and -v leave for the heap. These count addresses, of which
// the runtime takes many that it never uses, so only half can be spent on memory.
func addressLimit() uint64 {
	all := softLimit(unix.RLIMIT_AS)
	return min(softLimit(unix.RLIMIT_DATA), all-min(all, runtimeAddresses+threadAddresses*uint64(Cores()+spareThreads)))
}

func softLimit(resource int) uint64 {
	limit := unix.Rlimit{Cur: math.MaxUint64}
	_ = unix.Getrlimit(resource, &limit) // It fails only for an unknown resource.
	return limit.Cur
}

// makeRoomy makes the heap fit for bursts.
//
// An operator reads gigabytes at random, and in a virtual machine each small page
// costs a long table walk, so the heap gets huge pages. Touching new memory there
// costs more still, and a burst would pay for it just when it has no time to
// spare. So a busy process takes up to room bytes early, in the background.
// Setting GOGC or GOMEMLIMIT turns that off. It takes the first early bytes at once.
func makeRoomy(huge, room, early int64) {
	start := adviseHugePages(uint64(min(huge, hugeHeap)))
	for ready := int64(0); ready < min(early, hugeHeap); ready += faultStep {
		populate(start + uintptr(ready))
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		go keepRoom(start, uint64(min(room, maxRoom)))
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
	return max(min(2*live+4*(max(live, busyHeap)-busyHeap), room), live*3/2)
}

// populate changes no byte, so it is safe on memory that is in use.
func populate(address uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, faultStep, unix.MADV_POPULATE_WRITE)
}

// business tells a heap that is busy from one that is full of what clients have not read.
type business struct {
	live   uint64
	unread uint64 // the most since that was found
	busy   bool
}

func (b *business) look(live, unread uint64) (busy bool) {
	if b.unread = max(b.unread, unread); live != b.live {
		*b = business{live: live, unread: unread, busy: live >= busyHeap+b.unread}
	}
	return b.busy
}

func keepRoom(start uintptr, room uint64) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var last, ready uint64
	var heap business
	for range time.Tick(roomTick) {
		metrics.Read(sample)
		live := sample[0].Value.Uint64()
		if !heap.look(live, uint64(Unread.Load())) && last < busyHeap {
			continue
		}
		// A burst must find its memory ready, so that runs ahead of the goal. The runtime's
		// own tables and the gaps in the heap take about an eighth more.
		goal := goalFor(live, room)
		wanted := min(3*goal, room+room/8)
		if live != last {
			debug.SetGCPercent(int(100 * (goal - live) / live))
			last, ready = live, min(ready, wanted/faultStep*faultStep)
		}
		began, until := time.Now(), min(wanted, ready+stepsPerTick*faultStep)
		for ; ready < until && time.Since(began) < roomTick; ready += faultStep {
			populate(start + uintptr(ready))
		}
	}
}
