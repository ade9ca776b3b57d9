package catchup

import (
	"cmp"
	"iter"
	"math"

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

// stretch returns the blocks between start i and the one before. Its end is the checkpoint of start i, if there is one.
// The caller holds both locks.
func (r *Reports) stretch(i int) place {
	p := place{span: span{From: 1, To: r.top + 1}, loc: r.log.First(), end: math.MaxUint64, bytes: r.newest}
	if i < len(r.starts) {
		p.To, p.end, p.bytes = r.starts[i].From, r.starts[i].end, r.starts[i].bytes
	}
	if i > 0 {
		p.From, p.loc = r.starts[i-1].From, r.starts[i-1].loc
	}
	if b := r.bundleAbove(p.To - 1); i == 0 && r.log.Pruned() || b < len(r.bundles) && r.bundles[b].From < p.To {
		p.bytes = 0 // It is gone, or was copied.
	}
	return p
}

// newestFirst lists the stretches and the bundles by their first blocks, and says which are bundles. So a stretch in which
// the operator was away comes after what it fetched of that time. The caller holds both locks.
func (r *Reports) newestFirst() iter.Seq2[place, bool] {
	return func(yield func(place, bool) bool) {
		bundles := r.bundles
		for i := len(r.starts); i >= 0 || len(bundles) > 0; {
			var p place
			if i >= 0 {
				p = r.stretch(i)
			}
			n := len(bundles) - 1
			bundled := n >= 0 && bundles[n].From >= p.From
			if bundled {
				p, bundles = bundles[n], bundles[:n]
			} else {
				i--
			}
			if !yield(p, bundled) {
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

// Spared implements archive.Reports. It spares the window, and an eighth more.
func (r *Reports) Spared(retain int64) uint64 {
	r.surveying.Lock()
	defer r.surveying.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dropPruned()
	room := retain / windowParts
	return r.reach(room + room/8)
}

// Claim implements archive.Reports.
func (r *Reports) Claim(retain int64, cut wal.Loc) (claim archive.Claim) {
	from := r.Spared(retain)
	r.surveying.Lock()
	defer r.surveying.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	blocks := subtract(r.needing(cut, 0), span{To: from})
	if len(blocks) == 0 || !r.current { // See Surveyed.
		return claim
	}
	for p, bundled := range r.newestFirst() {
		if p.loc >= cut || len(intersect(blocks, []span{p.span})) == 0 {
			continue
		}
		claim.Bytes += p.bytes
		if bundled {
			claim.Bundles = append(claim.Bundles, wal.Span{From: p.loc, To: p.end})
		} else {
			claim.Stretches = append(claim.Stretches, wal.Span{From: p.loc, To: p.end})
		}
	}
	newest := r.stretch(len(r.starts))
	claim.Growing = newest.loc < cut && len(r.own(newest.span)) > 0
	claim.Copy = func(position uint64) error { return r.compact(blocks, position) }
	return claim
}

func (r *Reports) compact(blocks []span, position uint64) error {
	bundler := history.Bundler{Store: r.storer(position), TooLarge: func(from, to uint64) { r.lose(span{From: from, To: to + 1}) }}
	for _, s := range blocks {
		// Each gets volumes of its own, since a volume is as young as its newest block.
		if err := cmp.Or(r.walk(s, reading{}, bundler.Write), bundler.Flush(), r.feed.Seal()); err != nil {
			return err
		}
		r.mu.Lock()
		r.apart, r.lost = add(r.apart, s), true
		r.mu.Unlock()
	}
	return nil
}
