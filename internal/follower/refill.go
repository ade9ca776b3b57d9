package follower

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

const (
	// holesAtOnce is how many holes are fetched side by side.
	holesAtOnce = 4
	// The fetch of a hole gives way to the others after holePatience without
	// progress. That is longer than a client takes to conclude that a position is
	// pruned.
	holePatience = time.Minute
	// stepPositions is how much of a hole a follower with retention fetches before it looks whether it has enough.
	stepPositions = 4096
)

var (
	errStalled = errors.New("no node gives the position")
	errReached = errors.New("the position is reached")
)

// holes returns the positions before the cursor that the archive lacks, except
// those that upstream nodes have pruned.
func (f *follower) holes() []archive.Range {
	holes, _ := f.sortHoles()
	return holes
}

// sortHoles also counts the positions that holes leaves out as pruned.
func (f *follower) sortHoles() (holes []archive.Range, pruned uint64) {
	next, forgone := f.next.Load(), *f.forgone.Load()
	for _, hole := range f.archive.Missing() {
		for _, gone := range forgone {
			if end := min(gone.To, hole.To); gone.From <= hole.From && hole.From < end {
				pruned += end - hole.From
				hole.From = end
			}
		}
		if hole.To = min(hole.To, next); hole.From < hole.To {
			holes = append(holes, hole)
		}
	}
	return holes, pruned
}

func (f *follower) incomplete() string {
	if holes := f.holes(); len(holes) > 0 {
		return fmt.Sprintf("fetching positions %d to %d again", holes[0].From, holes[0].To-1)
	} else if count := f.archive.Unsealed(); count > 0 {
		return fmt.Sprintf("saving %d positions that it has fetched again", count)
	} else if count, _ := f.damagedReports(); count > 0 {
		return fmt.Sprintf("fetching the reports of %d blocks again", count)
	}
	return ""
}

// refill fetches the holes again. Once in a while it asks too for what was found pruned,
// since the node that keeps it may have been down.
func (f *follower) refill(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(holesAtOnce)
	holes, forgone := f.holes(), *f.forgone.Load()
	if now := f.now(); now-f.reconsidered > holePatience {
		f.reconsidered = now
		forgone = slices.DeleteFunc(slices.Clone(forgone), func(gone archive.Range) bool {
			return errors.Is(f.fetch(ctx, archive.Range{From: gone.To - 1, To: gone.To}), errReached)
		})
	}
	kept := make([]uint64, len(holes))
	for i, hole := range holes {
		group.Go(func() (err error) {
			if kept[i], err = f.fillWanted(ctx, hole); errors.Is(err, errStalled) {
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	for i, hole := range holes {
		if kept[i] > hole.From {
			forgone = append(slices.Clip(forgone), archive.Range{From: hole.From, To: kept[i]})
		}
	}
	f.archive.Forgo(forgone)
	f.forgone.Store(&forgone)
	return err
}

// fillWanted is fill, but under retention it goes back in steps, and stops once the archive
// holds its window: the hole may be all of a long history.
func (f *follower) fillWanted(ctx context.Context, hole archive.Range) (uint64, error) {
	if f.config.RetainBytes == 0 {
		return f.fill(ctx, hole)
	}
	wanted := func(r archive.Range) bool { return r.From < hole.To && hole.To <= r.To }
	for hole.From < hole.To && slices.ContainsFunc(f.archive.Missing(), wanted) {
		step := archive.Range{From: hole.To - min(hole.To-hole.From, stepPositions), To: hole.To}
		if kept, err := f.fill(ctx, step); kept > step.From {
			return kept, err
		} else if err != nil {
			return hole.From, err
		}
		hole.To = step.From
	}
	return hole.From, nil
}

// fill fetches what upstream nodes keep of a hole, and returns the position below which they have pruned it.
// They do not say where that is, so it halves the hole until it knows.
func (f *follower) fill(ctx context.Context, hole archive.Range) (uint64, error) {
	for from := hole.From; hole.From < hole.To; from = hole.From + (hole.To-hole.From)/2 {
		switch err := f.fetch(ctx, archive.Range{From: from, To: hole.To}); {
		case protocol.CodeOf(err) == protocol.CodePruned:
			hole.From = from + 1
		case errors.Is(err, errReached):
			hole.To = from
		default:
			return hole.From, err
		}
	}
	return hole.From, nil
}

// fetch ends with errReached if it has stored all of r.
func (f *follower) fetch(ctx context.Context, r archive.Range) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(holePatience, func() { cancel(errStalled) })
	defer stalled.Stop()
	return f.client.Follow(ctx, r.From, func(page *protocol.Proven) error {
		stalled.Reset(holePatience)
		if err := f.store(page); err != nil || page.End() < r.To {
			return err
		}
		return errReached
	})
}
