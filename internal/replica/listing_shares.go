package replica

import (
	"container/heap"
	"slices"

	"tidewater/internal/core/pool"
)

// shares says who has the most of the bundles that are held: which owner, and which of its sources.
type shares struct {
	all      share // whose parts are the owners'
	byOwner  map[owner]*share
	bySource map[*pool.Source]*share
}

// owner is a lane, or the address of some connections.
type owner struct {
	word    *pool.Source
	address uint32
}

// share is a source's bundles, or an owner's sources.
type share struct {
	heldList
	parts ranking
	bytes int

	owner owner
	whole *share
	place int // among whole's parts
}

func (s *shares) add(b *heldBundle) {
	if s.bySource == nil {
		s.byOwner, s.bySource = map[owner]*share{}, map[*pool.Source]*share{}
	}
	if b.share = s.bySource[b.source]; b.share == nil {
		owner := owner{address: b.source.Address}
		if b.arrival == nil {
			owner.word, owner.address = b.source, 0
		}
		if s.byOwner[owner] == nil {
			s.byOwner[owner] = s.all.newPart(owner)
		}
		b.share = s.byOwner[owner].newPart(owner)
		s.bySource[b.source] = b.share
	}
	b.share.push(b, inShare)
	b.share.charge(b.bytes)
}

func (s *shares) remove(b *heldBundle) {
	sent, owned := b.share, b.share.whole
	sent.remove(b, inShare)
	sent.charge(-b.bytes)
	if sent.first != nil {
		return
	}
	heap.Remove(&owned.parts, sent.place)
	delete(s.bySource, b.source)
	if len(owned.parts) == 0 {
		heap.Remove(&s.all.parts, owned.place)
		delete(s.byOwner, owned.owner)
	}
}

// largest returns the largest source of the owner that has the most. Something must be held.
func (s *shares) largest() *share { return s.all.parts[0].parts[0] }

func (s *share) newPart(owner owner) *share {
	part := &share{owner: owner, whole: s}
	heap.Push(&s.parts, part)
	return part
}

func (s *share) charge(bytes int) {
	for ; s.whole != nil; s = s.whole {
		s.bytes += bytes
		heap.Fix(&s.whole.parts, s.place)
	}
}

// ranking is a heap of shares, the largest first.
type ranking []*share

func (r *ranking) Len() int           { return len(*r) }
func (r *ranking) Less(i, j int) bool { return (*r)[i].bytes > (*r)[j].bytes }

func (r *ranking) Swap(i, j int) {
	all := *r
	all[i], all[j] = all[j], all[i]
	all[i].place, all[j].place = i, j
}

func (r *ranking) Push(value any) {
	s := value.(*share)
	s.place, *r = len(*r), append(*r, s)
}

func (r *ranking) Pop() any {
	last := (*r)[len(*r)-1]
	*r = slices.Delete(*r, len(*r)-1, len(*r))
	return last
}
