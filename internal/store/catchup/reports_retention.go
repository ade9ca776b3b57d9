package catchup

import (
	"iter"
	"slices"
	"sort"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
)

// The window of reports is the newest blocks that weigh one part in windowParts of the
// retained size. The feed's takes a half.
const windowParts = 4

// weighRecord adds one of the replica's records to the newest stretch. A run is mostly bodies,
// which the feed's window pays for. At half weight, both windows of a busy network reach equally far.
func (r *Reports) weighRecord(kind wal.Kind, loc wal.Loc, length int) {
	if kind == wal.KindRun {
		length /= 2
	}
	if wal.KindRun <= kind && kind <= wal.KindFork && loc > r.weighed {
		r.weighed, r.newest = loc, r.newest+int64(length)
	}
}

// stretch returns the blocks between start i and the one before, as a place with no end.
// The caller holds both locks.
func (r *Reports) stretch(i int) place {
	p := place{span: span{From: 1, To: r.top + 1}, loc: r.log.First(), bytes: r.newest}
	if i < len(r.starts) {
		p.To, p.bytes = r.starts[i].From, r.starts[i].bytes
	}
	if i > 0 {
		p.From, p.loc = r.starts[i-1].From, r.starts[i-1].loc
	}
	if b := r.bundleAbove(p.To - 1); i == 0 && r.log.Pruned() || b < len(r.bundles) && r.bundles[b].From < p.To {
		p.bytes = 0 // It is gone, or was moved.
	}
	return p
}

// newestFirst lists the stretches and the bundles by their first blocks. So a stretch in which the operator
// was away comes after what it fetched of that time. The caller holds both locks.
func (r *Reports) newestFirst() iter.Seq[place] {
	return func(yield func(place) bool) {
		bundles := r.bundles
		for i := len(r.starts); i >= 0 || len(bundles) > 0; {
			var p place
			if i >= 0 {
				p = r.stretch(i)
			}
			if n := len(bundles) - 1; n >= 0 && bundles[n].From >= p.From {
				p, bundles = bundles[n], bundles[:n]
			} else {
				i--
			}
			if !yield(p) {
				return
			}
		}
	}
}

// reach returns where the blocks, from the newest back, come to so many bytes, or 0.
// A hole weighs nothing. The caller holds both locks.
func (r *Reports) reach(room int64) uint64 {
	for p := range r.newestFirst() {
		if room -= p.bytes; room <= 0 {
			return p.From
		}
	}
	return 0
}

// weigh raises due, and records as left out what no more bundles are fetched for. The caller holds both locks.
func (r *Reports) weigh() {
	if r.retain <= 0 {
		return
	}
	r.due, r.dueAt = max(r.due, r.reach(r.retain/windowParts)), r.surveyed
	if enough := r.enoughFrom(); enough > r.floor {
		r.floor, r.lost = enough, true
	}
}

// enoughFrom returns where the newest bundles alone fill the window, or 0.
func (r *Reports) enoughFrom() uint64 {
	room := r.retain / windowParts
	for i := len(r.bundles) - 1; r.retain > 0 && i >= 0; i-- {
		if room -= r.bundles[i].bytes; room < 0 {
			return r.bundles[i].From
		}
	}
	return 0
}

// wantedFrom leaves out what was pruned, unless it is in the window, and what lies beyond enough bundles.
func (r *Reports) wantedFrom() uint64 {
	floor := min(r.floor, r.due)
	// Retention never leaves less than the retained size, so the setting has risen.
	if int64(r.log.End()-r.log.First()) < r.retain {
		floor = 0
	}
	return max(floor, r.enoughFrom(), 1)
}

// own returns the blocks of s that are held in the replica's records alone.
func (r *Reports) own(s span) []span {
	blocks := intersect(r.held, []span{s})
	for _, p := range r.bundles[r.bundleAbove(s.From):] {
		if p.From >= s.To {
			break
		}
		blocks = subtract(blocks, p.span)
	}
	return blocks
}

