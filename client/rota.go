package client

// rota chooses the node that a feed is read from. Trying each in turn finds an
// honest one, but far nodes may be too slow for a burst, and the reader would lose
// more on every try. So after each node that does worse comes the best so far.
type rota struct {
	tried set // nodes that have failed since the feed was last seen to be well

	fastest *link   // of those
	pace    float64 // what it gave: seconds of the feed in a second
	back    bool    // it has the next turn
}

// next returns nil once every node has been tried.
func (r *rota) next(ranked []*link) *link {
	if r.back && r.fastest.up {
		return r.fastest
	}
	return best(ranked, r.tried)
}

// failed ends a node's turn. The pace is zero unless its only fault was to lag.
func (r *rota) failed(l *link, pace float64) {
	r.tried.add(l.number)
	if l == r.fastest || pace > r.pace {
		r.fastest, r.pace = l, pace
	}
	r.back = l != r.fastest && r.pace > worthReturning
}

// worthReturning is the least pace for which a node gets a second turn.
const worthReturning = 0.5
