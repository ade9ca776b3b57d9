package book

import "math"

// crosses reports whether an order would trade.
func (b *Book) crosses(t *terms) bool {
	makers := b.side(t.Market, !t.Sells)
	return makers.count > 0 && makers.best >= rankOf(t.Price, !t.Sells)
}

// take executes a taker whose delay has ended.
func (b *Book) take(taker *order) {
	// Makers that came later go last, or its trader could back out with a better offer of its own.
	b.trade(taker, taker.Position)
	// To what is left of it they are takers, so its cancel goes before them. The executor applies that as soon as it rests.
	if !taker.Withdrawn() || taker.Data.Quantity == 0 || !b.crosses(&taker.Data) || !b.NewRules() {
		b.trade(taker, math.MaxUint64)
	}
	if taker.Data.Quantity > 0 {
		b.rest(taker, released)
	} else {
		b.orders.Close(taker)
	}
}

// trade matches a taker with the makers up to a position, best first.
func (b *Book) trade(taker *order, upTo uint64) {
	makers, limit := b.side(taker.Data.Market, !taker.Data.Sells), rankOf(taker.Data.Price, !taker.Data.Sells)
	for at := len(makers.levels) - 1; at >= 0 && taker.Data.Quantity > 0 && makers.levels[at].rank >= limit; {
		maker, levels := b.firstMaker(&makers.levels[at], upTo), len(makers.levels)
		if maker != nil {
			b.fill(taker, maker)
		}
		if maker == nil || len(makers.levels) < levels {
			at--
		}
	}
}

// firstMaker returns the order of a level that came to rest first, among those up to a position. Takers
// are released in their order, so what is left of one is always from before the next.
func (b *Book) firstMaker(l *level, upTo uint64) *order {
	first, other := b.orders.Get(l.queues[direct].first), b.orders.Get(l.queues[released].first)
	if first == nil || first.Position > upTo || other != nil && other.Data.Arrival < first.Data.Arrival {
		return other
	}
	return first
}

func (b *Book) fill(taker, maker *order) {
	if maker.Data.Quantity <= taker.Data.Quantity {
		b.orders.Prefetch(maker)
	}
	quantity := min(taker.Data.Quantity, maker.Data.Quantity)
	taker.Data.Quantity -= quantity
	maker.Data.Quantity -= quantity
	if b.tellTrade(taker, maker, quantity); maker.Data.Quantity == 0 {
		b.unrest(maker)
		b.orders.Close(maker)
	}
}
