package node

import (
	"context"
	"time"

	"tidewater/internal/wait"
)

// Clients are refused while less is free than spareBytes, or than a spareParts-th
// of what the log could use on a small disk. That holds what was admitted already
// and a checkpoint, or two hours of agreement with no traffic.
const (
	spareBytes = 1 << 30
	spareParts = 8
)

// watchSpace turns clients away before the disk is full. Operators store the same,
// so equal disks would otherwise stop them all at once, with their history.
func (n *node) watchSpace(ctx context.Context) {
	wait.Every(ctx, 250*time.Millisecond, func() {
		free, err := n.FS.Free(n.DataDir)
		if err != nil {
			return // the log's own writes will tell
		}
		spare := min(spareBytes, free/spareParts+n.log.Size()/spareParts)
		switch full := free < spare; {
		case n.diskFull.Swap(full) == full:
		case full:
			n.Logger.Error("refusing transactions: the disk is nearly full", "free_bytes", free, "needed_bytes", spare)
		default:
			n.Logger.Info("the disk has room again", "free_bytes", free)
		}
	})
}

// lackOfSpace says why clients are refused, if it is for the disk's sake.
func (n *node) lackOfSpace() string {
	if n.diskFull.Load() {
		return "its disk is nearly full"
	}
	return ""
}
