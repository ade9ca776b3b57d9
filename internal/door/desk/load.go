package desk

import (
	"sync/atomic"
	"time"
)

// doorLoad is what the voting goroutine reads of the doors, without a lock.
type doorLoad struct {
	wait  atomic.Int64
	units atomic.Uint64
	ample atomic.Bool
}

// DoorWait is admit.Status.DoorWait, as of the last tick.
func (d *Desk) DoorWait() time.Duration { return time.Duration(d.doorLoad.wait.Load()) }

// Ample reports whether the node's processors could do all their present work twice.
func (d *Desk) Ample() bool { return d.doorLoad.ample.Load() }

// Checked counts the well-signed units that the doors have handed over.
func (d *Desk) Checked() uint64 { return d.doorLoad.units.Load() }
