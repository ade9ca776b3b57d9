package sigcheck

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/lane"
	"tidewater/internal/pool"
)

// region is a map of the world. Times are in milliseconds.
type region struct {
	operators []int     // the site of each
	clients   []float64 // the share of each site
	roundTrip [][]int
	vouchLag  int // from sealing a segment to sending its vouch
	sealAfter int // from sending a transaction to sealing its block
}

// Tokyo, Singapore, Sydney, Frankfurt, London, Virginia, Oregon, São Paulo.
var world = region{
	operators: []int{0, 0, 0, 1, 1, 1, 2, 3, 3, 3, 4, 4, 4, 5, 5, 5, 5, 6, 6, 6, 7},
	clients:   []float64{.35, .12, .02, .12, .1, .2, .06, .03},
	roundTrip: [][]int{
		{2, 70, 105, 225, 210, 147, 97, 257},
		{70, 2, 93, 158, 168, 215, 165, 325},
		{105, 93, 2, 250, 265, 198, 140, 310},
		{225, 158, 250, 2, 15, 92, 142, 203},
		{210, 168, 265, 15, 2, 76, 128, 186},
		{147, 215, 198, 92, 76, 2, 64, 115},
		{97, 165, 140, 142, 128, 64, 2, 174},
		{257, 325, 310, 203, 186, 115, 174, 2},
	},
	vouchLag: 10, sealAfter: 350,
}

var oneRegion = region{
	operators: make([]int, 21), clients: []float64{1}, roundTrip: [][]int{{2}},
	vouchLag: 5, sealAfter: 25,
}

// fault is what the first five operators do from faultAt on.
type fault int

const (
	healthy   fault = iota
	dead            // sends nothing
	mute            // reports, and never vouches
	slow            // vouches 400 ms late
	lying           // calls good bad, and bad good
	omitting        // vouches, for segments that list a tenth of what it got
	starving        // vouches only to half of the others
	slandered       // vouches properly, and claims to distrust five honest operators
)

const (
	faultyOperators = 5
	faultAt         = 200
	// The measured transactions are those sent from a second after the fault.
	measureFrom = faultAt + 1000
	sendUntil   = measureFrom + 500
	tick        = 10
)

type scenario struct {
	region   region
	fault    fault
	perTick  int     // transactions sent in each tick
	badShare float64 // of them, badly signed
	doubt    bool    // the bad ones come from peers, not from established clients
	stall    int     // operators take turns to hold their vouches back this long
	refused  float64 // the share that each lane leaves out, each by its own chance
	checkAll bool    // nothing is shared: each operator checks what it lists
}

// cost is per measured transaction.
type cost struct {
	checks, worstChecks float64 // mean and worst over the honest operators
	leftover            float64
	vouchBytes          float64 // received
	cpu                 time.Duration
}

// network runs 21 synchronous checkers in simulated time.
type network struct {
	scenario
	tb       testing.TB
	now      int
	agenda   map[int][]func()
	checkers []*Checker
	arrived  [][]int      // by operator, for its next segment
	held     [][]*pool.Tx // by operator and transaction
	samples  []sample
	received []int
	busy     []time.Duration
	told     []int // calls to Bad
}

func (s scenario) run(tb testing.TB) cost {
	g := testGenesis(tb, 21)
	n := &network{
		scenario: s, tb: tb, agenda: map[int][]func(){}, arrived: make([][]int, g.N()),
		received: make([]int, g.N()), busy: make([]time.Duration, g.N()), told: make([]int, g.N()),
	}
	end := sendUntil + s.region.sealAfter // so that the load is steady for all that is measured
	n.samples = samples(tb, g, (end/tick+1)*s.perTick, s.badShare)
	for i := range g.N() {
		n.held = append(n.held, make([]*pool.Tx, len(n.samples)))
		n.checkers = append(n.checkers, New(Config{
			Genesis: g, Self: i,
			Send: func(vouch []byte) { n.sendVouch(i, vouch) },
			Bad:  func(*pool.Tx) { n.told[i]++ },
		}))
	}
	random := rand.New(rand.NewPCG(1, 2))
	var before []Stats
	for ; n.now < end; n.now++ {
		if n.now == measureFrom+s.region.sealAfter {
			clear(n.received)
			clear(n.busy)
			for _, c := range n.checkers {
				before = append(before, c.Stats())
			}
		}
		if n.now%tick == 0 {
			n.sendTransactions(random)
		}
		for _, event := range n.agenda[n.now] {
			event()
		}
		delete(n.agenda, n.now)
		for i := n.now % tick; i < g.N(); i += tick {
			n.sealSegment(i)
		}
	}
	return n.total(before)
}

