package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

var errGap = errors.New("no operator has the reports")

// rotation goes on from where one source stopped, with each of the others in turn.
type rotation struct {
	run     *auditRun
	sources []string
	to      uint64

	at      int    // the source in use
	height  uint64 // the block last asked for
	asked   int    // the sources asked for it
	reports io.ReadCloser
}

func (t *rotation) resume(ctx context.Context, height uint64, cause error) (io.Reader, error) {
	t.close()
	if errors.Is(cause, protocol.ErrUnknownCommittee) {
		t.run.learn(ctx)
	}
	if height != t.height {
		t.height, t.asked = height, 0
	}
	for t.asked < len(t.sources) && ctx.Err() == nil {
		failed := t.sources[t.at]
		t.at, t.asked = (t.at+1)%len(t.sources), t.asked+1
		fmt.Fprintf(t.run.console.err, "%s: %v; going on from block %d at %s\n", failed, cause, height, t.sources[t.at])
		if t.reports, cause = t.run.open(ctx, t.sources[t.at], height, max(t.to, height)); cause == nil {
			return t.reports, nil
		}
	}
	return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w of block %d, as seen from here; %s: %w", errGap, height, t.sources[t.at], cause))
}

func (t *rotation) close() {
	if t.reports != nil {
		t.reports.Close()
		t.reports = nil
	}
}

// learn fetches the committees. If one is missed, the first block that needs it says so.
func (r *auditRun) learn(ctx context.Context) { _ = r.session.LearnCommittees(ctx) }

func (r *auditRun) sources() (urls []string) {
	if r.Reports != "" {
		return []string{r.Reports}
	}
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

func (r *auditRun) open(ctx context.Context, source string, from, to uint64) (io.ReadCloser, error) {
	if r.saved() {
		return os.Open(source)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	download := &download{cancel: cancel, timer: time.AfterFunc(reportsPatience, func() {
		cancel(fmt.Errorf("no reports came for %v", reportsPatience))
	})}
	// The audit finds any hole by itself, and can use what comes before it.
	url := fmt.Sprintf("%s/v1/reports?from=%d&to=%d&partial=1", strings.TrimSuffix(source, "/"), from, to)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil { // which may quote a part of a password
		return nil, errors.Join(errors.New("it is not a valid URL"), download.Close())
	}
	response, err := (&http.Client{CheckRedirect: refuseRedirect}).Do(request) //nolint:bodyclose // download.Close ends the request.
	if err != nil {
		return nil, errors.Join(err, download.Close())
	}
	if download.body = response.Body; response.StatusCode != http.StatusOK {
		response.Body = io.NopCloser(download)
		return nil, errors.Join(refusal(response), download.Close())
	}
	return download, nil
}

// download is an answer that fails if its sender stalls, however slowly it is read.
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
