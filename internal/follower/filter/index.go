package filter

import (
	"context"
	"hash/maphash"
	"sync"

	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// A stretch is the part of the feed that is searched at once. Each begins at a multiple of stretchSize.
const stretchSize = 4096

// A tag is a secret hash of an account. Two accounts may share one.
type tag uint32

type stretch struct {
	tags [stretchSize]tag
	// present has a bit for each tag, so that a search passes over most stretches. Otherwise
	// late readers cost so much more that they never catch up.
	present [stretchSize]byte
}

func (s *stretch) set(position uint64, t tag) {
	s.tags[position%stretchSize] = t
	s.present[t/8%stretchSize] |= 1 << (t % 8)
}

func (s *stretch) mayHave(t tag) bool { return s.present[t/8%stretchSize]&(1<<(t%8)) != 0 }

// Index has the tag of each of the latest positions, in memory, and wakes those who wait for one.
type Index struct {
	seed         maphash.Seed
	maxStretches uint64

	mu        sync.Mutex
	covered   archive.Range
	stretches map[uint64]*stretch // a tag never changes once it is covered
	alarms    map[tag]*alarm
}

// alarm is shared by the readers that wait for a tag.
type alarm struct {
	rung     chan struct{}
	position uint64 // the first with the tag, once it has rung
	readers  int
}

// NewIndex returns an index that begins at from, and keeps about size positions, at 5 bytes each.
func NewIndex(from, size uint64) *Index {
	return &Index{seed: maphash.MakeSeed(), maxStretches: max(size/stretchSize, 1), covered: archive.Range{From: from, To: from},
		stretches: map[uint64]*stretch{}, alarms: map[tag]*alarm{}}
}

func (x *Index) tagOf(account protocol.PublicKey) tag {
	return tag(maphash.Comparable(x.seed, account))
}

// Add takes the next page of the feed, which the archive must hold already.
func (x *Index) Add(page *protocol.Proven) {
	tags := make([]tag, 0, len(page.Entries))
	for _, call := range page.All() {
		tags = append(tags, x.tagOf(call.Account))
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, t := range tags {
		position := x.covered.To
		x.open(position/stretchSize).set(position, t)
		x.covered.To++
		if a := x.alarms[t]; a != nil {
			a.position = position
			close(a.rung)
			delete(x.alarms, t)
		}
	}
}

// Restart makes the index begin anew at a later position. Those who wait go on from its old end, so that none passes over the gap.
func (x *Index) Restart(from uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, a := range x.alarms {
		a.position = x.covered.To
		close(a.rung)
	}
	clear(x.alarms)
	clear(x.stretches)
	x.covered = archive.Range{From: from, To: from}
}

// open returns the last stretch. A new one takes the place of the oldest.
func (x *Index) open(number uint64) *stretch {
	if x.stretches[number] == nil {
		if uint64(len(x.stretches)) == x.maxStretches {
			delete(x.stretches, number-x.maxStretches)
			x.covered.From = (number - x.maxStretches + 1) * stretchSize
		}
		x.stretches[number] = new(stretch)
	}
	return x.stretches[number]
}

func (x *Index) coverage() archive.Range {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.covered
}

// match returns the positions with a tag in part of one stretch, if the index covers that part.
func (x *Index) match(wanted tag, part archive.Range) (positions []uint64, covered bool) {
	x.mu.Lock()
	s, covered := x.stretches[part.From/stretchSize], x.covered.From <= part.From && part.To <= x.covered.To
	possible := covered && s.mayHave(wanted)
	x.mu.Unlock()
	if !possible {
		return nil, covered
	}
	for i, t := range s.tags[part.From%stretchSize:][:part.To-part.From] {
		if t == wanted {
			positions = append(positions, part.From+uint64(i))
		}
	}
	return positions, true
}

// await returns at once if the index has passed from. Otherwise it waits for a tag, or for ctx to end.
// It returns from, moved past what came meanwhile without that tag.
func (x *Index) await(ctx context.Context, wanted tag, from uint64) uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	for from >= x.covered.To && ctx.Err() == nil {
		a := x.alarms[wanted]
		if a == nil {
			a = &alarm{rung: make(chan struct{})}
			x.alarms[wanted] = a
		}
		a.readers++
		x.mu.Unlock()
		select {
		case <-a.rung:
		case <-ctx.Done():
		}
		x.mu.Lock()
		if x.alarms[wanted] != a {
			from = max(from, a.position)
			continue
		}
		if a.readers--; a.readers == 0 {
			delete(x.alarms, wanted)
		}
		from = max(from, x.covered.To)
	}
	return from
}
