package book

import "math"

// crosses reports whether an order would trade.
func (b *Book) crosses(t *terms) bool {
	makers := b.side(t.Market, !t.Sells)
	return makers.count > 0 && makers.best >= rankOf(t.Price, !t.Sells)
}

// take executes a taker whose delay has ended. Two orders trade only once the later of them has had its delay.
func (b *Book) take(taker *order) {
	b.uncross(taker.Data.Market, taker.Position) // what is left of earlier takers keeps its turn
	b.trade(taker, taker.Position)
	// It may cross makers that came later. To what is left of it they are takers, so its cancel goes before them.
	waits := taker.Data.Quantity > 0 && b.crosses(&taker.Data)
	if waits && !b.NewRules() {
		b.trade(taker, math.MaxUint64)
		waits = false
	}
	if taker.Data.Quantity == 0 {
		b.orders.Close(taker)
	} else if b.rest(taker, released); waits && taker.ID() != 0 && !taker.Withdrawn() { // a full side may have dropped it
		b.orders.Revisit(taker)
	}
}

// revisit matches what is left of a taker with the makers that came while it was held. Any that crossed it after that are held behind it.
func (b *Book) revisit(o *order) { b.uncross(o.Data.Market, o.Data.Arrival/2-1) }

// uncross matches a market's best bid and ask for as long as they cross, and both are up to a position or were takers.
// The one that came to rest last is what is left of a taker, and gets the other's price.
func (b *Book) uncross(market Market, upTo uint64) {
	bids, asks := b.side(market, false), b.side(market, true)
	for bids.count > 0 && asks.count > 0 && bids.best >= ^asks.best {
		taker, maker := b.firstMaker(&bids.levels[len(bids.levels)-1], upTo), b.firstMaker(&asks.levels[len(asks.levels)-1], upTo)
		if taker == nil || maker == nil {
			return
		}
		if taker.Data.Arrival < maker.Data.Arrival {
			taker, maker = maker, taker
		}
		if b.fill(taker, maker); taker.Data.Quantity == 0 {
			b.unrest(taker)
			b.orders.Close(taker)
		}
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
