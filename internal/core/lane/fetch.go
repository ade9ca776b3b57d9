package lane

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"tidewater/protocol"
)

const (
	// patience is how long a segment that others hold may take to arrive by itself.
	patience = 40 * time.Millisecond
	// A request is repeated, to other holders, after firstRetry and then ever
	// more slowly.
	firstRetry = 100 * time.Millisecond
	lastRetry  = 800 * time.Millisecond
	// A growing lane will probably bring what a block needs, unless it is on
	// another branch. The node waits up to longPatience for that.
	longPatience = 250 * time.Millisecond
	// needLasts is how long a need stands unless it is stated again.
	needLasts = time.Second
	// blockFirst is how many attempts a lane's gap yields to what a block needs.
	blockFirst = 4
	// spareSpan is how many heights are asked for that may well come twice, or fewer if those would list over spareTxs.
	spareSpan = 16
	spareTxs  = 4096
)

// Request asks a peer for the segments of a lane with heights in [From, To].
type Request struct {
	Peer, Lane int
	From, To   uint64
	// Blocking says that the asker cannot judge or order a block without them.
	Blocking bool
	// Tip, unless zero, is the hash of the one at To. Only it and its ancestors are wanted.
	Tip protocol.Hash

	least uint64 // Before leaves it this height
	lean  uint64 // and so many fewer than spareSpan
}

// Before shortens a request for a range so that it ends below height, from
// which the node already has the segments. The request keeps a few
// heights in any case.
func (q Request) Before(height uint64) Request {
	if q.Tip == (protocol.Hash{}) {
		q.To = min(q.To, max(height-1, q.From+spareSpan-q.lean-1, q.least))
	}
	return q
}

// fetch is the search for one lane's missing segments.
type fetch struct {
	// A block needs the heights in (base, needed], and the highest that is not
	// held has the hash missing.
	base, needed uint64
	missing      protocol.Hash
	holder       int
	neededAt     time.Duration
	blockedAt    time.Duration // when the lane last began to hold up a block

	from  uint64        // the first height that was missing at the last look
	due   time.Duration // when to ask for it
	tries int
	// rounds counts all its requests, whether or not they helped.
	rounds int
}

func (l *Lanes) need(lane int, base, height uint64, hash protocol.Hash, holder int) {
	f := &l.chains[lane].fetch
	if !l.blocked(lane) {
		// Nobody may have had the segments while it backed off, and now somebody does.
		f.blockedAt, f.due, f.tries = l.now.Since, min(f.due, l.now.Since+firstRetry), min(f.tries, 1)
	} else if f.needed < height && l.now.Since-f.neededAt < firstRetry {
		return // an earlier block's need comes first
	}
	f.base, f.needed, f.missing, f.holder, f.neededAt = base, height, hash, holder, l.now.Since
}

// found moves the search down to the parent of the segment that it was for.
func (f *fetch) found(s *Segment) {
	if s.Hash == f.missing && !s.Restarts() && s.Height > f.base+1 {
		f.needed, f.missing = s.Height-1, s.Parent
	}
}

// Answer yields the requested segments that this node holds: in rising order,
// or from the request's Tip down. It includes abandoned segments only if the
// request is Blocking.
func (l *Lanes) Answer(q Request) iter.Seq[*Segment] {
	return func(yield func(*Segment) bool) {
		c := &l.chains[q.Lane]
		if q.Tip == (protocol.Hash{}) {
			restart := c.lastRestart(c.final.Height, c.have.Height)
			for _, s := range l.From(q.Lane, q.From) {
				abandoned := restart != nil && s.Height > c.final.Height && s.Height < restart.Height
				if s.Height > q.To || (q.Blocking || !abandoned) && !yield(s) {
					return
				}
			}
			return
		}
		for s := c.find(q.To, q.Tip); s != nil && s.Height >= q.From && yield(s); {
			s = c.find(s.Height-1, s.Parent)
		}
	}
}

// blocked reports whether a block waits for a lane. Every block that is still of use extends the checkpoint that set the floor.
func (l *Lanes) blocked(lane int) bool {
	c := &l.chains[lane]
	if c.fetch.needed <= c.floor || l.now.Since-c.fetch.neededAt > needLasts {
		return false
	}
	if c.fetch.missing == (protocol.Hash{}) {
		return c.have.Height < c.fetch.needed
	}
	return c.find(c.fetch.needed, c.fetch.missing) == nil
}

