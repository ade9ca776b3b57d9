package book

import (
	"cmp"
	"errors"
	"slices"

	"tidewater/executor"
)

const (
	// maxResting bounds the orders of a side that no other can push out. As many spare places go to the best of those that come later.
	maxResting = 10_000
	// Once crowded orders rest in all markets, both kinds grow only to sureResting. So no flood shuts a market.
	crowded, sureResting = 3_000_000, 500
)

var errSideFull = errors.New("the book is full")

// A level has two queues, each in the order of both arrival and position. So a taker finds the makers from before it at their heads.
const (
	direct   = iota // orders that rested as they came
	released        // what is left of takers
)

// spare is added to the Queue of an order that has a spare place.
const spare = 0x80

func (t *terms) queue() uint8 { return t.Queue &^ spare }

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
	spares []executor.OrderID // the worst first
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

func (b *Book) isFull(count int) bool {
	return count >= maxResting || count >= sureResting && b.resting >= crowded
}

// rest puts an order on its side. Orders cost nothing, so a flood must neither push out those that came before it, nor shut out better ones.
func (b *Book) rest(o *order, kind uint8) {
	s := b.side(o.Data.Market, o.Data.Sells)
	b.promoteSpares(s)
	var worst *order
	full := b.isFull(s.count - len(s.spares))
	if full && !b.NewRules() {
		worst, full = b.worstOf(s), false
	} else if full && b.isFull(len(s.spares)) {
		worst = b.orders.Get(s.spares[0])
	}
	if worst != nil && o.Data.rank() <= worst.Data.rank() {
		b.drop(o, errSideFull)
		return
	}
	if b.enqueue(o, kind, 2*b.Next()+1-uint64(kind)); full { // a taker is released just before the call at Next
		o.Data.Queue |= spare
		s.spares = slices.Insert(s.spares, b.placeAmongSpares(s, o), o.ID())
	}
	if b.tellOrder(o, &event{kind: resting}); worst != nil {
		b.unrest(worst)
		b.drop(worst, errSideFull)
	}
}

// promoteSpares gives the safe places that have come free to the best spare orders, so that no new order takes them first.
func (b *Book) promoteSpares(s *side) {
	for last := len(s.spares) - 1; last >= 0 && !b.isFull(s.count-len(s.spares)); last-- {
		b.orders.Get(s.spares[last]).Data.Queue &^= spare
		s.spares = s.spares[:last]
	}
}

// worstOf returns the order that a full side dropped under release 0.7.0.
func (b *Book) worstOf(s *side) *order {
	queues := &s.levels[0].queues
	worst := b.orders.Get(queues[direct].last)
	if other := b.orders.Get(queues[released].last); worst == nil || other != nil && other.Data.Arrival > worst.Data.Arrival {
		return other
	}
	return worst
}

func (b *Book) compareSpare(id executor.OrderID, o *order) int {
	other := b.orders.Get(id)
	return cmp.Or(cmp.Compare(other.Data.rank(), o.Data.rank()), cmp.Compare(o.Data.Arrival, other.Data.Arrival), cmp.Compare(o.Position, other.Position))
}

func (b *Book) placeAmongSpares(s *side, o *order) int {
	at, _ := slices.BinarySearchFunc(s.spares, o, b.compareSpare)
	return at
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
	if b.resting--; t.Queue&spare != 0 {
		at := b.placeAmongSpares(s, o)
		s.spares = slices.Delete(s.spares, at, at+1)
	}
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
		l.queues[t.queue()].first = t.After
	}
	if t.After == 0 {
		l.queues[t.queue()].last = t.Before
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
		if b.resting++; t.Queue&spare != 0 {
			s.spares = slices.Insert(s.spares, b.placeAmongSpares(s, o), o.ID())
		}
		if t.Before != 0 && t.After != 0 {
			continue
		}
		at := s.levelOf(t.rank())
		if q := &s.levels[at].queues[t.queue()]; t.Before == 0 {
			q.first = o.ID()
		}
		if q := &s.levels[at].queues[t.queue()]; t.After == 0 {
			q.last = o.ID()
		}
	}
}
