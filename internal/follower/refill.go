package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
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
	// errInterrupted says nothing of what upstream nodes keep.
	errInterrupted = errors.New("the fetch was interrupted")
)

// forgone is the holes that no upstream node gave: those that they call pruned, and the others.
type forgone struct{ pruned, withheld catchup.Ranges }

func (g forgone) all() catchup.Ranges { return catchup.Union(slices.Concat(g.pruned, g.withheld)) }

// note records how a fetch of r ended.
func (g *forgone) note(r archive.Range, outcome error) {
	switch {
	case r.From == r.To:
	case protocol.CodeOf(outcome) == protocol.CodePruned:
		g.pruned, g.withheld = g.pruned.With(r), g.withheld.Without(catchup.Ranges{r})
	case errors.Is(outcome, errStalled):
		g.withheld = g.withheld.With(r).Without(g.pruned)
	case errors.Is(outcome, errReached):
		g.pruned, g.withheld = g.pruned.Without(catchup.Ranges{r}), g.withheld.Without(catchup.Ranges{r})
	}
}

// absent reports whether a fetch ended because no node gives its next position.
func absent(err error) bool {
	return protocol.CodeOf(err) == protocol.CodePruned || errors.Is(err, errStalled)
}

// holes returns the positions before the cursor that the archive lacks, except the forgone ones.
func (f *follower) holes() []archive.Range {
	holes, _ := f.sortHoles()
	return holes
}

// sortHoles also returns those.
func (f *follower) sortHoles() (holes catchup.Ranges, gone forgone) {
	next, known := f.next.Load(), f.forgone.Load()
	holes = catchup.Ranges(f.archive.Missing()).Within(catchup.Ranges{}.With(archive.Range{To: next}))
	return holes.Without(known.all()), forgone{known.pruned.Within(holes), known.withheld.Within(holes)}
}

// lackingPositions returns the holes that are being fetched, those that no upstream node gives, and those that they have pruned.
// The last are lost too at a follower that keeps everything.
func (f *follower) lackingPositions() (missing, lost, pruned catchup.Ranges) {
	missing, gone := f.sortHoles()
	if f.config.RetainBytes == 0 {
		return missing, gone.all(), gone.pruned
	}
	return missing, gone.withheld, gone.pruned
}

// incomplete leaves out a gap that upstream nodes have made, and lost reports. Nothing but a new archive may ever end those.
func (f *follower) incomplete() string {
	if holes, gone := f.sortHoles(); len(holes) > 0 {
		return fmt.Sprintf("fetching positions %d to %d again", holes[0].From, holes[0].To-1)
	} else if lost := gone.withheld.Within(f.archive.Damaged()); len(lost) > 0 {
		return fmt.Sprintf("positions %d to %d are damaged, and no upstream node gives them", lost[0].From, lost[0].To-1)
	} else if count := f.archive.Unsealed(); count > 0 {
		return fmt.Sprintf("saving %d positions that it has fetched again", count)
	} else if fetching := f.awaitedReports(); len(fetching) > 0 {
		return fmt.Sprintf("fetching the reports of %d old blocks", fetching.Count())
	}
	return ""
}

// refill fetches the holes again. Once in a while it asks too for the forgone ones,
// since the node that keeps them may have been down.
func (f *follower) refill(ctx context.Context) error {
	holes, gone := f.sortHoles()
	var again catchup.Ranges
	if now := f.now(); now-f.reconsidered > f.patience() {
		f.reconsidered, again = now, gone.all()
	}
	if len(holes)+len(again) == 0 {
		return nil
	}
	var group errgroup.Group
	var noting sync.Mutex
	group.SetLimit(holesAtOnce)
	ended := func(r archive.Range, outcome error) error {
		noting.Lock()
		defer noting.Unlock()
		known := *f.forgone.Load()
		known.note(r, outcome)
		f.archive.Forgo(known.pruned)
		if f.forgone.Store(&known); absent(outcome) || errors.Is(outcome, errReached) || errors.Is(outcome, errInterrupted) {
			return nil
		}
		return outcome
	}
	offers := f.upstream.Offers(ctx)
	for _, piece := range slices.Backward(offers.Split(holes...)) {
		group.Go(func() error {
			kept, err := f.fillWanted(ctx, piece, offers.Patience(piece, f.patience()))
			return ended(archive.Range{From: piece.From, To: kept}, err)
		})
	}
	for _, piece := range offers.Split(again...) {
		group.Go(func() error { return ended(piece, f.fetch(ctx, lastOf(piece), offers.Patience(piece, f.patience()))) })
	}
	return group.Wait()
}

func (f *follower) patience() time.Duration { return cmp.Or(f.config.stallPatience, holePatience) }

func lastOf(r archive.Range) archive.Range { return archive.Range{From: r.To - 1, To: r.To} }

// fillWanted is fill, but under retention it goes back in steps, and stops once the archive
// holds its window: the hole may be all of a long history.
func (f *follower) fillWanted(ctx context.Context, hole archive.Range, patience time.Duration) (uint64, error) {
	if f.config.RetainBytes == 0 {
		return f.fill(ctx, hole, patience)
	}
	wanted := func(r archive.Range) bool { return r.From < hole.To && hole.To <= r.To }
	for hole.From < hole.To && slices.ContainsFunc(f.archive.Missing(), wanted) {
		step := archive.Range{From: hole.To - min(hole.To-hole.From, stepPositions), To: hole.To}
		if kept, err := f.fill(ctx, step, patience); kept > step.From {
			return kept, err
		} else if err != nil {
			return hole.From, err
		}
		hole.To = step.From
	}
	return hole.From, nil
}

// fill fetches what upstream nodes keep of a hole. It returns the position below which they give none of it, and why.
// They may not have said where that is, so it tries the whole, then the last position, and then halves.
func (f *follower) fill(ctx context.Context, hole archive.Range, patience time.Duration) (kept uint64, why error) {
	for r, first := hole, hole.From; hole.From < hole.To; {
		switch err := f.fetch(ctx, r, patience); {
		case errors.Is(err, errReached):
			hole.To = r.From
		case absent(err):
			hole.From, why = r.From+1, err
		default:
			return first, err
		}
		if r.From == first {
			r = lastOf(hole)
		} else {
			r = archive.Range{From: hole.From + (hole.To-hole.From)/2, To: hole.To}
		}
	}
	return hole.From, why
}

// fetch ends with errReached if it has stored all of r. If its error is absent, that is said of r's first position.
func (f *follower) fetch(ctx context.Context, r archive.Range, patience time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(patience, func() { cancel(errStalled) })
	defer stalled.Stop()
	begun, connected := false, f.verdict.Load().current
	err := f.client.Follow(ctx, r.From, func(page *protocol.Proven) error {
		begun = true
		stalled.Reset(f.patience())
		if err := f.store(page); err != nil || page.End() < r.To {
			return err
		}
		return errReached
	})
	if protocol.CodeOf(err) == protocol.CodeBadSignature { // a bad copy is as good as none
		err = errStalled
	}
	if connected = connected && f.verdict.Load().current; begun && absent(err) || !connected && errors.Is(err, errStalled) {
		return errInterrupted
	}
	return err
}