func (n *network) total(before []Stats) (c cost) {
	txs := float64((sendUntil - measureFrom) / tick * n.perTick)
	honest := float64(len(n.checkers) - faultyOperators)
	for i := faultyOperators; i < len(n.checkers); i++ {
		stats := n.checkers[i].Stats()
		if int(stats.Invalid) != n.told[i] {
			n.tb.Errorf("operator %d found %d bad transactions and was told of %d", i, stats.Invalid, n.told[i])
		}
		leftover := float64(stats.Leftover-before[i].Leftover) / txs
		checks := float64(stats.Checked-before[i].Checked)/txs + leftover
		c.checks, c.worstChecks = c.checks+checks/honest, max(c.worstChecks, checks)
		c.leftover += leftover / honest
		c.vouchBytes += float64(n.received[i]) / txs / honest
		c.cpu += n.busy[i]
	}
	c.cpu /= time.Duration(txs * honest)
	return c
}

func (n *network) after(delay int, event func()) {
	n.agenda[n.now+delay] = append(n.agenda[n.now+delay], event)
}

func (n *network) delay(site, operator int) int {
	return n.region.roundTrip[site][n.region.operators[operator]] / 2
}

func (n *network) faultOf(operator int) fault {
	if operator < faultyOperators && n.now >= faultAt {
		return n.fault
	}
	return healthy
}

func (n *network) timed(operator int, work func(*Checker)) {
	if n.faultOf(operator) != dead {
		start := time.Now()
		work(n.checkers[operator])
		n.busy[operator] += time.Since(start)
	}
}

func (n *network) txs(operator int, numbers []int) (txs []*pool.Tx) {
	for _, number := range numbers {
		if n.held[operator][number] == nil {
			tx := n.samples[number].tx()
			if n.doubt && !n.samples[number].valid {
				tx.Check.Doubt()
			}
			n.held[operator][number] = tx
		}
		txs = append(txs, n.held[operator][number])
	}
	return txs
}

func (n *network) sendTransactions(random *rand.Rand) {
	var block []int
	for i := range n.perTick {
		number, site := n.now/tick*n.perTick+i, 0
		for pick := random.Float64(); pick > n.region.clients[site] && site < len(n.region.clients)-1; site++ {
			pick -= n.region.clients[site]
		}
		block = append(block, number)
		for operator := range n.checkers {
			n.after(n.delay(site, operator), func() { n.arrived[operator] = append(n.arrived[operator], number) })
		}
	}
	n.after(n.region.sealAfter, func() {
		for operator := range n.checkers {
			if n.faultOf(operator) == dead {
				continue
			}
			txs := n.txs(operator, block)
			n.timed(operator, func(c *Checker) { c.Settle(txs) })
			for i, tx := range txs {
				if want := n.samples[block[i]].verdict(); tx.Check.Verdict() != want {
					n.tb.Fatalf("operator %d settled on %d for transaction %d, want %d", operator, tx.Check.Verdict(), block[i], want)
				}
			}
		}
	})
}

func (n *network) sealSegment(from int) {
	listed, height := n.arrived[from], uint64(n.now/tick+1)
	n.arrived[from] = nil
	switch n.faultOf(from) {
	case dead:
		return
	case omitting:
		listed = slices.DeleteFunc(listed, func(number int) bool { return number%10 != 0 })
	default:
	}
	random := rand.New(rand.NewPCG(uint64(from), height))
	listed = slices.DeleteFunc(listed, func(int) bool { return random.Float64() < n.refused })
	own := segmentOf(from, height, n.txs(from, listed))
	if n.checkAll {
		n.timed(from, func(c *Checker) { c.Settle(own.Entries[0].Run.Txs) })
		return
	}
	n.timed(from, func(c *Checker) { c.Own(own) })
	for to := range n.checkers {
		n.after(n.delay(n.region.operators[from], to), func() {
			segment := segmentOf(from, height, n.txs(to, listed))
			n.timed(to, func(c *Checker) { c.Peer(segment) })
		})
	}
}

