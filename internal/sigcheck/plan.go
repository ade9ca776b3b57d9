package sigcheck

import (
	"cmp"
	"slices"

	"tidewater/internal/pool"
	"tidewater/protocol"
)

const (
	maxClasses = 128
	// A peer's coverage is the running share of its words that were right and in
	// time. It falls over about 8 blocks and recovers four times more slowly, so
	// a peer gains little by failing now and then.
	fallRate, riseRate = 1.0 / 8, 1.0 / 32
	// The backlog is averaged over about 1/backlogRate segments.
	backlogRate = 1.0 / 16
	// leastCoverage is a share of the coverage that an ordinary peer has.
	leastCoverage = 0.75
	// silence is how much longer than an ordinary peer one may go without a vouch.
	silence = 150 * protocol.Millisecond
	// patience is how long transactions must wait for their block before a share
	// is checked in large batches, which are cheaper but take up to 30 ms.
	patience = 120 * protocol.Millisecond
)

// class is a part of the references, with its own ranking of the operators.
type class struct {
	// ranking is the first 2f+1 operators. The first f+1 always check the class.
	ranking []int
	// ahead is everyone ranked above this operator.
	ahead pool.Set
}

type peerRecord struct {
	coverage   float64
	heard      int      // the own segment at which its last vouch was tallied
	distrusted pool.Set // what that vouch said

	due, given int // scratch for measure
}

// plan decides which classes this operator checks: those in which too few
// trusted operators rank above it. Operators need not agree on whom to trust.
type plan struct {
	self, faulty int
	classes      []class
	peers        []peerRecord
	segments     int // own segments that were not empty

	silentAfter, patientAfter int // in own segments

	distrusted pool.Set
	ordinary   float64 // the coverage of an ordinary peer
	spares     spares
	// wait is the running number of own segments between a transaction's first
	// tally and its block.
	wait float64
	// backlog is the running number of batches that wait for a worker when a share is due.
	backlog float64
}

func newPlan(g *protocol.Genesis, self int) *plan {
	n := g.N()
	p := &plan{
		self: self, faulty: g.F(), peers: make([]peerRecord, n),
		silentAfter: max(int(silence/g.Params.Tick), 3), patientAfter: int(patience / g.Params.Tick),
		ordinary: 1, spares: newSpares(n, g.F()),
	}
	for i := range p.peers {
		p.peers[i].coverage = 1
	}
	// Each round of n classes gives every operator every rank once, so the load
	// is even. Rounds step through the operators by different strides, so that a
	// dead site's load is spread over many.
	stride := n * 3 / 8
	for range maxClasses / n {
		for stride++; !coprime(stride, n); {
			stride++
		}
		for start := range n {
			var c class
			for rank := range 2*p.faulty + 1 {
				c.ranking = append(c.ranking, (start+rank*stride)%n)
			}
			for operator := start; operator != self; operator = (operator + stride) % n {
				c.ahead.Add(operator)
			}
			p.classes = append(p.classes, c)
		}
	}
	return p
}

func coprime(a, b int) bool {
	for b != 0 {
		a, b = b, a%b
	}
	return a == 1
}

func (p *plan) classOf(tx *pool.Tx) int {
	return (int(tx.Ref[30])<<8 | int(tx.Ref[31])) * len(p.classes) >> 16
}

// heard notes a peer's vouch. No peer may ask for cover against more than f.
func (p *plan) heard(peer int, distrusted pool.Set) {
	if distrusted.Len() > p.faulty {
		distrusted = pool.Set{}
	}
	p.peers[peer].heard, p.peers[peer].distrusted = p.segments, distrusted
}

// measure learns from transactions that were just settled.
func (p *plan) measure(sample []*pool.Tx) {
	var lacking [maxClasses/4 + 1]int
	waited := 0
	for _, tx := range sample {
		var right pool.Set
		if tx.Check.Words != nil {
			right = *tx.Check.Words.Of(tx.Check.Verdict())
			waited += int(uint32(p.segments) - tx.Check.Since)
		}
		ranking := p.classes[p.classOf(tx)].ranking
		for _, operator := range ranking[:p.faulty+1] {
			p.peers[operator].due++
			if right.Has(operator) {
				p.peers[operator].given++
			}
		}
		lacking[p.lacking(ranking, right)]++
	}
	p.updateCoverage()
	p.wait += float64((float64(waited)/float64(len(sample)) - p.wait) * fallRate)
	p.spares.update(lacking[:], len(sample), p.ordinary, p.swamped())
}

