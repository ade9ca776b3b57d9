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
		missing, lost, pruned := f.lackingPositions()
		feed.Missing, feed.Lost, feed.PrunedByPeers = missing.Count(), lost.Count(), pruned.Count()
		out.Feed(feed)
		if fetching, lost := f.lackingReports(); f.reports != nil {
			out.Gauge("missing_reports", "Blocks over 30 s old whose reports are still being fetched.", float64(fetching.Count()))
			out.Gauge("lost_reports", "Blocks whose reports this follower ought to hold, and no upstream node gives.", float64(lost.Count()))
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