func (n *network) sendVouch(from int, message []byte) {
	v, err := decodeVouch(message, len(n.checkers))
	if err != nil {
		n.tb.Fatal(err)
	}
	lag := n.region.vouchLag
	if n.stall > 0 && n.now/n.stall*8%len(n.checkers) == from {
		lag += n.stall - n.now%n.stall
	}
	switch n.faultOf(from) {
	case mute:
		return
	case slow:
		lag += 400
	case lying:
		flipped := bytes.Repeat([]byte{0xff}, lane.MaxSegmentTxs/8)
		for i := range v.bad {
			flipped[i] ^= v.bad[i]
		}
		v.bad = flipped
	case slandered:
		v.distrusted = pool.Set{}
		for i := range faultyOperators {
			v.distrusted.Add(faultyOperators + (3*from+i)%16)
		}
	default:
	}
	message = v.encode(len(n.checkers))
	for to := range n.checkers {
		if to == from || n.faultOf(from) == starving && to%2 == 0 {
			continue
		}
		n.after(lag+n.delay(n.region.operators[from], to), func() {
			n.received[to] += len(message)
			n.timed(to, func(c *Checker) {
				if err := c.Vouch(from, message); err != nil {
					n.tb.Fatal(err)
				}
			})
		})
	}
}

var faultNames = map[fault]string{
	healthy: "healthy", dead: "dead", mute: "mute", slow: "slow", lying: "lying",
	omitting: "omitting", starving: "starving", slandered: "slandered",
}

// With five of 21 gone, seven checkers a class make 7/16 = 0.44 checks each.
func TestSharingAdaptsWithinASecond(t *testing.T) {
	for fault, name := range faultNames {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := scenario{region: world, fault: fault, perTick: 12, badShare: 0.02}.run(t)
			limit := 0.5
			if fault == healthy {
				limit = 0.36
			}
			if c.checks > limit || c.leftover > 0.02 {
				t.Errorf("%.3f checks a transaction, %.3f of them left over; want at most %.2f and 0.02", c.checks, c.leftover, limit)
			}
		})
	}
}

func TestWordsComeInTimeInOneRegion(t *testing.T) {
	if c := (scenario{region: oneRegion, perTick: 12}).run(t); c.checks > 0.36 || c.leftover > 0 {
		t.Errorf("%.3f checks a transaction, %.3f of them left over", c.checks, c.leftover)
	}
}

func TestOneStalledCheckerLeavesLittleOver(t *testing.T) {
	if c := (scenario{region: world, perTick: 12, stall: 250}).run(t); c.checks > 0.4 || c.leftover > 0.01 {
		t.Errorf("%.3f checks a transaction, %.3f of them left over", c.checks, c.leftover)
	}
}

// With no spare, 88% would be short of words, and each operator would check 0.9.
func TestSparesMakeUpForLanesThatRefuseDifferently(t *testing.T) {
	if c := (scenario{region: world, perTick: 12, refused: 0.3}).run(t); c.checks > 0.55 {
		t.Errorf("%.3f checks a transaction, %.3f of them left over", c.checks, c.leftover)
	}
}

// BenchmarkNetwork gives an honest operator's cost for each transaction at
// 60,000 a second. Run it with -benchtime 1x.
func BenchmarkNetwork(b *testing.B) {
	cases := map[string]scenario{
		"one-region":         {region: oneRegion},
		"flood-1%":           {region: world, badShare: 0.01},
		"flood-20%":          {region: world, badShare: 0.2},
		"flood-20%-doubted":  {region: world, badShare: 0.2, doubt: true},
		"flood-20%-and-lies": {region: world, badShare: 0.2, doubt: true, fault: lying},
	}
	for _, name := range []string{"flood-1%", "flood-20%", "flood-20%-doubted"} {
		s := cases[name]
		s.checkAll = true
		cases["check-all-"+name] = s
	}
	cases["check-all"] = scenario{region: world, checkAll: true}
	for fault, name := range faultNames {
		cases[name] = scenario{region: world, fault: fault}
	}
	for name, s := range cases {
		b.Run(name, func(b *testing.B) {
			s.perTick = 600
			for b.Loop() {
				c := s.run(b)
				b.ReportMetric(float64(c.cpu.Nanoseconds())/1000, "us/tx")
				b.ReportMetric(c.checks, "checks/tx")
				b.ReportMetric(c.worstChecks, "worst-checks/tx")
				b.ReportMetric(c.leftover, "leftover/tx")
				b.ReportMetric(c.vouchBytes, "vouch-B/tx")
			}
		})
	}
}
