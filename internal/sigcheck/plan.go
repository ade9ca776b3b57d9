package sigcheck

import (
	"cmp"
	"slices"

	"tidewater/internal/pool"
	"tidewater/protocol"
)

const (
	maxClasses = 128
	// spare is how many checkers a class has beyond f+1, so that one late
	// operator sends nobody to Settle.
	spare = 1
	// A peer's coverage is the running share of its words that were right and in
	// time. It falls over about 8 blocks and recovers four times more slowly, so
	// a peer gains little by failing now and then.
	fallRate, riseRate = 1.0 / 8, 1.0 / 32
	leastCoverage      = 0.75
	// silence is how long a busy network may go without a peer's vouch.
	silence = 150 * protocol.Millisecond
)

// class is a part of the references, with its own ranking of the operators.
type class struct {
	// duty is the head of the ranking: those who always check the class.
	duty []int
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
	silentAfter  int
}

func newPlan(g *protocol.Genesis, self int) *plan {
	n := g.N()
	p := &plan{
		self: self, faulty: g.F(), peers: make([]peerRecord, n),
		silentAfter: max(int(silence/g.Params.Tick), 3),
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
			for rank := range p.faulty + 1 + spare {
				c.duty = append(c.duty, (start+rank*stride)%n)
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

// measure updates each peer's coverage from transactions that were just settled.
func (p *plan) measure(sample []*pool.Tx) {
	for _, tx := range sample {
		var right pool.Set
		if tx.Check.Words != nil {
			right = *tx.Check.Words.Of(tx.Check.Verdict())
		}
		for _, operator := range p.classes[p.classOf(tx)].duty {
			p.peers[operator].due++
			if right.Has(operator) {
				p.peers[operator].given++
			}
		}
	}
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
// an operator ranked below 2f+1+spare never checks a class, whatever liars claim.
func (p *plan) assign() (classes, distrusted pool.Set) {
	p.segments++
	distrusted = p.distrust()
	p.cover(&classes, distrusted, p.faulty+1+spare)
	for i, peer := range p.peers {
		if peer.distrusted.Len() > spare && !p.silent(i) {
			p.cover(&classes, peer.distrusted, p.faulty+1)
		}
	}
	return classes, distrusted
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

func (p *plan) silent(peer int) bool { return p.segments-p.peers[peer].heard > p.silentAfter }

// distrust returns the worst peers, at most f. When more seem late the cause is
// more likely overload, which checking more would only deepen.
func (p *plan) distrust() (set pool.Set) {
	score := func(peer int) float64 {
		if p.silent(peer) {
			return -float64(p.segments - p.peers[peer].heard)
		}
		return p.peers[peer].coverage
	}
	var poor []int
	for peer := range p.peers {
		if peer != p.self && score(peer) < leastCoverage {
			poor = append(poor, peer)
		}
	}
	slices.SortStableFunc(poor, func(a, b int) int { return cmp.Compare(score(a), score(b)) })
	for _, peer := range poor[:min(len(poor), p.faulty)] {
		set.Add(peer)
	}
	return set
}
