package node

import "tidewater/internal/store/wal"

// scrubbed is told of each damaged stretch of the log. The scrubber sees to the feed.
func (n *node) scrubbed(damage *wal.DamageError, _ bool) { n.reports.Damaged(damage.At, damage.Resume) }
