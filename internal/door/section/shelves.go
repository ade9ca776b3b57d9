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

	mu           sync.Mutex
	present      []*protocol.SectionIndex // by position
	presentBytes int
	past         []pastIndex // the last used last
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
	s.present, s.presentBytes = append(s.present, index), s.presentBytes+index.Size()
	for len(s.present) > maxPresent || len(s.present) > 1 && s.presentBytes > s.limit {
		s.presentBytes -= s.present[0].Size()
		s.present[0], s.present = nil, s.present[1:]
	}
}

// ofPresent returns the index that holds a position, or nil.
func (s *shelves) ofPresent(position uint64) *protocol.SectionIndex {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := sort.Search(len(s.present), func(i int) bool { return s.present[i].To > position }); i < len(s.present) && s.present[i].From <= position {
		return s.present[i]
	}
	return nil
}

// ofPast returns the job that may hold the first planned position. It begins one if there is none.
func (s *shelves) ofPast(planned archive.Range, begin func() *job[*protocol.SectionIndex]) *job[*protocol.SectionIndex] {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := pastIndex{planned: planned}
	if i := slices.IndexFunc(s.past, func(p pastIndex) bool { return p.holds(planned.From) }); i >= 0 {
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
	if index := k.shelves.ofPresent(position); index != nil {
		return index, nil
	}
	// Sections of the past end at multiples of their most calls, so that readers share all but their first.
	const stride = protocol.MaxSectionCalls
	end, boundary := max(k.cutter.end(), position+1), position-position%stride+stride
	for {
		wanted := k.pastJob(party, archive.Range{From: position, To: min(boundary, end)})
		for ahead := boundary; ahead < boundary+uint64(k.ahead)*stride && ahead+stride <= end && k.shelves.ofPresent(ahead) == nil; ahead += stride {
			k.pastJob(party, archive.Range{From: ahead, To: ahead + stride})
		}
		if index, err := wanted.await(ctx); err != nil || position < index.To {
			return index, err
		}
	}
}

// pastJob makes an index of a first part of r, and then begins to gather its votes.
func (k *Keeper) pastJob(party uint32, r archive.Range) *job[*protocol.SectionIndex] {
	return k.shelves.ofPast(r, func() *job[*protocol.SectionIndex] {
		return startFor(&k.jobs, party, func(ctx context.Context) (index *protocol.SectionIndex, _ error) {
			err := k.build(ctx, party, r, func(b *protocol.SectionBuilder, _ protocol.Section) { index = b.Index() })
			if index == nil {
				k.shelves.trimPast(0)
				return nil, err
			}
			k.shelves.trimPast(index.Size())
			k.gatherFor(party, rangeOf(&index.Section), protocol.MaxSectionHops)
			return index, nil
		})
	})
}
