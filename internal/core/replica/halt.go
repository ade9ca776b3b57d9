package replica

import (
	"fmt"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/protocol"
)

// A first start that waits for an operator says so each awaitedInterval.
const awaitedInterval = 5 * time.Second

// halt is what keeps the network from ordering until a person acts.
type halt struct {
	reason    string // for the status, or empty
	deadlock  string // as last logged
	awaitedAt time.Duration
	warned    bool // of this operator's own disk, since that was last in order
}

// noteHalt says so if too many stale disks have halted the network, or its first start waits for an operator.
func (r *Replica) noteHalt(status consensus.Status) {
	h, deadlock := &r.halt, ""
	if h.warned = h.warned && status.Stale; status.Stale && status.Starting && !r.rival.waiting {
		r.warnOfStaleDisk()
	}
	switch h.reason = ""; {
	case status.Deadlocked != nil:
		deadlock = fmt.Sprintf("the network is halted: operators %v have stale disks, and at most %d can be let back at once; it resumes only if their current disks are put back",
			status.Deadlocked, r.Genesis.N()-r.Genesis.Quorum())
		if h.reason = "waiting because " + deadlock; status.Stale {
			h.reason = "waiting for a view in which it may vote again, but " + deadlock
		}
		if deadlock != h.deadlock {
			r.Logger.Error(deadlock)
		}
	case status.Awaited != nil:
		h.reason = fmt.Sprintf("waiting for operators %v: it has no history, and a new one begins only once every operator has answered that it has none", status.Awaited)
		if r.now.Since-h.awaitedAt >= awaitedInterval {
			h.awaitedAt = r.now.Since
			r.Logger.Info(h.reason)
		}
	}
	h.deadlock = deadlock
}

// checkHistory fails for a certified checkpoint that plainly does not continue what is final here.
// A quorum has then gone back, and this disk may be the last that holds what they signed before.
func (r *Replica) checkHistory(block *consensus.Block, theirs protocol.Result) error {
	own := r.chain.result
	if r.machine.Contradicts(block) || theirs.Height > own.Height && (theirs.Size < own.Size || theirs.Size == own.Size && own.Size > 0 && theirs.Root != own.Root) {
		return fmt.Errorf("the other operators' block %d does not continue this one's history, which has %d positions; keep this disk, since theirs are empty or old", block.Height, own.Size)
	}
	return nil
}

func (r *Replica) warnOfStaleDisk() {
	if !r.halt.warned {
		r.Logger.Warn("the disk lacks something that this operator signed; it will vote again in a later view")
	}
	r.halt.warned = true
}
