package support

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"sync"
	"time"

	"tidewater/internal/audit"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

const (
	// auditTime bounds the work for one explanation.
	auditTime = time.Minute
	// Most reports of a call come within lateReports of its block, or of its expiry.
	lateReports = protocol.Second
)

var (
	errNoReports = protocol.Errorf(protocol.CodePruned, "this follower keeps no reports; start it with --keep-reports")
	errPruned    = protocol.Errorf(protocol.CodePruned, "the reports of that time were pruned, by this follower or before it could fetch them")
	errNotYet    = protocol.Errorf(protocol.CodeNotHeld, "this follower does not have the reports of that time yet")
	errOccupied  = protocol.Errorf(protocol.CodeLimit, "this follower works on one explanation at a time")
	errTooLong   = protocol.Errorf(protocol.CodeTimeout, "the audit took over %v; use tidewater audit --explain", auditTime)
)

// Explainer runs the audit of `tidewater audit --explain` on a follower's own disk. It asks operators for nothing.
type Explainer struct {
	Genesis *protocol.Genesis
	Archive *archive.Archive
	// Reports is nil if the follower keeps none.
	Reports *catchup.Followed
	// From is the position at which the follower began.
	From uint64

	working, searching sync.Mutex
}

// explained has what the command prints, and the stamps of a pair or of one call.
type explained struct {
	Text        string             `json:"text"`
	Explanation *audit.Explanation `json:"explanation,omitempty"`
	Story       *audit.Story       `json:"story,omitempty"`
}

// parseIDs reads one ID, or two different ones.
func parseIDs(first, second string) ([]protocol.ID, error) {
	var ids [2]protocol.ID
	if err := ids[0].UnmarshalText([]byte(first)); err == nil && second == "" {
		return ids[:1], nil
	} else if err != nil || ids[1].UnmarshalText([]byte(second)) != nil || ids[0] == ids[1] {
		return nil, protocol.Errorf(protocol.CodeMalformed, "give one ID or two different ones, of 64 hex digits each")
	}
	return ids[:], nil
}

func (e *Explainer) explain(r *http.Request) (any, error) {
	ids, err := parseIDs(r.PathValue("id"), r.PathValue("other"))
	switch {
	case err != nil:
		return nil, err
	case e.Reports == nil:
		return nil, errNoReports
	case !e.working.TryLock():
		return nil, errOccupied
	}
	defer e.working.Unlock()
	p, err := e.plan(ids)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), auditTime)
	defer cancel()
	report, err := e.audit(ctx, p)
	if err != nil {
		return nil, err
	}
	var text strings.Builder
	err = report.Print(&text)
	return explained{text.String(), report.Explanation, report.Story}, err
}

// plan is an audit, which must begin at least reach before the block first.
type plan struct {
	audit.Options
	first uint64
	reach protocol.Stamp
}

func (e *Explainer) plan(ids []protocol.ID) (*plan, error) {
	top, err := e.top()
	if err != nil {
		return nil, err
	}
	p := &plan{Options: audit.Options{Genesis: e.Genesis, Feed: e.feed, FeedChecksBundles: true, Workers: 1}, first: top.Height}
	var entries []protocol.Entry
	var ends protocol.Stamp
	for _, id := range ids {
		receipt, err := e.Archive.Receipt(id)
		switch {
		case len(ids) == 1 && protocol.CodeOf(err) == protocol.CodeNotFound: // audit its whole life
			p.FromTime, p.ToHeight = min(audit.LifeBegins(e.Genesis, id), top.Time), top.Height
			near := e.blockAfter(p.FromTime, top)
			p.first, p.reach, ends = near.Height, near.Time-p.FromTime, id.UnitExpiry()
		case err != nil:
			return nil, err
		default:
			block := receipt.Certificate.Result
			p.first, p.ToHeight = min(p.first, block.Height), max(p.ToHeight, block.Height+audit.MostBlocks(e.Genesis, lateReports))
			entries, ends = append(entries, receipt.Entry), max(ends, block.Time)
		}
	}
	// An operator that reported a little later would seem never to have seen the call.
	if halted := top.Height >= e.Archive.Head().Result.Height; top.Time < ends || top.Time < ends+lateReports && !halted {
		return nil, errNotYet
	}
	if p.ToHeight = min(p.ToHeight, top.Height); len(ids) == 1 {
		p.Tell = &ids[0]
	} else {
		p.Explain = (*[2]protocol.Entry)(entries)
	}
	return p, e.lacks(p.first, p.ToHeight)
}

