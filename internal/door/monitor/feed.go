package monitor

import (
	"time"

	"tidewater/internal/store/scrub"
	"tidewater/internal/store/wal"
)

// Feed is the state of a node's copy of the feed. Operators and followers
// report it under the same names, so that the same alerts watch both.
type Feed struct {
	InStep           bool
	Lag              time.Duration
	Epoch, Positions uint64
	// Missing positions are still being fetched, and Lost ones cannot be.
	// PrunedByPeers count in Lost too if the node is to keep everything.
	Missing, Lost, PrunedByPeers uint64
	Log                          *wal.Log
	Scrubber                     *scrub.Scrubber
}

// Feed adds the metrics of f.
func (s Scrape) Feed(f Feed) {
	s.Gauge("in_step", "1 while the node is in step and admits transactions, as /health/serving says.", One(f.InStep))
	s.Gauge("final_lag_seconds", "How far the final watermark trails the clock.", f.Lag.Seconds())
	s.Gauge("epoch", "Epoch of the latest committee that the node knows.", float64(f.Epoch))
	s.Counter("positions", "Final positions.", f.Positions)
	s.Gauge("missing_positions", "Final positions that are still being fetched.", float64(f.Missing))
	s.Gauge("lost_positions", "Final positions that this node ought to hold, and that no peer offers.", float64(f.Lost))
	s.Gauge("pruned_by_peers_positions", "Final positions that this node would keep, but that its peers pruned first.", float64(f.PrunedByPeers))
	scrubbed := f.Scrubber.Status()
	s.Gauge("scrub_age_seconds", "Time since the last finished pass of the scrub began.", time.Since(scrubbed.Covered).Seconds())
	s.Gauge("scrub_stuck", "1 while the scrub cannot read a file.", One(scrubbed.Stuck))
	s.Counter("scrub_bytes", "Bytes that the scrub has read.", scrubbed.ReadBytes)
	s.Counter("damaged_stretches", "Damaged stretches that the scrub has found in this data folder.", scrubbed.Found)
	s.Counter("log_bytes", "Bytes written to the log and to volumes.", f.Log.Written())
	if free, err := f.Log.Free(); err == nil {
		s.Gauge("disk_free_bytes", "Room left on the data folder's disk.", float64(free))
	}
}
