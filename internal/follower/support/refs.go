package support

import (
	"context"
	"net/http"
	"slices"
	"sort"
	"time"

	"tidewater/internal/audit"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

const (
	// searchTime bounds the search for one ref, which reads searchStep entries at a time.
	searchTime = 10 * time.Second
	searchStep = 1 << 16
)

// findRef returns the first entry with a ref. A receipt shows its ref beside its ID, and the two look alike.
// Nothing indexes refs, so it reads the entries of the time that the ref's expiry allows.
func (e *Explainer) findRef(r *http.Request) (any, error) {
	ids, err := parseIDs(r.PathValue("id"), "")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), searchTime)
	defer cancel()
	e.searching.Lock()
	defer e.searching.Unlock()
	size, ends := e.Archive.Size(), ids[0].UnitExpiry()+e.Genesis.Params.MaxExpiry
	from := e.firstSince(audit.LifeBegins(e.Genesis, ids[0]), size)
	for next := from; next < size; next += searchStep {
		if ctx.Err() != nil {
			return nil, protocol.Errorf(protocol.CodeTimeout, "the search for a ref took over %v", searchTime)
		}
		entries, err := e.Archive.Entries(next, min(next+searchStep, size))
		if err != nil {
			return nil, err
		}
		if at := slices.IndexFunc(entries, func(entry protocol.Entry) bool { return entry.Ref == protocol.Ref(ids[0]) }); at >= 0 {
			return entries[at], nil
		}
		if entries[0].Time > ends {
			break
		}
	}
	if from > 0 { // The calls before may be of that time too, unless the last of them is held.
		if _, err := e.Archive.Entries(from-1, from); err != nil {
			return nil, err
		}
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "no call that this follower holds has that ref")
}

// firstSince returns the first held position whose block is no older than since, or else size.
func (e *Explainer) firstSince(since protocol.Stamp, size uint64) uint64 {
	return uint64(sort.Search(int(size), func(position int) bool {
		page, err := e.Archive.ReadAsStored(archive.Range{From: uint64(position), To: size}, 0)
		return err == nil && page.Certificate.Result.Time >= since
	}))
}
