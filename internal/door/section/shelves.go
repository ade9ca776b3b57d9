package section

import (
	"context"
	"slices"
	"sort"
	"sync"

	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

const (
	// shelfBytes bounds a follower's indexes of the present, and again those of the past. The latest always stays.
	shelfBytes = 192 << 20
	// maxPresent and maxPast bound their number.
	maxPresent, maxPast = 1024, 256
)

// shelves has a follower's indexes.
type shelves struct {
	limit int // in bytes, for each

	mu              sync.Mutex
	present         []presentIndex // by position
	kept, keptBytes int            // of the last of those, which still have their indexes
	past            []pastIndex    // the last used last
}

// presentIndex has no index once there is no room for it.
type presentIndex struct {
	archive.Range
	index *protocol.SectionIndex
}

// pastIndex may come to hold only a first part of what was planned.
type pastIndex struct {
	planned archive.Range
	*job[*protocol.SectionIndex]
}

func (p pastIndex) holds(position uint64) bool {
	if p.ended() {
		return p.err == nil && p.value.From <= position && position < p.value.To
	}
	return p.planned.From <= position && position < p.planned.To
}

func (s *shelves) addPresent(index *protocol.SectionIndex) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.present = append(s.present, presentIndex{rangeOf(&index.Section), index})
	s.kept, s.keptBytes = s.kept+1, s.keptBytes+index.Size()
	for ; s.kept > maxPresent || s.kept > 1 && s.keptBytes > s.limit; s.kept-- {
		oldest := &s.present[len(s.present)-s.kept]
		s.keptBytes, oldest.index = s.keptBytes-oldest.index.Size(), nil
	}
	s.present = s.present[max(len(s.present)-memoSize, 0):]
}

// ofPresent returns what the cutter made of a position, or zero.
func (s *shelves) ofPresent(position uint64) presentIndex {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := sort.Search(len(s.present), func(i int) bool { return s.present[i].To > position }); i < len(s.present) && s.present[i].From <= position {
		return s.present[i]
	}
	return presentIndex{}
}

// ofPast returns a job that may come to hold a position. If there is none, it begins the planned one.
func (s *shelves) ofPast(position uint64, planned archive.Range, begin func() *job[*protocol.SectionIndex]) *job[*protocol.SectionIndex] {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := pastIndex{planned: planned}
	if i := slices.IndexFunc(s.past, func(p pastIndex) bool { return p.holds(position) }); i >= 0 {
		found = s.past[i]
		s.past = slices.Delete(s.past, i, i+1)
	} else if found.job = begin(); found.failed() {
		return found.job
	}
	s.past = append(s.past, found)
	return found.job
}

// trimPast makes room for an index that is about to be finished. The limits on jobs bound the unfinished ones.
func (s *shelves) trimPast(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	count := 1
	slices.Reverse(s.past)
	s.past = slices.DeleteFunc(s.past, func(p pastIndex) bool {
		if !p.ended() || p.err != nil {
			return p.failed()
		}
		count, bytes = count+1, bytes+p.value.Size()
		return count > maxPast || bytes > s.limit
	})
	slices.Reverse(s.past)
}

// indexAt returns an index that holds a position, once there is one.
func (k *Keeper) indexAt(ctx context.Context, party uint32, position uint64) (*protocol.SectionIndex, error) {
	if err := k.cutter.pass(ctx, position); err != nil {
		return nil, err
	}
	if index := k.shelves.ofPresent(position).index; index != nil {
		return index, nil
	}
	for {
		planned := k.plan(position)
		wanted := k.pastJob(party, position, planned)
		for range k.ahead {
			next := planned.To
			if planned = k.plan(next); planned.To >= k.cutter.end() || k.shelves.ofPresent(next).index != nil {
				break
			}
			k.pastJob(party, next, planned)
		}
		if index, err := wanted.await(ctx); err != nil || position < index.To {
			return index, err
		}
	}
}

// plan returns the section of the past in which to put a position. That is the cutter's if there was one, whose votes
// cost operators nothing more. Others end at multiples of their most calls, so that readers share all but their first.
func (k *Keeper) plan(position uint64) archive.Range {
	if cut := k.shelves.ofPresent(position).Range; cut.To > position && len(k.config.Archive.Holes(cut)) == 0 {
		return cut
	}
	const stride = protocol.MaxSectionCalls
	return archive.Range{From: position, To: min(position-position%stride+stride, max(k.cutter.end(), position+1))}
}

// pastJob makes an index of a first part of r, and then begins to gather its votes.
// Readers hold an index while they wait for those, on the shelves or not, so slow operators must slow the making.
func (k *Keeper) pastJob(party uint32, position uint64, r archive.Range) *job[*protocol.SectionIndex] {
	return k.shelves.ofPast(position, r, func() *job[*protocol.SectionIndex] {
		return startFor(&k.jobs, party, func(ctx context.Context) (index *protocol.SectionIndex, _ error) {
			end, err := k.unsigned.Await(ctx, party)
			if err != nil {
				return nil, err
			}
			err = k.build(ctx, party, r, func(b *protocol.SectionBuilder, _ protocol.Section) { index = b.Index() })
			if index == nil {
				end()
				k.shelves.trimPast(0)
				return nil, err
			}
			k.shelves.trimPast(index.Size())
			votes := k.gatherFor(party, rangeOf(&index.Section), protocol.MaxSectionHops)
			go func() { <-votes.done; end() }()
			return index, nil
		})
	})
}
