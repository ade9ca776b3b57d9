package consensus

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/standing"
	"tidewater/protocol"
)

// The map of workloads/world.json, most central site first.
var (
	siteNames     = []string{"oregon", "virginia", "london", "frankfurt", "tokyo", "singapore", "saopaulo", "sydney"}
	siteOperators = []int{3, 4, 3, 3, 3, 3, 1, 1}
	siteClients   = []int{6, 20, 10, 12, 35, 12, 3, 2} // percent
	roundTrips    = [][]time.Duration{
		{2, 64, 128, 142, 97, 165, 174, 140},
		{64, 2, 76, 92, 147, 215, 115, 198},
		{128, 76, 2, 15, 210, 168, 186, 265},
		{142, 92, 15, 2, 225, 158, 203, 250},
		{97, 147, 210, 225, 2, 70, 257, 105},
		{165, 215, 168, 158, 70, 2, 325, 93},
		{174, 115, 186, 203, 257, 325, 2, 310},
		{140, 198, 265, 250, 105, 93, 310, 2},
	}
)

func siteOf(operator int) int {
	site := 0
	for ; operator >= siteOperators[site]; site++ {
		operator -= siteOperators[site]
	}
	return site
}

// newWorld returns 21 stopped nodes on the map, led first by the given operator.
func newWorld(t *testing.T, tick time.Duration, first int) *network {
	leaders := []int{first}
	for operator := range 21 {
		if operator != first {
			leaders = append(leaders, operator)
		}
	}
	w := newNetwork(t, 1, 21, tick, leaders...)
	w.delay = func(from, to int) time.Duration { return roundTrips[siteOf(from)][siteOf(to)] * ms / 2 }
	w.jitter = 2 * ms
	return w
}

func runningWorld(t *testing.T) *network {
	t.Parallel()
	w := newWorld(t, 10*ms, 0).startAll()
	w.run(2500 * ms)
	return w
}

// waits returns how long the final watermark took to pass each moment of a
// period, at the median and the 99th percentile of the clients.
func (w *network) waits(from, to time.Duration, steps func(*node) []finalAt) (p50, p99 time.Duration) {
	var waits []time.Duration
	seen := map[int]bool{}
	for _, node := range w.live() {
		site := siteOf(node.operator)
		if seen[site] {
			continue
		}
		seen[site] = true
		for moment := from; moment < to; moment += 3 * ms {
			i := slices.IndexFunc(steps(node), func(f finalAt) bool { return f.watermark >= moment })
			if i < 0 {
				w.t.Fatalf("operator %d never passed %v", node.operator, moment)
			}
			waits = append(waits, slices.Repeat([]time.Duration{steps(node)[i].at - moment}, siteClients[site])...)
		}
	}
	slices.Sort(waits)
	return waits[len(waits)/2].Round(ms), waits[len(waits)*99/100].Round(ms)
}

func finals(n *node) []finalAt { return n.finals }

// longestPause returns the longest time since from that any live node's final watermark stood still.
func (w *network) longestPause(from time.Duration) (longest time.Duration) {
	for _, node := range w.live() {
		last := finalAt{at: from}
		for _, final := range append(slices.Clone(node.finals), finalAt{w.now, w.now}) {
			if final.watermark > last.watermark {
				longest, last = max(longest, final.at-last.at), finalAt{max(final.at, from), final.watermark}
			}
		}
	}
	return longest.Round(ms)
}

func TestHealthyNetworkSendsOnlyVotes(t *testing.T) {
	w := runningWorld(t)
	clear(w.judge.counts)
	w.run(2 * time.Second)
	w.wantViewChanges(0)
	if counts := w.judge.counts; len(counts) != 3 || counts[kindProposal] != 200 {
		t.Errorf("messages by kind in 200 ticks: %v", counts)
	}
	p50, p99 := w.waits(2500*ms, 3500*ms, finals)
	t.Logf("wait p50 %v, p99 %v; lag %v", p50, p99, w.nodes[20].machine.Status().Lag)
}

