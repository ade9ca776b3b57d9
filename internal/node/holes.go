package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/net/peer"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/internal/wait"
)

// holeReminder is how often a hole that remains is logged again.
const holeReminder = time.Minute

func (n *node) holes() catchup.Holes {
	// The archive hears of a join a moment after the replica is in step.
	joined, size := n.joinedSize.Load(), n.archive.Size()
	refilling, _ := n.bucket.Refilling()
	return n.adjustHoles(n.replica.Catchup().Holes(), refilling, joined-min(joined, size))
}

// adjustHoles adds what catching up does not know: that the bucket is refilling
// the store, that a join skipped more than the store has recorded, and whether
// this operator keeps everything.
func (n *node) adjustHoles(holes catchup.Holes, refilling bool, unrecorded uint64) catchup.Holes {
	if refilling {
		holes = holes.Hopeful()
	}
	holes.Fetching += unrecorded
	if n.RetainBytes == 0 {
		return holes.KeepingAll()
	}
	return holes
}

// incomplete says why this disk is not yet a copy of the history. Until it is,
// taking another operator's disk away may lose receipted data.
func (n *node) incomplete() string {
	switch h := n.holes(); {
	case h.Lost > 0 && h.Lost == h.Pruned && n.RetainBytes == 0:
		return fmt.Sprintf("retain is all, but its peers have pruned %d positions that it lacks, between %d and %d", h.Lost, h.LostWithin.From, h.LostWithin.To-1)
	case h.Lost > 0:
		reason := fmt.Sprintf("no peer offers %d positions between %d and %d", h.Lost, h.LostWithin.From, h.LostWithin.To-1)
		// That release did not record the start that a backfill left out on purpose.
		if start := (archive.Range{To: h.LostWithin.To}); slices.Equal(n.archive.Holes(start), []archive.Range{start}) {
			reason += "; if retain was raised at the upgrade from release 0.3.0, start once with the old size, which prunes to that size"
		}
		return reason
	case n.scrubber.Status().Stuck:
		return "it cannot read part of its data; its log says why"
	case h.Fetching > 0:
		size := max(n.archive.Size(), h.Fetching)
		return fmt.Sprintf("fetching %d old positions, %d%% done", h.Fetching, 100*(size-h.Fetching)/size)
	}
	return n.reportsIncomplete()
}

// watchHoles logs when positions begin to be lost, pruned or fetched, and
// repeats that each holeReminder.
func (n *node) watchHoles(ctx context.Context) {
	var old catchup.Holes
	var logged time.Time
	wait.Every(ctx, time.Second, func() {
		h := n.holes()
		if h.Pruned > 0 && old.Pruned == 0 {
			n.Logger.Warn("this operator would keep positions that its peers have pruned", "positions", h.Pruned)
		}
		due := time.Since(logged) >= holeReminder
		switch {
		case h.Lost > 0 && (old.Lost == 0 || due):
			n.Logger.Error("final positions are lost: no peer offers them; keep every disk and copy that may hold them",
				"positions", h.Lost, "first", h.LostWithin.From, "last", h.LostWithin.To-1)
			logged = time.Now()
		case h.Fetching > 0 && (old.Fetching == 0 || due):
			n.Logger.Info("not ready", "reason", n.incomplete())
			logged = time.Now()
		case h.Fetching+h.Lost == 0 && old.Fetching+old.Lost > 0:
			n.Logger.Info("no position is left to fetch")
		}
		old = h
	})
}

// current is catchup.Config.Current. Release 0.6.0 speaks version 5.
func (n *node) current(operator int) bool { return n.mesh.Stats(operator, peer.Bulk).Version > 5 }
