package replica

import (
	"fmt"

	"tidewater/internal/core/consensus"
)

// noteDeadlock says so, once, if too many stale disks have halted the network.
func (r *Replica) noteDeadlock(status consensus.Status) {
	halted := ""
	if stale := status.Deadlocked; stale != nil {
		halted = fmt.Sprintf("the network is halted: operators %v have stale disks, and at most %d can be let back at once; it resumes only if their current disks are put back",
			stale, r.Genesis.N()-r.Genesis.Quorum())
	}
	if halted != "" && halted != r.halted {
		r.Logger.Error(halted)
	}
	r.halted = halted
}