func TestLeaderAndItsFourSuccessorsDie(t *testing.T) {
	w := runningWorld(t)
	for _, node := range w.nodes[:5] {
		node.crash()
	}
	w.run(3 * time.Second)
	w.wantViewChanges(1)
	pause := w.longestPause(2500 * ms)
	_, p99 := w.waits(3700*ms, 4500*ms, finals)
	t.Logf("pause %v, then p99 %v", pause, p99)
	if pause > 750*ms {
		t.Errorf("output paused for %v", pause)
	}
}

// hangUp tells every other node, a one-way delay later, that its connection to one has ended.
func (w *network) hangUp(gone *node) {
	for _, node := range w.live() {
		if node != gone {
			node.after(w.delay(gone.operator, node.operator), func() { node.machine.Disconnected(w.now, gone.operator) })
		}
	}
}

func TestLeadersWhoseConnectionsCloseAreNotWaitedFor(t *testing.T) {
	w := runningWorld(t)
	for _, node := range w.nodes[:5] {
		node.crash()
		w.hangUp(node)
	}
	w.run(3 * time.Second)
	w.wantViewChanges(1)
	pause := w.longestPause(2500 * ms)
	t.Logf("pause %v", pause)
	if pause > 450*ms {
		t.Errorf("output paused for %v", pause)
	}
}

// Backing off cures limits that are too short, and a lost connection says nothing of those.
func TestLeadersLostWithTheirConnectionsDoNotRaiseThePatience(t *testing.T) {
	w := newNetwork(t, 1, 5, 20*ms).startAll()
	w.run(3 * time.Second)
	for range 12 {
		leader := w.leader()
		w.hangUp(leader)
		w.run(400 * ms)
		if w.leader() == leader {
			t.Fatal("the leader kept its seat")
		}
		for _, node := range w.live() {
			node.machine.Connected(leader.operator)
		}
	}
	from := w.now
	w.leader().crash()
	w.run(3 * time.Second)
	if pause := w.longestPause(from); pause > 750*ms {
		t.Errorf("a leader that died in silence stopped output for %v", pause)
	}
}

func TestALeaderKeepsItsSeatIfFewLoseTheirConnectionsOrAllDidInAnOutage(t *testing.T) {
	w := runningWorld(t)
	leader := w.leader()
	for _, node := range w.nodes[1:6] {
		node.machine.Disconnected(w.now, leader.operator)
	}
	w.run(time.Second)
	for _, node := range w.nodes[1:6] {
		node.machine.Connected(leader.operator)
	}
	w.run(time.Second)
	w.wantViewChanges(0)

	// All are cut off from each other, and the leader is the last to be dialled again.
	for i, node := range w.nodes {
		node.side = i
	}
	w.run(3 * time.Second)
	w.hangUp(leader)
	w.run(time.Second)
	leader.side = -1
	w.partition(leader)
	w.run(200 * ms)
	w.partition()
	w.settle(3 * time.Second)
	if now := w.leader(); now != leader {
		t.Errorf("operator %d has taken the lead", now.operator)
	}
}

func TestALeaderKeepsItsSeatIfItsConnectionsAreBackWithinTheGrace(t *testing.T) {
	w := runningWorld(t)
	leader := w.leader().operator
	for _, node := range w.nodes[1:] {
		node.machine.Disconnected(w.now, leader)
	}
	w.run(hangUpGrace / 2)
	for _, node := range w.nodes[1:] {
		node.machine.Connected(leader)
	}
	w.run(time.Second)
	w.wantViewChanges(0)
}

// slowBy makes a leader's cuts trail its lanes.
func slowBy(delay time.Duration) func(*Block, []Tip) {
	return func(parent *Block, cut []Tip) {
		for lane := range cut {
			cut[lane].Frontier = max(cut[lane].Frontier-protocol.SpanOf(delay), parent.Cut[lane].Frontier)
		}
	}
}

