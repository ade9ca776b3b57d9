package socket

import (
	"time"

	"tidewater/internal/tune"
)

const (
	// While the node is swamped, each goroutine that reads or writes keeps to one swampedShare of all processors.
	// That binds only on a machine with fewer cores than that.
	swampedShare = 4
	// maxRest keeps a stall of the machine from being served again several times over.
	maxRest = 100 * time.Millisecond
)

// SetSwamped says whether the node needs its processors to order what it has admitted. To read and refuse
// a crowd could otherwise take them all, however little is admitted.
func (s *Server) SetSwamped(swamped bool) { s.swamped.Store(swamped) }

// Rest follows so long a spell of reading or writing. It sleeps only while the node is swamped.
func (s *Server) Rest(worked time.Duration) {
	if s.swamped.Load() {
		time.Sleep(restAfter(worked, tune.Cores()))
	}
}

func restAfter(worked time.Duration, cores int) time.Duration {
	return min(max(worked*swampedShare/time.Duration(cores)-worked, 0), maxRest)
}