// dropPruned forgets what has left the log. If retention took it, all older blocks go too,
// as far as they are not due. If not, it is damage.
func (r *Reports) dropPruned() {
	first := r.log.First()
	if !r.log.Pruned() || first == r.first {
		return
	}
	r.weigh()
	r.starts = slices.DeleteFunc(r.starts, func(p place) bool { return p.loc < first })
	if len(r.starts) > 0 {
		r.first = first
	}
	oldest := r.stretch(0)
	gone := r.own(oldest.span)
	for _, p := range r.bundles {
		if p.loc < first {
			gone = add(gone, p.span)
		}
	}
	if r.retain > 0 && first <= r.log.PrunedBelow() {
		highest := hull(intersect(gone, r.held)).To
		r.floor, gone = max(r.floor, oldest.To, highest), add(gone, span{To: min(highest, r.due)})
	}
	before := count(r.held)
	r.held = without(r.held, gone)
	r.lost = r.lost || count(r.held) < before
	r.dropUnheldBundles()
}

func (r *Reports) dropUnheldBundles() {
	r.bundles = slices.DeleteFunc(r.bundles, func(p place) bool {
		return !slices.ContainsFunc(r.held, func(s span) bool { return s.From < p.To && p.From < s.To })
	})
}

// Claims is for archive.Options. It claims the window of a retained size, and an eighth more.
func (r *Reports) Claims(retain int64, below wal.Loc) (claims []archive.Claim, err error) {
	if _, err := r.Survey(); err != nil {
		return nil, err
	}
	r.surveying.Lock()
	defer r.surveying.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.current && len(r.bundles) == 0 && !r.index.spoilt {
		return nil, nil // Without bundles, all lies in order.
	} else if !r.current {
		return []archive.Claim{{Oldest: r.log.First(), Settle: r.SurveyAll}}, nil
	}
	room := retain / windowParts
	from := r.reach(room + room/8)
	for p := range r.newestFirst() {
		claim := archive.Claim{Oldest: p.loc, End: p.end, Bytes: p.bytes}
		switch {
		case p.To <= from || p.loc >= below || p.end == 0 && len(r.own(p.span)) == 0:
			continue
		case p.end != 0:
			claim.Move = func() error { return r.moveBundle(p) }
		case len(r.starts) > 0 && p.From < r.starts[len(r.starts)-1].From: // The newest stretch is still growing.
			own := r.own(p.span)
			claim.End, claim.Move = r.endOf(p), func() error { return r.moveOwn(own) }
		}
		claims = append(claims, claim)
	}
	return claims, nil
}

// endOf returns an address after the checkpoint that ends a stretch. The caller holds mu.
func (r *Reports) endOf(stretch place) wal.Loc {
	if i := sort.Search(len(r.starts), func(i int) bool { return r.starts[i].From > stretch.To }); i < len(r.starts) {
		return r.starts[i].end
	}
	return r.log.End()
}

func (r *Reports) moveBundle(p place) error {
	bundle, err := r.readBundle(p)
	if bundle == nil {
		return err
	}
	return r.relog(bundle)
}

// moveOwn makes bundles of blocks that this operator ordered.
func (r *Reports) moveOwn(blocks []span) error {
	bundler := history.Bundler{Store: r.relog, TooLarge: func(from, to uint64) { r.lose(span{From: from, To: to + 1}) }}
	for _, s := range blocks {
		if err := r.walk(s, false, bundler.Write); err != nil {
			return err
		}
	}
	return bundler.Flush()
}

// relog logs a bundle, and an index by which a restart knows that it has replaced another copy.
func (r *Reports) relog(bundle []byte) error {
	r.log.Append(wal.KindReports, bundle)
	if err := r.SurveyAll(); err != nil {
		return err
	}
	r.surveying.Lock()
	defer r.surveying.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.save()
	return nil
}