func TestBadLeaderIsReplaced(t *testing.T) {
	for name, spoil := range map[string]func(*network){
		"slow":  func(w *network) { w.nodes[0].cheat = slowBy(420 * ms) },
		"empty": func(w *network) { w.nodes[0].cheat = slowBy(time.Hour) },
		"invalid": func(w *network) {
			w.nodes[0].cheat = func(_ *Block, cut []Tip) { cut[3].Frontier = 0 }
		},
		"withholding": func(w *network) {
			w.drop = func(from, to *node, _ Message) bool { return from.operator == 0 && to.operator > 12 }
		},
		// Five liars starve three honest nodes, so that finality needs the liars' commits.
		"starving": func(w *network) {
			w.drop = func(from, to *node, m Message) bool {
				liar := from.operator == 0 || from.operator >= 17
				return liar && (m.kind() == kindCommit || to.operator >= 14 && to.operator < 17)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := runningWorld(t)
			w.judge.liars[0] = true
			spoil(w)
			w.run(4 * time.Second)
			_, worst := w.waits(2500*ms, 4500*ms, finals)
			_, after := w.waits(4500*ms, 5500*ms, finals)
			t.Logf("pause %v; p99 %v around the change and %v after", w.longestPause(2500*ms), worst, after)
			if w.wantViewChanges(1); w.leader().operator == 0 || after > 550*ms {
				t.Errorf("operator %d leads, with a p99 of %v", w.leader().operator, after)
			}
		})
	}
}

func TestAFloodingLeaderAndItsFloodingSuccessorsArePassedOverInOneStep(t *testing.T) {
	w := runningWorld(t)
	for _, node := range w.nodes[5:] {
		node.flooders = []int{0, 1, 2, 3, 4}
	}
	w.run(2 * time.Second)
	if w.wantViewChanges(1); w.leader().operator != 5 {
		t.Errorf("operator %d leads", w.leader().operator)
	}
	w.settle(0)
}

func TestSuccessorsThatForkedTheirLanesArePassedOver(t *testing.T) {
	w := runningWorld(t)
	for _, node := range w.nodes {
		for operator := 1; operator <= 4; operator++ {
			node.standing.Charge(operator, standing.Lied)
		}
	}
	w.run(2 * time.Second) // they are no longer caught at it
	w.nodes[0].crash()
	w.run(2 * time.Second)
	if w.wantViewChanges(1); w.leader().operator != 5 {
		t.Errorf("operator %d leads", w.leader().operator)
	}
}

func TestOperatorsThatAloneFindTheLeaderFloodingGoOnVoting(t *testing.T) {
	w := runningWorld(t)
	for _, node := range w.nodes[1:6] {
		node.flooders = []int{0}
	}
	w.run(3 * time.Second)
	w.wantViewChanges(0)
	if timeouts := w.judge.counts[kindTimeout]; timeouts > 0 {
		t.Errorf("%d timeouts were sent", timeouts)
	}
	w.settle(0)
}

// A leader that slows by degrees shows the most that one can add and keep its seat.
func TestSlowestToleratedLeader(t *testing.T) {
	w := runningWorld(t)
	w.judge.liars[0] = true
	delay := 250 * ms
	for ; w.leader().operator == 0 && delay < time.Second; delay += 10 * ms {
		w.nodes[0].cheat = slowBy(delay)
		w.run(100 * ms)
	}
	t.Logf("replaced at a delay of %v", delay)
	if delay > 450*ms {
		t.Errorf("a leader kept its seat while %v late", delay)
	}
}

func TestJitterChangesNoView(t *testing.T) {
	w := runningWorld(t)
	w.jitter = 150 * ms
	w.run(4 * time.Second)
	w.wantViewChanges(0)
	w.settle(0)
}

// Processes on a host with too few cores stand still, each at its own times.
func TestOverloadedHostChangesNoView(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 100*ms, 0).startAll()
	for w.now < 30*time.Second {
		for _, node := range w.nodes {
			if node.pausedUntil < w.now && w.random.IntN(2) == 0 {
				node.pausedUntil = w.now + w.upTo(600*ms)
			}
		}
		w.run(100 * ms)
	}
	w.wantViewChanges(0)
	w.settle(3 * time.Second)
}

