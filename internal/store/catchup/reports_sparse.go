package catchup

import (
	"errors"

	"tidewater/internal/set"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
)

// A sparse bundle lacks a checkpoint. Its source may have had no certificate
// for the checkpoint, or may have lied. So once a peer has no holes left to
// fill, the node asks it for each sparse bundle, until it answers.

// nextSparse returns the newest sparse bundle that a peer has not answered for and that is not busy, or the zero place.
func (r *Reports) nextSparse(peer int, busy func(span) bool) (next place) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for p, answered := range r.sparse {
		if !r.shelved(p) {
			delete(r.sparse, p)
		} else if r.current && !answered.Has(peer) && p.From > next.From && !busy(p.span) {
			next = p
		}
	}
	return next
}

// shelved reports whether a bundle has not been replaced, lost or pruned. The caller holds mu.
func (r *Reports) shelved(p place) bool {
	i := r.bundleAbove(p.From)
	return i < len(r.bundles) && r.bundles[i] == p
}

// answered notes that a peer has nothing to add to a sparse bundle. Once none has, no later start asks again.
func (r *Reports) answered(p place, peer int) {
	r.surveying.Lock()
	defer r.surveying.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.shelved(p) {
		return
	}
	r.sparse[p] = r.sparse[p].Or(set.Of(peer))
	if r.sparse[p].Len() == r.genesis.N()-1 {
		p.sparse = false
		r.shelve(p)
		r.index.unsaved = append(r.index.unsaved, p)
		r.save()
	}
}

// mend adds the checkpoints of a peer's bundle to the sparse one that has its first block.
func (r *Reports) mend(donor []byte) error {
	from, _, err := history.BundleRange(donor)
	if err != nil {
		return err
	}
	_, source := r.locate(span{From: from, To: from + 1})
	if !source.sparse {
		return nil
	}
	bundle, err := r.readBundle(source)
	if errors.Is(err, wal.ErrPruned) {
		return nil
	} else if bundle == nil {
		return err
	}
	mended, err := history.Mend(bundle, donor, r.genesis, stubsOf(r.feed, 0))
	if mended == nil {
		return err
	}
	return r.storer(0)(mended)
}
