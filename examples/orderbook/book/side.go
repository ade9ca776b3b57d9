package book

import (
	"cmp"
	"errors"
	"slices"

	"tidewater/executor"
)

const (
	// maxResting bounds each side of a market.
	maxResting = 10_000
	// Once crowded orders rest in all markets, a side grows only to sureResting. So no flood shuts a market.
	crowded, sureResting = 3_000_000, 500
)

var errSideFull = errors.New("the book is full")

// A level has two queues, each in the order of both arrival and position. So a taker finds the makers from before it at their heads.
const (
	direct   = iota // orders that rested as they came
	released        // what is left of takers
)

type queue struct{ first, last executor.OrderID }

// level is the resting orders at one price.
type level struct {
	rank   uint64
	queues [2]queue
}

// side is the bids or the asks of a market.
type side struct {
	levels []level // by rank, so the best is last
	count  int
	// worst and best repeat the ranks at its ends, which saves reading them.
	worst, best uint64
}

func (s *side) setLevels(levels []level) {
	if s.levels = levels; len(levels) > 0 {
		s.worst, s.best = levels[0].rank, levels[len(levels)-1].rank
	}
}

// rankOf is higher for the better price.
func rankOf(price uint64, sells bool) uint64 {
	if sells {
		return ^price
	}
	return price
}

func (t *terms) rank() uint64 { return rankOf(t.Price, t.Sells) }

func (b *Book) side(market Market, sells bool) *side {
	if sells {
		return &b.sides[market][1]
	}
	return &b.sides[market][0]
}

// guess returns where a rank's level would be if the side's prices were evenly spread. The side must have a level.
func (s *side) guess(rank uint64) int {
	last := len(s.levels) - 1
	worst, best := s.worst, s.best
	switch {
	case rank >= best:
		return last
	case rank <= worst:
		return 0
	}
	return int(float64(rank-worst)/float64(best-worst)*float64(last) + 0.5)
}

// search returns where a rank's level is or belongs. It goes outwards from a guess, which touches less memory.
func (s *side) search(rank uint64) int {
	low, high := 0, 0
	if len(s.levels) > 0 {
		if low = s.guess(rank); s.levels[low].rank == rank {
			return low
		}
		high = low + 1
	}
	for step := 1; low > 0 && s.levels[low].rank > rank; step *= 2 {
		low, high = max(low-step, 0), low
	}
	for step := 1; high < len(s.levels) && s.levels[high-1].rank < rank; step *= 2 {
		low, high = high, min(high+step, len(s.levels))
	}
	at, _ := slices.BinarySearchFunc(s.levels[low:high], rank, func(l level, rank uint64) int { return cmp.Compare(l.rank, rank) })
	return low + at
}

// levelOf returns the index of a rank's level, which it adds if there is none.
func (s *side) levelOf(rank uint64) int {
	at := s.search(rank)
	if at == len(s.levels) || s.levels[at].rank != rank {
		s.setLevels(slices.Insert(s.levels, at, level{rank: rank}))
	}
	return at
}

// rest puts an order that crosses no other on its side. A full side drops its worst order.
func (b *Book) rest(o *order, kind uint8) {
	s := b.side(o.Data.Market, o.Data.Sells)
	full := s.count >= maxResting || s.count >= sureResting && b.resting >= crowded
	if full && o.Data.rank() <= s.worst {
		b.drop(o, errSideFull)
		return
	}
	b.enqueue(o, kind, 2*b.Next()+1-uint64(kind)) // a taker is released just before the call at Next
	if b.tellOrder(o, &event{kind: resting}); full {
		queues := &s.levels[0].queues
		worst := b.orders.Get(queues[direct].last)
		if other := b.orders.Get(queues[released].last); worst == nil || other != nil && other.Data.Arrival > worst.Data.Arrival {
			worst = other
		}
		b.unrest(worst)
		b.drop(worst, errSideFull)
	}
}

func (b *Book) enqueue(o *order, kind uint8, arrival uint64) {
	s := b.side(o.Data.Market, o.Data.Sells)
	at := s.levelOf(o.Data.rank())
	q := &s.levels[at].queues[kind]
	if o.Data.Queue, o.Data.Arrival, o.Data.Before = kind, arrival, q.last; q.last == 0 {
		q.first = o.ID()
	} else {
		b.orders.Get(q.last).Data.After = o.ID()
	}
	q.last = o.ID()
	s.count++
	b.resting++
}

func (b *Book) unrest(o *order) {
	t := &o.Data
	s := b.side(t.Market, t.Sells)
	s.count--
	b.resting--
	if t.Before != 0 {
		b.orders.Get(t.Before).Data.After = t.After
	}
	if t.After != 0 {
		b.orders.Get(t.After).Data.Before = t.Before
	}
	if t.Before != 0 && t.After != 0 {
		return
	}
	at := s.levelOf(t.rank())
	l := &s.levels[at]
	if t.Before == 0 {
		l.queues[t.Queue].first = t.After
	}
	if t.After == 0 {
		l.queues[t.Queue].last = t.Before
	}
	if l.queues == [2]queue{} {
		if s.setLevels(slices.Delete(s.levels, at, at+1)); 4*len(s.levels)+64 < cap(s.levels) {
			s.levels = slices.Clone(s.levels)
		}
	}
}

func (b *Book) rebuildSides() {
	b.sides, b.resting = [markets][2]side{}, 0
	for o := range b.orders.Resting() {
		t := &o.Data
		s := b.side(t.Market, t.Sells)
		s.count++
		b.resting++
		if t.Before != 0 && t.After != 0 {
			continue
		}
		at := s.levelOf(t.rank())
		if q := &s.levels[at].queues[t.Queue]; t.Before == 0 {
			q.first = o.ID()
		}
		if q := &s.levels[at].queues[t.Queue]; t.After == 0 {
			q.last = o.ID()
		}
	}
}
