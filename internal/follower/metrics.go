package follower

import (
	"time"

	"tidewater/internal/door/desk"
	"tidewater/internal/door/monitor"
)

func (f *follower) collector(inner *desk.Desk) monitor.Collector {
	return func(out monitor.Scrape) {
		feed := monitor.Feed{InStep: inner.Unready() == "", Lag: f.lag(), Epoch: f.config.Genesis.Latest().Epoch,
			Positions: min(f.next.Load(), f.archive.Size()), Log: f.log, Scrubber: f.scrubber}
		holes, gone := f.sortHoles()
		feed.Missing, feed.PrunedByPeers, feed.Lost = holes.Count(), gone.pruned.Count(), gone.withheld.Count()
		if f.config.RetainBytes == 0 {
			feed.Lost += feed.PrunedByPeers
		}
		out.Feed(feed)
		if fetching, lost := f.damagedReports(); f.reports != nil {
			out.Gauge("missing_reports", "Blocks whose damaged reports are being fetched again.", float64(fetching))
			out.Gauge("lost_reports", "Blocks whose damaged reports no upstream node offers.", float64(lost))
		}
		out.Bucket(f.bucket)
	}
}

// lag is how long ago the archive was last known to be current. Until it first is, that counts from the start.
func (f *follower) lag() time.Duration {
	v, now := f.verdict.Load(), f.now()
	if v.met == nil {
		return now
	}
	state := v.state(now)
	return (state.Clock - state.Final).Duration()
}
