package audit

import (
	"slices"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/internal/set"
	"tidewater/protocol"
	"tidewater/protocol/prefetch"
)

// grace is how long after a transaction is ordered its reports are still awaited.
const grace = 2 * protocol.Second

// Conduct is how one operator's reports compare with the sequence. A bundle counts as one transaction.
type Conduct struct {
	Operator int    `json:"operator"`
	Name     string `json:"name"`
	// Listed counts the ordered transactions that the operator reported. The
	// others count as Omitted if its lane was advancing, and as Absent if its
	// lane had stopped.
	Listed  uint64 `json:"listed"`
	Omitted uint64 `json:"omitted"`
	Absent  uint64 `json:"absent"`
	// Pairs counts the adjacent pairs in the sequence that the operator reported
	// in full. Dissents counts the pairs that it reported in the opposite order.
	// Minority counts the dissents that at most f operators shared, which is
	// typical of liars.
	Pairs    uint64 `json:"pairs"`
	Dissents uint64 `json:"dissents"`
	Minority uint64 `json:"minority"`
	// MeanDissent and MaxDissent are the gaps between its two stamps in dissents.
	MeanDissent Milliseconds `json:"mean_dissent_ms"`
	MaxDissent  Milliseconds `json:"max_dissent_ms"`
	// Earliest and Latest are the extremes of the operator's stamp minus the
	// median stamp.
	Earliest Milliseconds `json:"earliest_ms"`
	Latest   Milliseconds `json:"latest_ms"`
	// Lonely counts its references that, at the end, at most f operators list.
	Lonely int `json:"lonely"`
	// OutOfTurn counts the operator's reports of bundles that were skipped
	// because it had not yet reported the predecessor.
	OutOfTurn uint64 `json:"out_of_turn"`
	// Forks holds the heights at which it provably signed two histories.
	Forks []uint64 `json:"forks,omitempty"`
}

// Milliseconds is a length of time.
type Milliseconds float64

func milliseconds(s protocol.Stamp) Milliseconds {
	return Milliseconds(s) / Milliseconds(protocol.Millisecond)
}

// sighting is every lane's first stamp for one transaction.
type sighting struct {
	ref       protocol.Ref     // its name in the ledger
	stamps    []protocol.Stamp // order.Missing where a lane has none
	partial   bool             // it was pending at the start, so some stamps are unknown
	placed    bool
	forgotten bool           // it is in sightings no longer
	outOfTurn set.Set        // the lanes that reported it too soon
	time      protocol.Stamp // the watermark when it was placed

	// These are set once it is placed.
	origin
	id              protocol.ID
	position, batch uint64
	median          protocol.Stamp
	shape           shape
	predecessor     *sighting // the sighting of after, if recent; cleared once this unit is judged
}

// origin is what the inquiry needs of a unit's body. A bundle's accounts trust each other, so its first call's stands for all.
type origin struct {
	account     protocol.PublicKey
	size, calls int
	after       protocol.ID
}

func originOf(tx *pool.Tx) origin {
	o := origin{size: len(tx.Body), calls: tx.Calls()}
	bundle := tx.Body.Bundle()
	if bundle == nil {
		o.account = tx.Body.Tx().Account()
		return o
	}
	for _, call := range bundle.Calls() {
		o.account = call.Account
		break
	}
	o.after, _ = tx.After()
	return o
}

func (o *origin) linked() bool { return o.after != protocol.ID{} }

// conduct gathers the operators' stamps, and judges them once a grace has passed.
type conduct struct {
	genesis   *protocol.Genesis
	committee *protocol.Genesis // of the last block
	naming    ledger.Naming     // of the last block too
	operators []Conduct
	leavers   []Conduct
	frontiers []protocol.Stamp
	sightings map[protocol.Ref]*sighting
	recent    pool.Memo[*sighting] // caches the sighting of each run's first unit
	placed    []*sighting          // in order of position, not yet judged
	previous  *sighting
	sorted    []protocol.Stamp
	inquiry   *inquiry
}

func newConduct(g *protocol.Genesis) *conduct {
	c := &conduct{genesis: g, frontiers: make([]protocol.Stamp, g.N()), sightings: map[protocol.Ref]*sighting{}, inquiry: newInquiry(g)}
	for i, operator := range g.Operators {
		c.operators = append(c.operators, Conduct{Operator: i, Name: operator.Name})
	}
	return c
}

func (c *conduct) sighting(ref protocol.Ref) *sighting {
	s := c.sightings[ref]
	if s == nil {
		s = &sighting{ref: ref, stamps: slices.Repeat([]protocol.Stamp{order.Missing}, len(c.operators))}
		c.sightings[ref] = s
	}
	return s
}

// reported returns the sighting of a report's unit.
func (c *conduct) reported(r laneReport) *sighting {
	if r.index > 0 {
		return c.sighting(*c.naming.Of(r.tx()))
	}
	s, known := c.recent.Get(r.run.Number())
	if !known || s.forgotten {
		s = c.sighting(*c.naming.Of(r.tx()))
		c.recent.Put(r.run.Number(), s)
	}
	return s
}

func (c *conduct) forget(ref protocol.Ref) {
	if s := c.sightings[ref]; s != nil {
		s.forgotten = true
		delete(c.sightings, ref)
	}
}

func (c *conduct) markPartial(ref protocol.Ref) { c.sighting(ref).partial = true }

