package replica

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"tidewater/internal/core/consensus"
)

// A first start that waits for an operator says so each awaitedInterval.
const awaitedInterval = 5 * time.Second

const keyNotNew = "waiting for a peer that has the history: its own disk is empty, and its key has no marker to say that it never ran, or only one that was copied or predates a reboot. " +
	"If the network has run, bring back the operators' data, or make a genesis under a new name. " +
	"Only if it never has, run tidewater start --mark-new-key once, and restart the node"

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
	if h.warned = h.warned && status.Stale; status.Stale && status.Starting && !r.listing.status().displaced {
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
	case status.KeyNotNew:
		r.awaitFirstBlock(slog.LevelWarn, keyNotNew)
	case status.Awaited != nil:
		r.awaitFirstBlock(slog.LevelInfo, fmt.Sprintf(
			"waiting for operators %v: a new network begins only once every operator is up, with no history and a new key", status.Awaited))
	}
	h.deadlock = deadlock
}

func (r *Replica) awaitFirstBlock(level slog.Level, reason string) {
	h := &r.halt
	h.reason = reason
	if r.now.Since-h.awaitedAt >= awaitedInterval {
		h.awaitedAt = r.now.Since
		r.Logger.Log(context.Background(), level, reason)
	}
}

func (r *Replica) warnOfStaleDisk() {
	if !r.halt.warned {
		r.Logger.Warn("the disk lacks something that this operator signed; it will vote again in a later view")
	}
	r.halt.warned = true
}
