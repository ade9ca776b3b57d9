package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/internal/wait"
)

const (
	// reportsInterval is the pause between rounds. For each request an operator reads some seconds of its log again.
	reportsInterval = 5 * time.Second
	// reportsLag lets the feed catch up first, because stored reports leave out
	// what the feed already has.
	reportsLag = time.Second
	// sealReportsEvery bounds what a crash makes the follower fetch again.
	sealReportsEvery = 10 * time.Minute
	// stepBlocks is to reports what stepPositions is to the feed.
	stepBlocks = 1024
	// A copy may go on for provingBlocks past what is wanted, to reach a certificate.
	provingBlocks = 64
)

// reportKeeper fetches the reports of the blocks whose feed the follower has.
type reportKeeper struct {
	*follower
	web    http.Client
	turn   int
	first  uint64         // the block of config.From, once that is known
	absent catchup.Ranges // what no upstream node gave, lately
}

func (f *follower) openReports() {
	if f.config.Reports {
		f.bucket.StartAt(math.MaxUint64) // until findFirst knows
		f.reports = catchup.OpenFollowed(f.log, f.archive, f.config.Genesis, func(from, to uint64) {
			f.config.Logger.Error("stored reports are damaged; fetching them again", "first_block", from, "last_block", to)
		})
	}
}

// keepReports fails only if the disk does.
func (f *follower) keepReports(ctx context.Context) error {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	k := reportKeeper{follower: f, web: http.Client{Transport: transport, Timeout: holePatience,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}}
	for sealed, asked := f.now(), f.now(); ; {
		head := f.archive.Head()
		if !wait.Sleep(ctx, reportsLag) {
			return nil
		} else if head == nil || !k.findFirst() {
			continue
		}
		if err := cmp.Or(f.reports.SurveyAll(), f.reports.Recheck()); err != nil {
			f.config.Logger.Error("cannot read the stored reports", "error", err)
		}
		if f.now()-asked > holePatience {
			k.absent, asked = nil, f.now()
		}
		done := k.round(ctx, archive.Range{From: k.first, To: head.Result.Height + 1})
		if f.now()-sealed > sealReportsEvery {
			sealed = f.now()
			if err := f.archive.Seal(); err != nil {
				return err
			}
		}
		if done {
			wait.Sleep(ctx, reportsInterval-reportsLag)
		}
	}
}

func (k *reportKeeper) findFirst() bool {
	if k.config.From == 0 {
		k.first = 1
	} else if k.first == 0 {
		if page, err := k.archive.ReadAsStored(archive.Range{From: k.firstHeld(), To: k.archive.Size()}, 0); err == nil {
			k.first = page.Certificate.Result.Height
		}
	}
	k.bucket.StartAt(cmp.Or(k.first, math.MaxUint64))
	return k.first != 0
}

// round fills holes, the newest first, and reports whether none is left to ask for. It ends in time for the next blocks.
func (k *reportKeeper) round(ctx context.Context, blocks archive.Range) (done bool) {
	for began := k.now(); k.now()-began < reportsInterval && ctx.Err() == nil; {
		holes := catchup.Ranges(k.reports.Want(blocks)).Without(k.absent)
		if len(holes) == 0 {
			return true
		}
		hole := holes[len(holes)-1]
		asked := hole
		if k.config.RetainBytes > 0 {
			asked.From = hole.To - min(hole.To-hole.From, stepBlocks)
		}
		if stored, err := k.ask(ctx, asked); !stored && ctx.Err() == nil {
			k.absent = k.absent.With(hole)
			k.config.Logger.Warn("no upstream node gives some reports; asking again in a minute", "first_block", asked.From, "last_block", asked.To-1, "error", err)
		}
	}
	return false
}

// ask tries the upstream nodes in turn. It takes a copy that lacks checkpoints only if none has a better one.
func (k *reportKeeper) ask(ctx context.Context, blocks archive.Range) (stored bool, err error) {
	urls := k.config.Upstreams
	if len(urls) == 0 {
		for _, node := range k.client.Status() {
			urls = append(urls, node.Door)
		}
	}
	for try, tries := 0, len(urls); try < tries && !stored; try++ {
		k.turn++
		if stored, err = k.download(ctx, urls[k.turn%len(urls)], blocks, try < len(urls)); errors.Is(err, history.ErrSparse) {
			tries = 2 * len(urls)
		}
	}
	return stored, err
}

func (k *reportKeeper) download(ctx context.Context, node string, blocks archive.Range, strict bool) (stored bool, err error) {
	last := blocks.To - 1
	if k.reports.Lacks(blocks.To, blocks.To) != nil { // otherwise the stored block at blocks.To proves them
		last += provingBlocks
	}
	url := fmt.Sprintf("%s/v1/reports?from=%d&to=%d&copy=1", strings.TrimSuffix(node, "/"), blocks.From, last)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil { // err may quote part of a password
		return false, errors.New("a node's URL is not valid")
	}
	response, err := k.web.Do(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return false, fmt.Errorf("%s answers %s", request.URL.Host, response.Status)
	}
	return k.reports.Import(response.Body, blocks, strict)
}

// scrubbed is told of each damaged stretch. The scrubber sees to the feed.
func (f *follower) scrubbed(damage *wal.DamageError, _ bool) {
	if f.reports != nil {
		f.reports.Damaged(damage.At, damage.Resume)
	}
}
