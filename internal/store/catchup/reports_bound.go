package catchup

import (
	"cmp"
	"slices"
	"sort"

	"tidewater/internal/core/ledger"
	"tidewater/internal/store/history"
)

// Bundles counts the bundles in which fetched and compacted reports are held.
func (r *Reports) Bundles() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.bundles)
}

// OldestBound returns that of the oldest checkpoint in a bundle whose window begins at or above a position.
// If it finds none, the bound rules nothing out. With an error, there may be an older one.
func (r *Reports) OldestBound(first uint64) (oldest ledger.Bound, err error) {
	r.mu.Lock()
	bundles := slices.Clone(r.bundles)
	r.mu.Unlock()
	end := len(bundles) // Those from here on have none that is older.
	_ = sort.Search(end, func(i int) bool {
		for _, bundle := range bundles[i:end] { // Under load, most have no checkpoint.
			bounds, failure := r.boundsIn(bundle)
			if at := slices.IndexFunc(bounds, func(b ledger.Bound) bool { return b.From >= first }); at >= 0 {
				oldest = bounds[at]
				break
			} else if err = cmp.Or(err, failure); len(bounds) > 0 || failure != nil {
				return false
			}
		}
		end = i
		return true
	})
	return oldest, err
}

func (r *Reports) boundsIn(bundle place) (bounds []ledger.Bound, err error) {
	data, err := r.readBundle(bundle)
	for _, encoded := range history.Checkpoints(data) {
		if checkpoint, err := ledger.DecodeCheckpoint(encoded); err == nil {
			bounds = append(bounds, ledger.BoundOf(checkpoint))
		}
	}
	return bounds, err
}
