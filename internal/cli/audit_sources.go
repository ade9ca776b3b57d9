package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewater/client"
	"tidewater/internal/audit"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// reportsPatience is how long a source of reports may send nothing.
const reportsPatience = time.Minute

// The audit reads each source for a limited time, its stint, so that no source
// can stall it by sending slowly or without end. If no source gives a block in
// a whole round, the stint doubles, up to maxStintDoublings times.
var firstStint = time.Minute // a test shortens it

const maxStintDoublings = 4

// reportsLag is twice the time by which a follower's reports trail its feed.
const reportsLag = 14 * time.Second

var (
	errGap       = errors.New("no operator has the reports")
	errStintOver = errors.New("its stint is over")
)

// rotation asks each source in turn, and goes round again with longer stints if those may have been too short.
type rotation struct {
	run     *auditRun
	sources []string

	at      int  // the source in use
	asked   int  // the sources asked in this round
	hurried bool // one of them ran out of time
	early   bool // one of them has yet to get the block
}

func (t *rotation) source() string { return t.sources[t.at] }

// next moves on from a source that ended with failure, and reports whether any
// source is left.
func (t *rotation) next(ctx context.Context, failure error) bool {
	t.early = t.early || errors.Is(failure, audit.ErrEnded)
	if t.hurried = t.hurried || errors.Is(failure, errStintOver); t.asked == len(t.sources) {
		switch {
		case t.hurried && t.run.doublings < maxStintDoublings:
			t.run.doublings++
		case t.early && time.Since(t.run.began) < reportsLag && wait.Sleep(ctx, time.Second):
		default:
			return false
		}
		t.asked, t.hurried, t.early = 0, false, false
	}
	t.at, t.asked = (t.at+1)%len(t.sources), t.asked+1
	return true
}

// resumer goes on from where one source stopped, with each of the others in turn.
type resumer struct {
	rotation
	height  uint64 // the block last asked for
	reports io.ReadCloser
}

func (t *resumer) resume(ctx context.Context, height, lacking uint64, cause error) (io.Reader, error) {
	t.close()
	if errors.Is(cause, protocol.ErrUnknownCommittee) {
		t.run.learn(ctx)
	}
	failure := cause
	if height != t.height { // the last source made progress, so start a new round
		t.height, t.asked, t.hurried, failure = height, 0, false, nil
	}
	for failed := t.source(); ctx.Err() == nil && t.next(ctx, failure); failed, failure = t.source(), cause {
		fmt.Fprintf(t.run.console.err, "%s: %v; going on from block %d at %s\n", failed, cause, height, t.source())
		if t.reports, cause = t.run.open(ctx, t.source(), height); cause == nil {
			return t.reports, nil
		}
	}
	if t.run.Reports != "" {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("it does not give block %d: %w", lacking, cause))
	}
	return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w of block %d, as seen from here; %s: %w", errGap, lacking, t.source(), cause))
}

func (t *resumer) close() {
	if t.reports != nil {
		t.reports.Close()
		t.reports = nil
	}
}

// learn fetches the committees. It ignores a failure, because the first block
// that needs a missing committee reports it.
func (r *auditRun) learn(ctx context.Context) { _ = r.session.LearnCommittees(ctx) }

func (r *auditRun) sources() []string {
	if r.Reports != "" {
		return []string{r.Reports}
	}
	return r.nodes()
}

// nodes returns the addresses of the network, nearest first.
func (r *auditRun) nodes() (urls []string) {
	distance := func(node client.NodeStatus) time.Duration {
		if node.Err != nil {
			return time.Hour
		}
		return node.RoundTrip
	}
	nodes := r.session.Status()
	for i, via := range r.Via {
		nodes[i].Door = via // with its password
	}
	slices.SortStableFunc(nodes, func(a, b client.NodeStatus) int { return cmp.Compare(distance(a), distance(b)) })
	for _, node := range nodes {
		urls = append(urls, node.Door)
	}
	return urls
}

func (r *auditRun) open(ctx context.Context, source string, from uint64) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	download := &download{cancel: cancel, timer: time.AfterFunc(reportsPatience, func() {
		cancel(fmt.Errorf("no reports came for %v", reportsPatience))
	})}
	if source != r.Reports {
		stint := time.AfterFunc(firstStint<<r.doublings, func() { cancel(errStintOver) })
		context.AfterFunc(ctx, func() { stint.Stop() })
	}
	// The audit finds any hole by itself, and stops at the first certificate that covers its range.
	url := fmt.Sprintf("%s/v1/reports?from=%d&partial=1", strings.TrimSuffix(source, "/"), from)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil { // err may quote part of a password
		return nil, errors.Join(errors.New("it is not a valid URL"), download.Close())
	}
	response, err := (&http.Client{CheckRedirect: refuseRedirect}).Do(request) //nolint:bodyclose // download.Close ends the request.
	if err != nil {
		return nil, errors.Join(err, download.Close())
	}
	if download.body = response.Body; response.StatusCode != http.StatusOK {
		response.Body = io.NopCloser(download)
		err = refusal(response)
		if refused, _ := errors.AsType[nodeError](err); refused.Code == protocol.CodeNotFound.String() {
			err = fmt.Errorf("%w: %w", audit.ErrEnded, err)
		}
		return nil, errors.Join(err, download.Close())
	}
	return download, nil
}

// download is an HTTP body that fails if the sender stalls. Time between two
// reads does not count.
type download struct {
	body   io.Reader
	timer  *time.Timer
	cancel context.CancelCauseFunc
}

func (d *download) Read(p []byte) (int, error) {
	d.timer.Reset(reportsPatience)
	defer d.timer.Stop()
	return d.body.Read(p)
}

func (d *download) Close() error {
	d.timer.Stop()
	d.cancel(nil)
	return nil
}
