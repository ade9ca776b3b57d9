package desk

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/section"
	"tidewater/internal/spare"
	"tidewater/internal/store/archive"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

// maxSelections bounds the long selections that are being sent. Each has up to 600 KiB.
const maxSelections = 1024

// openSections makes what answers at protocol.SectionsPath and protocol.SelectionPath.
func (d *Desk) openSections() {
	c := &d.config
	config := section.Config{Genesis: c.Genesis, Archive: c.Archive, ReadPast: d.readPast, Others: c.Sections, Unready: d.Unready, Memory: c.Memory, Logger: c.Logger}
	config.Sorted = promauto.With(c.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tidewater_gateway_sorted_positions_total", Help: "Positions that this node has sorted for readers of one account or topic."}).Add
	if d.sorters = d.replays; c.Gather == nil {
		d.sorters = spare.NewTurns(1, tune.Cores(), d.crowding.sortingShare)
		config.Sign, config.Turns = d.signSection, d.sorters
	}
	d.sections = section.New(config)
	d.selections = &answer.Places{Limit: tune.TableSize(maxSelections, c.Memory), What: "long selections"}
}

func (d *Desk) routeSections(mux *http.ServeMux) {
	mux.Handle("GET "+protocol.SectionsPath, d.Lookup(d.sections.Signed))
	mux.Handle("GET "+protocol.SelectionPath, d.selections.GuardLong(d.Lookup(d.sections.Select)))
}

// signSection signs even while the operator is behind, since what it holds is final.
func (d *Desk) signSection(s *protocol.Section) (protocol.SectionVote, error) {
	if notary := d.state().Notary; notary != nil {
		if vote, seated := notary.SignSection(s); seated {
			return vote, nil
		}
	}
	return protocol.SectionVote{}, errKeyless
}

// readPast takes the turns of the present at an operator, and those of the feed's replays at a follower.
func (d *Desk) readPast(ctx context.Context, address uint32, r archive.Range, take func(*protocol.Proven)) error {
	err := d.sorters.Do(ctx, address, func() error {
		page, err := d.config.Archive.Read(r, archive.FeedBytes, true)
		if err == nil {
			take(page)
		}
		return err
	})
	if !d.inBucket(protocol.CodeOf(err)) {
		return err
	}
	page, err := d.readBucket(ctx, address, func(ctx context.Context) (*protocol.Proven, error) {
		return d.config.Bucket.Read(ctx, r, archive.FeedBytes, false)
	})
	if err != nil {
		return err
	}
	return d.sorters.Do(ctx, address, func() error { take(page); return nil })
}