// Requests returns what to ask for now. unread is how far the node is behind in
// reading its peers. Call it every few milliseconds.
func (l *Lanes) Requests(unread time.Duration) (requests []Request) {
	for lane := range l.chains {
		c := &l.chains[lane]
		gap := l.gap(lane)
		gap.lean = c.lean()
		want := gap
		if want.Blocking = l.blocked(lane); want.Blocking {
			// Later blocks are likely to need what follows, and a restart may jump to any height.
			want.To = maxHeight
			if want.From > c.fetch.needed || want.From <= c.fetch.base || c.forked() {
				want.From = c.fetch.base + 1
			}
		}
		// A leader can name a tip that does not exist. If the search for it kept the
		// lane from growing, its author would seem silent, and with no quorum heard
		// nobody would blame that leader.
		covered := want.From == gap.From && want.To >= gap.To
		if l.due(&c.mend, gap, unread) && c.mend.tries > blockFirst && !covered {
			for _, gap.Peer = range l.holders(gap, &c.mend) {
				requests = append(requests, gap)
			}
		}
		if l.due(&c.fetch, want, unread) {
			// If the last round did not help, the segments here may belong to a chain
			// that a restart has abandoned.
			if c.fetch.tries > 1 {
				if want.least = want.To; want.Blocking {
					want.least = c.fetch.needed
				}
			}
			peers, ahead := l.holders(want, &c.fetch), want
			// Heights do not tell branches apart, and those of other branches can fill an answer.
			if f := &c.fetch; want.Blocking && f.missing != (protocol.Hash{}) && (c.forked() || l.attempt(want, f)%2 == 1) {
				want.From, want.To, want.Tip = f.base+1, f.needed, f.missing
			}
			for i, peer := range peers {
				// One holder sends a long range, and they take turns, so that none can hold it back.
				end := ahead.From
				if i == c.fetch.rounds%len(peers) {
					end = c.heldFrom(ahead.From)
				}
				want.Peer, ahead.Peer = peer, peer
				requests = append(requests, want.Before(end))
				// The blocks behind this one take the same branch, and cannot each wait a round trip.
				// At the end of the lane held here, what follows comes by itself.
				if want != ahead && (c.forked() || ahead.From != gap.From) {
					requests = append(requests, ahead.Before(end))
				}
			}
			c.fetch.rounds++
		}
	}
	return requests
}

// lean is Request.lean. In a burst, spareSpan segments are a whole answer. Blocks on a forked lane's other branch need every one.
func (c *chain) lean() uint64 {
	if len(c.segments) == 0 || c.forked() {
		return 0
	}
	each := max(c.segments[len(c.segments)-1].Txs, 1)
	return spareSpan - uint64(min(max(spareTxs/each, 1), spareSpan))
}

// heldFrom returns the first height from one on that need not be fetched, as far as heights can tell.
func (c *chain) heldFrom(height uint64) uint64 {
	if held := from(c.segments, height+1); len(held) > 0 && !c.forked() {
		return held[0].Height
	}
	return maxHeight + 1
}

// gap returns the heights that a lane lacks here, whatever blocks need.
func (l *Lanes) gap(lane int) Request {
	c := &l.chains[lane]
	gap := Request{Lane: lane, From: max(c.have.Height+1, c.least)}
	switch {
	case lane == l.self, l.out(lane) && c.forked():
	case l.out(lane):
		gap.To = l.ackedBy(lane, l.g.F()+1)
	case c.next(c.have) == nil:
		gap.To = max(l.ackedBy(lane, 1), c.announced)
		if c.latest != nil {
			gap.To = max(gap.To, c.latest.Height)
		}
	}
	return gap
}

func (l *Lanes) due(f *fetch, want Request, unread time.Duration) bool {
	if want.From > want.To {
		f.from, f.tries = 0, 0
		return false
	}
	if overdue := want.Blocking && l.now.Since-f.blockedAt > longPatience; want.From != f.from && (f.tries > 0 || !overdue) {
		// After a fetch that helped, the rest is unlikely to come by itself.
		if f.due = l.now.Since; f.tries == 0 {
			f.due += patience
		}
		f.from, f.tries = want.From, 0
	}
	if l.now.Since-unread < f.due {
		return false
	}
	f.due = l.now.Since + min(firstRetry<<min(f.tries/2, 8), lastRetry)
	f.tries++
	return true
}

// attempt counts the earlier requests that did not help. If the lane is growing
// on another branch, every request seems to help, so the time that a block has
// waited counts too.
func (l *Lanes) attempt(want Request, f *fetch) int {
	if !want.Blocking {
		return f.tries - 1
	}
	return max(f.tries-1, int((l.now.Since-f.blockedAt)/lastRetry))
}

// holders picks whom to ask: at first the two nearest peers that say they have
// the segments, then the others in turn.
func (l *Lanes) holders(want Request, f *fetch) []int {
	peers := slices.DeleteFunc(l.Nearest(), func(peer int) bool {
		return peer != want.Lane && l.ackOf(peer, want.Lane) < want.From
	})
	var picked []int
	attempt := l.attempt(want, f)
	for i := range min(2, len(peers)) {
		picked = append(picked, peers[(2*attempt+i)%len(peers)])
	}
	if want.Blocking {
		// A block's voters all hold it, whatever their acks say.
		holder := (f.holder + attempt) % len(l.chains)
		if holder != l.self && !slices.Contains(picked, holder) {
			picked = append(picked, holder)
		}
	}
	return picked
}

// Nearest returns the other operators, by their standing, and then those whose lanes are freshest here first.
func (l *Lanes) Nearest() (peers []int) {
	for peer := range l.chains {
		if peer != l.self {
			peers = append(peers, peer)
		}
	}
	slices.SortStableFunc(peers, func(a, b int) int {
		return cmp.Or(cmp.Compare(l.standing.Grade(a), l.standing.Grade(b)), cmp.Compare(l.Frontier(b), l.Frontier(a)))
	})
	return peers
}
