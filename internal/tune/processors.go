package tune

import (
	"runtime"
	"sync"
)

// changing is held while the number of processors changes, which can take as long as a collection.
var changing sync.Mutex

// added is written under both locks.
var added struct {
	sync.Mutex
	count int
	cores int // the processors that there were before the first
}

var setProcessors = runtime.GOMAXPROCS // a test makes it slow

// AddProcessor gives the scheduler one processor more than there are cores, until remove is called.
// It is for a goroutine that sleeps in the kernel without giving its processor back.
// Both calls wait for any collection that is under way. From the first on, the runtime
// no longer follows changes to the process's CPU limit or affinity.
func AddProcessor() (remove func()) {
	changing.Lock()
	defer changing.Unlock()
	countAdded(1)
	setProcessors(added.cores + added.count)
	return func() {
		changing.Lock()
		defer changing.Unlock()
		setProcessors(added.cores + added.count - 1)
		countAdded(-1)
	}
}

func countAdded(more int) {
	added.Lock()
	defer added.Unlock()
	if added.count == 0 {
		added.cores = runtime.GOMAXPROCS(0)
	}
	added.count += more
}

// Cores returns how many cores the process can keep busy.
func Cores() int {
	added.Lock()
	defer added.Unlock()
	if added.count > 0 {
		return added.cores
	}
	return runtime.GOMAXPROCS(0)
}

// PartOfCores returns one in so many of Cores, rounded up.
func PartOfCores(oneIn int) int { return (Cores() + oneIn - 1) / oneIn }