// lacking counts the words missing from the first f+1 trusted operators of a
// ranking. It is zero if this operator is one of them, and so needs no words.
func (p *plan) lacking(ranking []int, right pool.Set) (count int) {
	trusted := 0
	for _, operator := range ranking {
		switch {
		case trusted > p.faulty:
			return count
		case operator == p.self:
			return 0
		case p.distrusted.Has(operator):
			continue
		case !right.Has(operator):
			count++
		}
		trusted++
	}
	return count
}

// queued notes how many batches wait for a worker.
func (p *plan) queued(batches int) {
	p.backlog += float64((float64(batches) - p.backlog) * backlogRate)
}

// swamped reports whether this operator's shares come faster than it checks them.
func (p *plan) swamped() bool { return p.backlog > 1 }

// patient reports whether there is time for large batches.
func (p *plan) patient() bool { return p.wait > float64(p.patientAfter) }

func (p *plan) updateCoverage() {
	for i := range p.peers {
		peer := &p.peers[i]
		if peer.due == 0 {
			continue
		}
		change := float64(peer.given)/float64(peer.due) - peer.coverage
		if change < 0 {
			peer.coverage += float64(change * fallRate)
		} else {
			peer.coverage += float64(change * riseRate)
		}
		peer.due, peer.given = 0, 0
	}
}

// assign returns the classes to check in the next own segment, and the peers
// that this operator does not count on.
//
// It also covers for each peer's distrust, because liars can starve some
// operators of words while serving the rest. No view distrusts more than f, so
// no claim makes an operator ranked below 2f+1 check a class.
func (p *plan) assign() (classes, distrusted pool.Set) {
	p.segments++
	p.distrusted = p.distrust()
	p.cover(&classes, p.distrusted, p.faulty+1+p.spares.count)
	for i, peer := range p.peers {
		if peer.distrusted.Len() > p.spares.count && p.quiet(i) <= p.silentAfter {
			p.cover(&classes, peer.distrusted, p.faulty+1)
		}
	}
	return classes, p.distrusted
}

// cover adds the classes in which fewer than want trusted operators rank above
// this one.
func (p *plan) cover(classes *pool.Set, distrusted pool.Set, want int) {
	for i, c := range p.classes {
		if c.ahead.Len()-c.ahead.And(distrusted).Len() < want {
			classes.Add(i)
		}
	}
}

// quiet counts the own segments since a peer's last vouch.
func (p *plan) quiet(peer int) int { return p.segments - p.peers[peer].heard }

// distrust returns the peers, at most f, that do much worse than an ordinary
// one: the worst but f, which liars cannot make worse than an honest peer. What
// to do when all do badly is for the spares to decide.
func (p *plan) distrust() (set pool.Set) {
	peers := make([]int, 0, len(p.peers))
	for peer := range p.peers {
		if peer != p.self {
			peers = append(peers, peer)
		}
	}
	// pick adds those among the f worst whose score is below what least makes of
	// the ordinary one.
	pick := func(score func(peer int) float64, least func(ordinary float64) float64) {
		slices.SortStableFunc(peers, func(a, b int) int { return cmp.Compare(score(a), score(b)) })
		limit := least(score(peers[p.faulty]))
		for _, peer := range peers[:p.faulty] {
			if score(peer) < limit && set.Len() < p.faulty {
				set.Add(peer)
			}
		}
	}
	pick(func(peer int) float64 { return -float64(p.quiet(peer)) },
		func(ordinary float64) float64 { return ordinary - float64(p.silentAfter) })
	pick(func(peer int) float64 { return p.peers[peer].coverage },
		func(ordinary float64) float64 { return ordinary * leastCoverage })
	p.ordinary = p.peers[peers[p.faulty]].coverage
	return set
}