// top returns the last block whose reports are held.
func (e *Explainer) top() (top protocol.Result, err error) {
	height := e.Reports.Last()
	err = e.Reports.Walk(height, height, func(b history.Block) error {
		if b.Certificate != nil {
			top = b.Certificate.Result
		}
		return nil
	})
	if err == nil && (top.Height == 0 || e.Archive.Head() == nil) {
		err = errNotYet
	}
	return top, err
}

// blockAfter returns the first held block with a call since a time, or else top. A guess at
// the height of that time would be minutes out after an hour, and the audit would replay them all.
func (e *Explainer) blockAfter(since protocol.Stamp, top protocol.Result) protocol.Result {
	page, err := e.Archive.ReadAsStored(archive.Range{From: e.firstSince(since, top.Size), To: top.Size}, 0)
	if err != nil || page.Certificate.Result.Height >= top.Height {
		return top
	}
	return page.Certificate.Result
}

// lacks says why the reports of some blocks are not all held.
func (e *Explainer) lacks(from, to uint64) error {
	if err := e.Reports.Lacks(from, to); protocol.CodeOf(err) == protocol.CodePruned {
		return e.pruned(from)
	} else if err != nil {
		return errNotYet
	}
	return nil
}

// pruned says why reports from a block on will not come: the follower began later, or they were deleted.
func (e *Explainer) pruned(from uint64) error {
	first, err := e.Archive.ReadAsStored(archive.Range{From: e.From, To: e.Archive.Size()}, 0)
	if e.From == 0 || err != nil || first.Certificate.Result.Height <= from {
		return errPruned
	}
	return protocol.Errorf(protocol.CodePruned,
		"this follower began at position %d (--from), and the explanation needs earlier reports; use tidewater audit --explain", e.From)
}

// audit starts ever earlier, until it has the whole story.
func (e *Explainer) audit(ctx context.Context, p *plan) (report *audit.Report, err error) {
	for _, start := range audit.Starts(e.Genesis, p.first, p.reach) {
		if report, err = e.auditFrom(ctx, p.Options, start); err == nil {
			return report, nil
		}
		switch lack := e.lacks(start, p.ToHeight); {
		case errors.Is(err, audit.ErrViolation):
		case ctx.Err() != nil:
			return nil, errTooLong
		case protocol.CodeOf(err) == protocol.CodePruned:
			return nil, e.pruned(start)
		case lack != nil:
			return nil, lack
		}
		if !errors.Is(err, audit.ErrOutOfRange) {
			break
		}
	}
	if _, namesFile := errors.AsType[*fs.PathError](err); namesFile || protocol.CodeOf(err) != 0 {
		return nil, err
	}
	return nil, protocol.Errorf(protocol.CodeInternal, "the audit failed: %v", err)
}

func (e *Explainer) auditFrom(ctx context.Context, options audit.Options, start uint64) (*audit.Report, error) {
	reports, pipe := io.Pipe()
	var exporting sync.WaitGroup
	defer exporting.Wait()
	defer reports.Close()
	options.Reports = reports
	exporting.Go(func() {
		out := history.NewWriter(pipe)
		err := e.Reports.Walk(start, options.ToHeight, out.Write)
		if err == nil {
			err = out.Close()
		}
		pipe.CloseWithError(err)
	})
	return audit.Run(ctx, options)
}

// feed is an audit.Feed.
func (e *Explainer) feed(ctx context.Context, from uint64, handle func(*protocol.Proven) error) error {
	for ctx.Err() == nil {
		page, err := e.Archive.Feed(from)
		if err != nil {
			return err
		}
		if err := handle(page); err != nil {
			return err
		}
		from = page.End()
	}
	return ctx.Err()
}
