package catchup

import (
	"slices"
	"sort"

	"tidewater/internal/store/wal"
)

// weigh raises due, and records as left out what no more bundles are fetched for. The caller holds both locks.
func (r *Reports) weigh() {
	if r.retain <= 0 {
		return
	}
	r.due, r.dueAt = max(r.due, r.reach(r.retain/windowParts)), r.progress()
	if enough := r.enoughFrom(); enough > r.floor {
		r.floor, r.lost = enough, true
	}
}

// progress rises with each byte that is surveyed or stored. The caller holds both locks.
func (r *Reports) progress() int64 { return int64(r.surveyed) + r.stored }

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
	if r.log.Size() < r.retain {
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

// needing returns the held blocks that cannot be read without the log below an address, or the
// feed below a position. The caller holds mu.
func (r *Reports) needing(cut wal.Loc, position uint64) []span {
	var blocks []span
	if i := sort.Search(len(r.starts), func(i int) bool { return r.starts[i].loc >= cut }); cut > 0 && i < len(r.starts) {
		blocks = r.own(span{To: r.starts[i].From})
	} else if cut > 0 {
		blocks = r.own(span{To: r.top + 1})
	}
	for _, p := range r.bundles {
		if p.loc < cut || p.loc >= wal.FirstVolume && p.needs < position {
			blocks = append(blocks, p.span)
		}
	}
	return intersect(common([][]span{blocks}, 1), r.held)
}

// dropPruned forgets what has left the disk. If retention took it, all older blocks go too, as far as
// they are not due. If not, it is damage. The caller holds both locks.
func (r *Reports) dropPruned() {
	deletions := r.log.Deletions() // First, since the floor rises before a file goes.
	if deletions == r.deletions {
		return
	}
	var first wal.Loc
	if r.log.Pruned() {
		first = r.log.First()
	}
	r.weigh()
	r.starts = slices.DeleteFunc(r.starts, func(p place) bool { return p.loc < first })
	if first == 0 || len(r.starts) > 0 {
		r.deletions = deletions
	}
	pruned := r.feed.Floor()
	gone, floor := r.needing(first, pruned.Position), max(r.floor, pruned.Height)
	if r.retain > 0 && 0 < first && first <= r.log.PrunedBelow() {
		floor = max(floor, r.stretch(0).To, hull(gone).To)
	} else if first > r.log.PrunedBelow() {
		r.damaged = Union(slices.Concat(r.damaged, gone))
	}
	if r.log.Size() >= r.retain { // Or else the setting has risen.
		gone = add(gone, span{To: min(pruned.Height, r.due)})
	}
	before := count(r.held)
	r.held = without(r.held, gone)
	r.floor, r.lost = floor, r.lost || floor > r.floor || count(r.held) < before
	r.apart = intersect(r.apart, r.held)
	r.dropUnheldBundles()
}

func (r *Reports) dropUnheldBundles() {
	r.bundles = slices.DeleteFunc(r.bundles, func(p place) bool {
		return !slices.ContainsFunc(r.held, func(s span) bool { return s.From < p.To && p.From < s.To })
	})
}

// Surveyed implements archive.Reports. A log without bundles lies in order, so its oldest file can go unread.
func (r *Reports) Surveyed(exactly, wait bool) (bool, error) {
	for {
		if _, err := r.Survey(); err != nil {
			return false, err
		}
		if _, current := r.Top(); current || !exactly && r.inOrder() {
			return true, nil
		} else if !wait {
			return false, nil
		}
	}
}

func (r *Reports) inOrder() bool {
	r.surveying.Lock()
	defer r.surveying.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.index.spoilt && len(r.bundles) == 0
}

// Reach implements archive.Reports.
func (r *Reports) Reach(cut wal.Loc, position uint64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return hull(r.needing(cut, position)).To
}

// applyRetention moves the window on, and forgets what has been deleted. The caller holds both locks.
func (r *Reports) applyRetention() {
	if r.dueAt == 0 || r.progress()-r.dueAt > r.retain/64 {
		r.weigh()
	}
	r.dropPruned()
}