func (c *conduct) noteForks(forks []*lane.Fork) {
	for _, fork := range forks {
		if o := c.holder(fork.Low.Lane, lane.TermOf(fork.Low.Height)); o != nil && !slices.Contains(o.Forks, fork.Low.Height) {
			o.Forks = append(o.Forks, fork.Low.Height)
		}
	}
}

// noteReports records the stamps of a block's reports, except those that the
// ledger skipped.
func (c *conduct) noteReports(lanes [][]*lane.Segment, skipped []ledger.Skip, naming ledger.Naming) {
	if naming != c.naming {
		c.naming = naming
		c.recent.Clear()
	}
	for i, segments := range lanes {
		for _, segment := range segments {
			c.frontiers[i] = max(c.frontiers[i], segment.Frontier)
			c.inquiry.headers.note(i, segment)
		}
	}
	few := make([]laneReport, 0, 64)
	for r := range reportsOf(lanes, skipped) {
		if few = append(few, r); len(few) == cap(few) {
			c.noteFew(few)
			few = few[:0]
		}
	}
	c.noteFew(few)
}

// noteFew records some reports. It prefetches their sightings first, so that
// the cache misses overlap.
func (c *conduct) noteFew(reports []laneReport) {
	for _, r := range reports {
		if s, known := c.recent.Get(r.run.Number()); known {
			prefetch.FarLine(&s.stamps)
			prefetch.FarLine(&s.forgotten)
		}
	}
	for _, r := range reports {
		if s, known := c.recent.Get(r.run.Number()); known {
			prefetch.FarLine(&s.stamps[r.lane])
		}
	}
	for _, r := range reports {
		if r.skipped == ledger.OutOfTurn {
			c.operators[r.lane].OutOfTurn++
			c.reported(r).outOfTurn.Add(r.lane)
		} else if r.skipped != 0 {
			continue
		} else if s := c.reported(r); s.stamps[r.lane] == order.Missing {
			s.stamps[r.lane] = r.stamp
		}
	}
}

// noteOutput records the units that a block placed, given their origins, and
// judges those whose grace is over.
func (c *conduct) noteOutput(sealed *ledger.Sealed, origins []origin) {
	entries := sealed.Entries
	for _, origin := range origins {
		entry := &entries[0]
		s := c.sighting(*c.naming.OfEntry(entry))
		s.placed, s.time = true, entry.Time
		s.origin, s.id, s.position, s.batch = origin, entry.ID, entry.Position, entry.Batch
		if origin.linked() {
			s.predecessor = c.sightings[protocol.Ref(origin.after)]
		}
		c.placed, entries = append(c.placed, s), entries[origin.calls:]
	}
	for len(c.placed) > 0 && c.placed[0].time+grace < sealed.Result.Time {
		c.judge(c.placed[0], true)
		c.forget(c.placed[0].ref)
		c.placed = c.placed[1:]
	}
}

func pendingNames(orderer *ledger.Orderer) map[protocol.Ref]bool {
	pending := map[protocol.Ref]bool{}
	for tx := range orderer.Pending() {
		pending[*orderer.Naming().Of(tx)] = true
	}
	return pending
}

// sweep forgets the references that will never take a position.
func (c *conduct) sweep(pending map[protocol.Ref]bool) {
	for ref, s := range c.sightings {
		if !s.placed && !pending[ref] {
			c.forget(ref)
		}
	}
}

// judge counts one transaction. Unless its grace is over, a missing report
// proves nothing.
func (c *conduct) judge(s *sighting, graceOver bool) {
	defer func() { s.predecessor = nil }() // or a chain would stay in memory
	if s.partial {
		c.previous = nil
		return
	}
	c.sorted = append(c.sorted[:0], s.stamps...)
	median := key(c.sorted)
	s.median = median
	c.inquiry.note(s)
	for i, at := range s.stamps {
		switch o := &c.operators[i]; {
		case at != order.Missing:
			o.Listed++
			offset := milliseconds(at - median)
			o.Earliest, o.Latest = min(o.Earliest, offset), max(o.Latest, offset)
		case !graceOver:
		case c.frontiers[i] > s.time+grace/2:
			o.Omitted++
		default:
			o.Absent++
		}
	}
	if c.previous != nil {
		c.judgePair(c.previous.stamps, s.stamps)
	}
	c.previous = s
}

// key sorts stamps and returns the (2f+1)-th lowest, which is their median.
func key(stamps []protocol.Stamp) protocol.Stamp {
	slices.Sort(stamps)
	return stamps[len(stamps)/2]
}

func (c *conduct) judgePair(first, second []protocol.Stamp) {
	minority := lanesFor(second, first) <= c.genesis.F()
	for i := range c.operators {
		if first[i] == order.Missing || second[i] == order.Missing {
			continue
		}
		o := &c.operators[i]
		if o.Pairs++; first[i] < second[i] {
			continue
		}
		gap := milliseconds(first[i] - second[i])
		o.Dissents++
		o.MeanDissent += (gap - o.MeanDissent) / Milliseconds(o.Dissents)
		o.MaxDissent = max(o.MaxDissent, gap)
		if minority {
			o.Minority++
		}
	}
}

// lanesFor counts the lanes that list a, and list b later or not at all.
func lanesFor(a, b []protocol.Stamp) (count int) {
	for i := range a {
		if a[i] < b[i] {
			count++
		}
	}
	return count
}

func (c *conduct) finish(orderer *ledger.Orderer) []Conduct {
	for _, s := range c.placed {
		c.judge(s, false)
	}
	for i := range c.operators {
		c.operators[i].Lonely = orderer.Lonely(i)
	}
	return append(c.operators, c.leavers...)
}