func TestBackoffOutlastsASlowNetwork(t *testing.T) {
	w := newNetwork(t, 1, 5, 50*ms).startAll()
	w.run(3 * time.Second)
	w.delay = func(int, int) time.Duration { return 1500 * ms }
	w.run(40 * time.Second)
	changes := w.nodes[0].machine.Status().ViewChanges
	w.run(20 * time.Second)
	w.wantViewChanges(changes + 1)
	if w.oldest() > 8*time.Second {
		t.Errorf("the final watermark is %v old", w.oldest())
	}
	w.delay = func(int, int) time.Duration { return 20 * ms }
	w.run(30 * time.Second)
	if allowance := w.nodes[0].machine.Status().Allowance; allowance > 750*ms {
		t.Errorf("the allowance stayed at %v", allowance)
	}
}

func TestField17LongOutageThenBacklog(t *testing.T) {
	for _, leaderDies := range []bool{false, true} {
		t.Run(fmt.Sprint("leader dies: ", leaderDies), func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1, 9, 10*ms).startAll()
			w.delay = func(int, int) time.Duration { return 100 * ms }
			w.run(3 * time.Second)
			w.partition(w.nodes[5:]...)
			w.run(time.Second)
			stalled := len(w.judge.chain)
			w.run(40 * time.Second)
			if len(w.judge.chain) != stalled {
				t.Fatal("blocks became final without a quorum")
			}
			changes := uint64(0)
			if leaderDies {
				w.nodes[0].crash()
				changes++
			}
			for _, node := range w.nodes {
				node.maxStep = 40 * ms
			}
			w.partition()
			healed := w.now
			w.settle(20 * time.Second)
			w.wantViewChanges(changes)
			pause := w.longestPause(healed)
			if t.Logf("resumed after %v", pause); pause > 2*time.Second {
				t.Errorf("output took %v to resume", pause)
			}
		})
	}
}

var study = flag.Bool("study", false, "run TestStudy, which prints waits by leader site and quorum")

// TestStudy prints what other quorums would give. One round means that 19 prepare
// votes, cast after executing the block, would make it final.
func TestStudy(t *testing.T) {
	if !*study {
		t.Skip("needs -study")
	}
	measure := func(t *testing.T, first, quorum int, tick time.Duration, dead []int, steps func(*node) []finalAt) string {
		w := newWorld(t, tick, first).startAll()
		w.unchecked = true
		for _, node := range w.nodes {
			node.machine.prepares.quorum, node.machine.commits.quorum = quorum, min(quorum, 15)
		}
		w.run(time.Second)
		for _, operator := range dead {
			w.nodes[operator].crash()
		}
		w.run(3 * time.Second)
		p50, p99 := w.waits(2*time.Second, 3*time.Second, steps)
		return fmt.Sprintf("%d/%d", p50.Milliseconds(), p99.Milliseconds())
	}
	certified := func(n *node) []finalAt { return n.certified }
	first := 0
	for site, name := range siteNames {
		leader := first
		first += siteOperators[site]
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dead := []int{2, 5, 6, 9, 12}
			t.Logf("| %s | q15 %s | q14 %s | one round %s | five dead: q15 %s | q14 %s | tick 20 %s | tick 5 %s |", name,
				measure(t, leader, 15, 10*ms, nil, finals), measure(t, leader, 14, 10*ms, nil, finals), measure(t, leader, 19, 10*ms, nil, certified),
				measure(t, leader, 15, 10*ms, dead, finals), measure(t, leader, 14, 10*ms, dead, finals),
				measure(t, leader, 15, 20*ms, nil, finals), measure(t, leader, 15, 5*ms, nil, finals))
		})
	}
}

func TestRenewalIsCheapAndRollsNobodyBack(t *testing.T) {
	w := runningWorld(t)
	w.jitter = 20 * ms
	for _, operator := range []int{4, 12} {
		w.nodes[operator].restartOn(disk{})
		w.run(1500 * ms)
	}
	w.settle(0)
	rollbacks := 0
	for _, node := range w.nodes {
		rollbacks += node.rollbacks
	}
	w.nodes[4].crash()
	w.nodes[12].crash()
	pause := w.longestPause(2500 * ms)
	_, p99 := w.waits(2500*ms, 4800*ms, finals)
	t.Logf("pause %v, p99 %v, %d rollbacks", pause, p99, rollbacks)
	if w.wantViewChanges(2); rollbacks > 0 || w.leader().operator != 0 || pause > 400*ms {
		t.Errorf("operator %d leads after a pause of %v and %d rollbacks", w.leader().operator, pause, rollbacks)
	}
}

