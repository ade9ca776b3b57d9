package follower

import (
	"context"
	"sync"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// reportsLack is what the follower needs to tell which reports it ought to hold, and does not.
type reportsLack struct {
	mu sync.Mutex
	// due leaves out the newest blocks, whose reports always trail the feed. It is from 0 until the first is known.
	due       archive.Range
	unoffered catchup.Ranges // No upstream node gave these when last asked.
	caughtUp  bool           // It has once had nothing left to fetch.
}

// noteFetched is told that nothing is left to ask for, up to a block of that time.
func (f *follower) noteFetched(at protocol.Stamp) {
	age := (f.verdict.Load().state(f.now()).Clock - at).Duration()
	f.lack.mu.Lock()
	defer f.lack.mu.Unlock()
	f.lack.caughtUp = f.lack.caughtUp || age < holePatience/2
}

// awaitedReports returns the blocks whose reports keep the follower unready. Once it has caught up, those are only damaged ones.
// One faulty node can hold a request for a minute, and would otherwise take all followers out of service at once.
func (f *follower) awaitedReports() catchup.Ranges {
	fetching, _ := f.lackingReports()
	f.lack.mu.Lock()
	defer f.lack.mu.Unlock()
	if f.lack.caughtUp {
		return fetching.Within(f.reports.Mending())
	}
	return fetching
}

// noteAsked records how a request for a part of a hole ended.
func (f *follower) noteAsked(hole archive.Range, offered bool) {
	f.lack.mu.Lock()
	defer f.lack.mu.Unlock()
	if offered {
		f.lack.unoffered = f.lack.unoffered.Without(catchup.Ranges{hole})
	} else {
		f.lack.unoffered = f.lack.unoffered.With(hole)
	}
}

// lackingReports returns the due or damaged blocks whose reports are not held: those that are being fetched, and those that no upstream node gave.
func (f *follower) lackingReports() (fetching, lost catchup.Ranges) {
	if f.reports == nil {
		return nil, nil
	}
	f.lack.mu.Lock()
	defer f.lack.mu.Unlock()
	holes := f.reports.Mending()
	if 0 < f.lack.due.From && f.lack.due.From < f.lack.due.To {
		holes = f.reports.Want(f.lack.due)
	}
	return holes.Without(f.lack.unoffered), holes.Within(f.lack.unoffered)
}

// watchReports makes each block due once it is half the patience old, which leaves time for a chain of followers. It logs any loss.
func (f *follower) watchReports(ctx context.Context) {
	var heads []protocol.Result // that are not due yet
	var logged uint64
	wait.Every(ctx, judgeInterval, func() {
		head := f.archive.Head()
		if head == nil {
			return
		}
		heads = append(heads, head.Result)
		f.lack.mu.Lock()
		for len(heads) > 0 && (head.Result.Time-heads[0].Time).Duration()+f.lag() >= f.patience()/2 {
			f.lack.due.To, heads = max(f.lack.due.To, heads[0].Height+1), heads[1:]
		}
		f.lack.mu.Unlock()
		_, lost := f.lackingReports()
		if count := lost.Count(); count == 0 || count > 2*logged {
			if logged = count; count > 0 {
				f.config.Logger.Error("reports are lost: no upstream node gives them, so these blocks cannot be audited here",
					"blocks", count, "first", lost.Hull().From, "last", lost.Hull().To-1)
			}
		}
	})
}
