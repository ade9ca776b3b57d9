package follower

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"strconv"
	"strings"

	"tidewater/client"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/scrub"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

// fromFile has the first position that the archive is to keep, in decimal.
const fromFile = "from"

// openArchive also sets config.From to where the archive begins, and next to where it ends.
func (f *follower) openArchive(ctx context.Context, fsys disk.FS) error {
	c := &f.config
	open := func(from uint64) (err error) {
		f.archive, err = archive.Open(f.log, c.Genesis, archive.Options{
			RetainBytes: c.RetainBytes,
			RecentBytes: tune.TableSize(recentBytes, c.Memory),
			From:        from,
			Reserve:     true,
			Keep:        f.bucket.Keep,
			Logger:      c.Logger,
			OnDamage:    func(err error) { c.Logger.Error("archive is damaged; fetching that part again", "cause", err) },
		})
		return err
	}
	name := filepath.Join(c.DataDir, fromFile)
	text, err := disk.ReadFile(fsys, name, 1024)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	stored, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	known := err == nil
	if !known {
		stored = c.From
	}
	if err := open(stored); err != nil {
		return err
	}
	if head := f.archive.Head(); head != nil {
		if err := f.checkHead(ctx, head); err != nil {
			return err
		}
	}

	from := min(stored, f.firstHeld())
	if f.firstHeld() == math.MaxUint64 && c.From != 0 {
		from = c.From
	}
	if c.From != 0 && c.From != from {
		c.Logger.Warn("--from is only for a new archive; this one keeps its start", "from", from)
	}
	if c.From = from; from != stored {
		if err := open(from); err != nil {
			return err
		}
	}
	f.openReports()
	var reports *catchup.Reports
	if f.reports != nil {
		reports = f.reports.Reports
	}
	f.bucket.Attach(ctx, f.archive, reports)
	if err := f.archive.MakeRoom(); err != nil {
		return err
	}
	if !known || from != stored {
		if err := disk.Replace(fsys, name, func(w io.Writer) error { _, err := fmt.Fprintln(w, from); return err }); err != nil {
			return err
		}
	}

	// The last certificate may reach past the last page that was stored.
	next := f.archive.Size()
	if holes := f.archive.Missing(); len(holes) > 0 && holes[len(holes)-1].To == next {
		next = holes[len(holes)-1].From
	}
	f.next.Store(max(next, from))
	f.scrubber, err = scrub.Open(scrub.Config{FS: fsys, Dir: c.DataDir, Log: f.log, Archive: f.archive, Logger: c.Logger, OnDamage: f.scrubbed})
	if err != nil {
		return err
	}
	return f.recheckReports()
}

// firstHeld returns the lowest position in the archive, or the highest number if it has none.
func (f *follower) firstHeld() uint64 {
	if first := f.archive.Holes(archive.Range{To: math.MaxUint64})[0]; first.From == 0 {
		return first.To
	}
	return 0
}

// checkHead checks that the stored feed is this network's. If the folder lacks
// the handovers needed for that, checkHead fetches them, and stores them only
// after the check passes.
func (f *follower) checkHead(ctx context.Context, head *protocol.Certificate) error {
	known := f.config.Genesis.Keeping(nil)
	if _, err := known.AtView(head.View); err != nil {
		session, err := client.New(client.Config{Genesis: known, Relays: f.config.Upstreams})
		if err != nil {
			return err
		}
		defer session.Close()
		if err := session.LearnCommittees(ctx); err != nil {
			return fmt.Errorf("%s lacks the handovers of its feed, and they cannot be fetched: %w", f.config.DataDir, err)
		}
	}
	if err := head.Verify(known); err != nil {
		return fmt.Errorf("%s holds the feed of another network: %w", f.config.DataDir, err)
	}
	return f.config.Genesis.Learn(known.Handovers()...)
}
