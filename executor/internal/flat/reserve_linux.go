package flat

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// spareAddresses are left for the runtime, which ends the process if it finds none.
const spareAddresses = 256 << 20

// reserve returns zeroed addresses, which take memory only once they are touched, and last as long as owner.
// The garbage collector does not count them, or it would let as much garbage gather.
func reserve[T any](owner *T, size int) ([]byte, error) {
	const flags = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_NORESERVE
	var memory []byte
	spare, err := unix.Mmap(-1, 0, spareAddresses, unix.PROT_NONE, flags)
	if err == nil {
		memory, err = unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, flags)
		_ = unix.Munmap(spare) // It fails only for what is not mapped.
	}
	if err != nil {
		return nil, fmt.Errorf("reserving %d MiB of addresses, which take no memory until they are used: %w: "+
			"lift the limit on addresses (ulimit -v), and do not set vm.overcommit_memory to 2", size>>20, err)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // it only saves time
	runtime.AddCleanup(owner, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return memory, nil
}
