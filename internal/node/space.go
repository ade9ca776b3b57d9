package node

import (
	"context"
	"time"

	"tidewater/internal/wait"
)

// The node refuses clients while the disk has less than spareBytes free. On a
// small disk the limit is 1/spareParts of the space that the log could use. The
// spare room holds the admitted transactions and a checkpoint, or two hours of
// idle consensus.
const (
	spareBytes = 1 << 30
	spareParts = 8
)

// watchSpace turns clients away before the disk is full. All operators store
// the same data, so equal disks would otherwise fill, and stop every operator,
// at the same moment.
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
