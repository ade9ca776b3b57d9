package spare

import (
	"sync"
	"time"

	"tidewater/internal/tune"
)

// Idle measures the cores that this process could use, and that nothing does. The zero value is ready.
type Idle struct {
	mu      sync.Mutex
	at      time.Time
	machine time.Duration // as idleTime gave it then
	process tune.Usage
	cores   float64
}

// Cores returns how many have been idle since the last measurement. The first, and any after a long gap, gives none.
func (i *Idle) Cores() float64 {
	i.mu.Lock()
	defer i.mu.Unlock()
	now := time.Now()
	since := now.Sub(i.at)
	if since < reviewEvery/2 {
		return i.cores
	}
	// A quota shows only in the process's own use, and other programs only in the machine's.
	i.cores = max(1-i.process.Share(), 0) * float64(tune.Cores())
	if machine, known := idleTime(); known {
		i.cores, i.machine = min(i.cores, max(float64(machine-i.machine)/float64(since), 0)), machine
	}
	if i.at = now; since > 2*longestRest {
		i.cores = 0
	}
	return i.cores
}