// Each liar is heard and proposes, so only its lag gives it away. One outage must
// not pass for load. Several do, and leave slack that only the first liar may spend.
func TestFiveEmptyLeadersInARowAfterAnOutage(t *testing.T) {
	for _, outages := range [][]time.Duration{{2 * time.Second}, {5 * time.Second}, {600 * ms, 600 * ms, 2 * time.Second}} {
		t.Run(fmt.Sprint(outages), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 20*ms, 0).startAll()
			w.run(2500 * ms)
			last := len(outages) - 1
			for _, outage := range outages[:last] {
				w.partition(w.nodes[10:]...)
				w.run(outage)
				w.partition()
				w.run(300 * ms)
			}
			w.partition(w.nodes[10:]...)
			for _, node := range w.nodes[:5] {
				w.judge.liars[node.operator], node.cheat = true, slowBy(time.Hour)
			}
			w.run(outages[last])
			w.partition()
			healed := w.now
			w.settle(5 * time.Second)
			t.Logf("resumed after %v, under operator %d", w.now-healed, w.leader().operator)
			w.wantViewChanges(5)
		})
	}
}

// A renewal starts the leader's time to open its view again, and each liar once took two.
func TestFiveEmptyLeadersInARowGainOneRenewalBetweenThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20*ms, 0).startAll()
	w.run(2500 * ms)
	for _, node := range w.nodes[:5] {
		w.judge.liars[node.operator], node.cheat = true, slowBy(time.Hour)
	}
	began := w.now
	for ; w.now < began+6*time.Second; w.run(10 * ms) {
		for _, node := range w.live() {
			if m := node.machine; w.judge.liars[m.leader()] && w.now > began+500*ms {
				m.Step(w.now, m.leader(), &Rejoin{View: m.view.number})
			}
		}
	}
	w.wantViewChanges(6)
	if pause := w.longestPause(began); pause > 4500*ms {
		t.Errorf("output paused for %v", pause)
	}
}

// pauseUnderEmptyLeaders has the first f leaders propose empty cuts, and returns how long output stands still.
func (w *network) pauseUnderEmptyLeaders() time.Duration {
	w.run(3 * time.Second)
	for _, node := range w.nodes[:w.genesis.F()] {
		w.judge.liars[node.operator], node.cheat = true, slowBy(time.Hour)
	}
	began := w.now
	w.run(10 * time.Second)
	w.settle(0)
	w.wantViewChanges(uint64(w.genesis.F()))
	return w.longestPause(began)
}

func TestFEmptyLeadersInARowStopOutputForUnderFiveSecondsAtALongTick(t *testing.T) {
	t.Parallel()
	pause := newWorld(t, 100*ms, 0).startAll().pauseUnderEmptyLeaders()
	if t.Logf("pause %v", pause); pause > 5*time.Second {
		t.Errorf("output paused for %v", pause)
	}
}

func TestEightEmptyLeadersInARowStopOutputForUnderFiveSeconds(t *testing.T) {
	t.Parallel()
	if pause := newNetwork(t, 1, 33, 100*ms).startAll().pauseUnderEmptyLeaders(); pause > 5*time.Second {
		t.Errorf("output paused for %v", pause)
	}
}

func TestAnHonestSuccessorKeepsItsSeatAtAnyTick(t *testing.T) {
	t.Parallel()
	for _, tick := range []time.Duration{50 * ms, 100 * ms, 250 * ms, time.Second} {
		for _, delay := range []time.Duration{ms, 160 * ms} {
			w := newNetwork(t, 1, 5, tick).startAll()
			w.delay, w.jitter = func(int, int) time.Duration { return delay }, delay/4
			w.run(5 * time.Second)
			for _, node := range w.nodes {
				node.maxStep = 2 * tick // so the backlog takes many blocks
			}
			w.nodes[0].crash()
			w.run(5*time.Second + 30*tick)
			w.wantViewChanges(1)
			w.settle(0)
		}
	}
}
