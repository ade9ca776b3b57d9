package catchup

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"tidewater/internal/set"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func placeOf(b archive.Bundle) place {
	return place{span: b.Blocks, loc: b.Record.From, end: b.Record.To, bytes: int64(b.Weight), needs: b.Needs, sparse: b.Sparse}
}

// narrowed returns the part of a bundle that has some of its blocks.
func (p place) narrowed(s span) place {
	p.span, p.bytes = s, p.bytes*int64(s.To-s.From)/int64(p.To-p.From)
	return p
}

// shelve notes a bundle. Where two overlap the later counts, as the earlier was damaged, sparse or compacted.
func (r *Reports) shelve(p place) {
	var parts []place
	first, free := r.bundleAbove(p.From), []span{p.span}
	last := first
	for ; last < len(r.bundles) && r.bundles[last].From < p.To; last++ {
		other := r.bundles[last]
		if other.loc > p.loc {
			parts, free = append(parts, other), subtract(free, other.span)
			continue
		}
		for _, rest := range subtract([]span{other.span}, p.span) {
			parts = append(parts, other.narrowed(rest))
		}
	}
	for _, s := range free {
		parts = append(parts, p.narrowed(s))
	}
	slices.SortFunc(parts, byFirstBlock)
	r.bundles = slices.Replace(r.bundles, first, last, parts...)
	for _, part := range parts {
		if _, known := r.sparse[part]; part.sparse && !known {
			r.sparse[part] = set.Set{}
		}
	}
}

// shelveLogged is shelve for a bundle that an earlier release put in the log.
func (r *Reports) shelveLogged(p place) {
	if r.shelve(p); p.loc >= r.log.First() {
		r.feed.NoteLogged(p.span)
	}
}

func byFirstBlock(a, b place) int { return cmp.Compare(a.From, b.From) }

// bundleAbove returns the index of the first bundle that ends above a height.
func (r *Reports) bundleAbove(height uint64) int {
	return sort.Search(len(r.bundles), func(i int) bool { return r.bundles[i].To > height })
}

// loadVolumes takes in the volumes' bundles. The index lists only those for which no peer is to be asked again.
func (r *Reports) loadVolumes(settled map[wal.Loc]bool) {
	var places []place
	var spans []span
	leftOut := r.feed.LeftOut()
	for _, b := range r.feed.Bundles() {
		if !slices.ContainsFunc(leftOut, func(s span) bool { return s.From <= b.Needs && b.Needs < s.To }) {
			b.Sparse = b.Sparse && !settled[b.Record.From]
			places, spans = append(places, placeOf(b)), append(spans, b.Blocks)
		}
	}
	slices.SortFunc(places, byFirstBlock)
	for _, p := range places {
		r.shelve(p)
	}
	r.apart = common([][]span{spans}, 1)
	r.held = common([][]span{r.held, r.apart}, 1)
	r.damaged = Union(slices.Concat(r.damaged, r.feed.LostBlocks()))
}

// stubsOf returns the stubs of a feed's own disk, from a position on.
func stubsOf(feed *archive.Archive, from uint64) *history.Stubs {
	return &history.Stubs{Find: feed.Find, From: from, To: math.MaxUint64, Read: func(from, to uint64) (*protocol.Proven, error) {
		return feed.ReadUnits(span{From: from, To: to})
	}}
}

// condense returns a bundle as a volume has it. Like a run in the log, it counts half of the bodies that it lists.
func condense(bundle []byte, blocks []history.Block, g *protocol.Genesis, stubs *history.Stubs) (archive.Bundle, []byte, error) {
	c, err := history.Condense(bundle, blocks, g, stubs)
	if err != nil {
		return archive.Bundle{}, nil, err
	}
	from, to, _ := history.BundleRange(bundle) // Condense has read it.
	return archive.Bundle{Blocks: span{From: from, To: to + 1}, Needs: c.Needs, Weight: uint64(len(c.Data) + c.BodyBytes/2), Sparse: history.Sparse(bundle)}, c.Data, nil
}

// storer returns what stores verified bundles, so that they need no position below one. It returns once their blocks are held.
func (r *Reports) storer(position uint64) func(bundle []byte) error {
	store := r.decodedStorer(position, r.feed.StoreBundle)
	return func(bundle []byte) error { return store(bundle, nil) }
}

// decodedStorer is storer for a caller that may have a bundle's blocks. put writes to the draft.
func (r *Reports) decodedStorer(position uint64, put func(archive.Bundle, []byte) (archive.Bundle, error)) func(bundle []byte, blocks []history.Block) error {
	stubs := stubsOf(r.feed, position)
	return func(bundle []byte, blocks []history.Block) error {
		stubs.From = max(stubs.From, r.feed.Floor().Position)
		b, data, err := condense(bundle, blocks, r.genesis, stubs)
		if err == nil {
			b, err = put(b, data)
		}
		if err == nil {
			r.noteStored(placeOf(b))
			_, err = r.Survey()
		}
		return err
	}
}

func (r *Reports) noteStored(p place) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.needs < r.feed.Floor().Position {
		return // Retention has passed meanwhile, so the blocks stay a hole.
	}
	r.apart = common([][]span{r.apart, without([]span{p.span}, r.held)}, 1)
	r.unsealed, r.stored = append(r.unsealed, p), r.stored+p.bytes
	r.shelve(p)
	r.hold(p.span)
}

// sealIfWhole makes what was fetched durable, if no more is to come.
func (r *Reports) sealIfWhole() error {
	if len(r.missing()) > 0 || r.undurable() == 0 {
		return nil
	}
	r.mu.Lock()
	r.lost = true
	r.mu.Unlock()
	return r.feed.Seal()
}

// undurable counts the fetched blocks that a crash would lose.
func (r *Reports) undurable() (blocks uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unsealed = slices.DeleteFunc(r.unsealed, func(p place) bool { return r.feed.Durable(p.loc) })
	for _, p := range r.unsealed {
		blocks += p.To - p.From
	}
	return blocks
}
