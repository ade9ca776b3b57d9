package admit

import (
	"testing"
	"time"
)

const second = time.Second

func TestField08OverloadIsShedAlikeAndRecovers(t *testing.T) {
	each(t, []struct {
		load float64
		room int
	}{{1.2, 0}, {2, 0}, {3, 0}, {2, 1.1 * capacity}}, func(n *network, c struct {
		load float64
		room int
	}) {
		n.room = c.room
		calm := n.run(7*second, 0.4)
		n.require(calm.lost() == 0, "nothing is refused below capacity", calm)
		onset := n.run(8*second, c.load)
		n.require(onset.used > 0.95 && (c.room == 0 || onset.worstBacklog < c.room), "the onset wastes nothing, and keeps within the room", onset)
		held := n.run(10*second, c.load)
		n.require(held.used > 0.95 && held.worstLag < heldLag && held.disputed < (held.wanted-held.refused)/10, "shedding is prompt and alike", held)
		asBefore(n.T, shortQueue, held.worstLag < second, held)
		n.run(3*second, 0.5)
		after := n.run(second, 0.9)
		level := n.operators[0].Status()
		n.require(after.lost() == 0 && after.worstLag < 600*time.Millisecond && !level.Sheds(), "all is normal after 3 s", after)
	})
}

// A gateway's few large frames make the offer far lumpier.
func TestOverloadIsShedWhenAllAccountsShareAFrame(t *testing.T) {
	each(t, []float64{1.2, 2, 3}, func(n *network, load float64) {
		n.makers.merges, n.makers.connections, n.makers.frame = true, 1, int(load*capacity/200)
		n.run(3*second, 0.8)
		onset := n.run(8*second, load)
		n.require(onset.used > 0.95, "the onset wastes nothing", onset)
		held := n.run(10*second, load)
		n.require(held.used > 0.95 && held.worstLag < 1500*time.Millisecond && held.disputed < (held.wanted-held.refused)/10, "shedding is prompt and alike", held)
	})
}

// A saturated disk syncs all that has gathered at once, so the feed moves in
// lumps whose silences look like outages.
func TestOverloadIsShedWhenTheFeedMovesInLumps(t *testing.T) {
	each(t, []float64{1.5, 2, 3}, func(n *network, load float64) {
		n.lumpy = true
		n.run(3*second, 0.3)
		n.run(10*second, load)
		held := n.run(10*second, load)
		n.require(held.used > 0.9 && held.worstLag < 2*second, "the capacity is used", held)
	})
}

func TestAQueueThatNoOperatorSeesIsHeldToo(t *testing.T) {
	n := newNetwork(t)
	n.run(3*second, 0.9)
	n.run(10*second, 2)
	held := n.run(10*second, 2)
	n.require(held.used > 0.95 && held.worstLag < 2*second, "the capacity is used", held)
}

func TestTheQueueDoesNotCreepInALongOverload(t *testing.T) {
	n := newNetwork(t)
	n.run(3*second, 0.5)
	n.run(60*second, 1.5)
	held := n.run(10*second, 1.5)
	n.require(held.used > 0.95 && held.worstLag < second, "the lag stays short", held)
}

func TestABurstThatFitsIsNotRefused(t *testing.T) {
	each(t, []float64{0, 0.35}, func(n *network, before float64) {
		n.room = 1.1 * capacity
		n.run(3*second, before)
		burst := n.run(10*second, 0.95)
		n.require(burst.lost() == 0, "nothing is refused", burst)
	})
}

func TestAPauseAtThePeakRefusesNothing(t *testing.T) {
	each(t, []float64{0.5, 0.8, 0.9}, func(n *network, load float64) {
		n.room, n.makers.heeds = 2.5*capacity, true
		n.run(5*second, load)
		paused := n.pause(1500*time.Millisecond, load)
		n.delay += 150 * time.Millisecond
		after := n.run(15*second, load)
		n.require(paused.lost()+after.lost() == 0, "nothing is refused", after)
	})
}

func TestALongerWayRoundAtPeakLoadRefusesNothing(t *testing.T) {
	n := newNetwork(t)
	n.delay = 650 * time.Millisecond
	n.run(3*second, 0.9)
	for range 5 { // operators die a second apart
		n.delay += 100 * time.Millisecond
		during := n.run(second, 0.9)
		n.require(during.lost() == 0, "nothing is refused", during)
	}
}

func TestALiarAndALaggingOperatorRefuseNothing(t *testing.T) {
	each(t, []time.Duration{800 * time.Millisecond, 4 * second}, func(n *network, slow time.Duration) {
		n.room, n.operators[0].lie = 1.1*capacity, &Wish{Budget: minRate}
		n.run(3*second, 0.8)
		for n.operators[1].slow < slow {
			n.operators[1].slow += 100 * time.Millisecond
			during := n.run(250*time.Millisecond, 0.8)
			if level := n.operators[2].Status(); during.lost() > 0 || level.Shut || level.Sheds() {
				n.Fatalf("the level is %+v: %+v", level, during)
			}
		}
	})
}

func TestAnOutageStopsAdmissionUntilItEnds(t *testing.T) {
	n := newNetwork(t)
	n.run(3*second, 0.25)
	n.pause(MaxLag+2*Interval, 0.25)
	during := n.pause(20*second, 0.25)
	n.require(during.refused == during.wanted, "nothing is admitted", during)
	n.run(1500*time.Millisecond, 0.25)
	after := n.run(3*second, 0.25)
	n.require(after.lost() == 0, "nothing is refused", after)
}

func TestFullRateReturnsWithin3sOfReceipts(t *testing.T) {
	type outage struct {
		length, delay time.Duration
		usual, after  float64
		restart       bool
	}
	each(t, []outage{
		{2 * second, 450 * time.Millisecond, 0.3, 0.3, false},
		{5 * second, 450 * time.Millisecond, 0.4, 0.8, false},
		{5 * second, 450 * time.Millisecond, 0.4, 0.8, true},
		{6 * second, 900 * time.Millisecond, 0.2, 0.6, false},
		{6 * second, 900 * time.Millisecond, 0.33, 0.66, true},
		{3 * second, 450 * time.Millisecond, 0, 0.6, false},
	}, func(n *network, c outage) {
		n.room, n.delay, n.makers.heeds = 1.1*capacity, c.delay, true
		n.run(3*second, c.usual)
		if n.pause(c.length, c.usual); c.restart {
			n.restart(nil)
		}
		n.run(3*second+c.delay, c.after)
		after := n.run(5*second, c.after)
		n.require(after.lost() == 0, "nothing is refused", after)
	})
}

func TestALowEstimateOfCapacityIsSoonDropped(t *testing.T) {
	n := newNetwork(t)
	n.delay = 950 * time.Millisecond
	n.run(3*second, 0.33)
	n.pause(6*second, 0.33)
	// The feed comes back as a trickle, while clients send their backlog too.
	n.capacity = capacity / 15
	n.run(4*second, 0.66)
	n.capacity = capacity
	n.catchUp(0.66)
	n.run(2*second, 0.66)
	after := n.run(3*second, 0.66)
	n.require(after.lost() == 0, "nothing is refused", after)
}

func TestRetriesThatMeetSlowOperatorsKeepPromise4(t *testing.T) {
	each(t, []float64{0.1, 0.3}, func(n *network, left float64) {
		n.room = 0.8 * capacity
		n.run(3*second, 0.27)
		n.pause(6*second, 0.27)
		n.capacity = left * capacity
		n.catchUp(0.8)
		surge := n.run(8*second, 0.8)
		n.require(surge.worstWait < 5*second && (left < 0.3 || surge.worstLag < 2*second), "no new backlog builds", surge)
		asBefore(n.T, shortQueue, left < 0.3 || surge.worstLag <= second, surge)
	})
}

func TestAWaitThatLoadDoesNotCauseIsSoonExcused(t *testing.T) {
	n := newNetwork(t)
	n.run(3*second, 0.3)
	for ; n.delay < 1700*time.Millisecond; n.delay += 50 * time.Millisecond {
		n.run(100*time.Millisecond, 0.3)
	}
	n.Logf("meanwhile %+v", n.run(8*second, 0.3))
	later := n.run(10*second, 0.3)
	n.require(later.lost() == 0, "shedding has ended", later)
}

func TestSheddingEndsWhenTheCapacityRises(t *testing.T) {
	each(t, []bool{false, true}, func(n *network, heeds bool) {
		n.capacity, n.makers.heeds = capacity/2, heeds
		n.run(3*second, 0.25)
		n.run(8*second, 1)
		n.capacity = 2.5 * capacity
		n.run(13*second, 1)
		later := n.run(2*second, 1)
		n.require(later.lost() == 0, "shedding has ended", later)
	})
}

// A lane's room is the same for slow machines, which could not order a quarter of it in time.
func TestSlowMachinesReopenIntoAFloodInTime(t *testing.T) {
	n := newNetwork(t)
	n.room = 40 * capacity
	n.run(3*second, 0.4)
	n.pause(4*second, 0.4)
	n.catchUp(4)
	surge := n.run(8*second, 4)
	n.require(surge.worstWait < 5*second && surge.used > 0.8, "promise 4 holds", surge)
}

func TestACapacityThatHasGoneIsForgotten(t *testing.T) {
	n := newNetwork(t)
	n.capacity = 3 * capacity
	n.run(3*second, 2.7)
	n.capacity = capacity
	n.run(15*second, 0.4)
	onset := n.run(8*second, 2)
	n.require(onset.worstLag < 2*second, "shedding begins in time", onset)
	asBefore(t, prompt, onset.worstLag < 1800*time.Millisecond, onset)
}

// The operator nearest a flood lists it well before the others, so the watermark passes much that is not ordered yet.
func TestAWatermarkAheadOfTheFeedIsNotTakenForCapacity(t *testing.T) {
	n := newNetwork(t)
	n.room, n.lumpy, n.lead = 40*capacity, true, 200*time.Millisecond
	n.run(10*second, 0.4)
	n.freshKeys(2 * capacity)
	onset := n.run(10*second, 0.4)
	n.require(onset.worstLag <= MaxLag+Interval && n.makers.share() > 0.99, "the door hardly shuts", onset)
	asBefore(t, prompt, onset.worstLag < 2*second, onset)
}

// Full processors hold work in sockets and in the scheduler, where no probe measures it.
func TestSheddingIsPromptWhenProcessorsAreFull(t *testing.T) {
	n := newNetwork(t)
	calm := n.run(7*second, 0.9)
	n.require(calm.lost() == 0, "nothing is refused below capacity", calm)
	onset := n.run(8*second, 2)
	n.require(onset.used > 0.95 && onset.worstLag < 2*second, "the onset stays well short of shutting", onset)
	held := n.run(10*second, 2)
	n.require(held.used > 0.95 && held.worstLag < second, "the queue is short", held)
}

func TestABurstThatFitsIsNotRefusedThoughProcessorsAreFull(t *testing.T) {
	n := newNetwork(t)
	n.run(5*second, 0.35)
	burst := n.run(10*second, 0.97)
	n.require(burst.lost() == 0, "nothing is refused", burst)
}

// The lag that load does not cause is learnt only while processors are to spare.
func TestANodeThatStartsWithFullProcessorsDoesNotTakeItsLagForAQueue(t *testing.T) {
	n := newNetwork(t)
	n.run(5*second, 0)
	o := n.run(5*second, 0.5)
	n.require(o.lost() == 0, "nothing is refused", o)
}

func TestAShortOutageAtOrdinaryLoadStartsNoAdvice(t *testing.T) {
	n := newNetwork(t)
	n.room, n.makers.heeds, n.retail.heeds = 0.8*capacity, true, true
	n.run(3*second, 0.27)
	n.pause(2*second, 0.27)
	n.catchUp(0.27)
	n.run(second, 0.27)
	after := n.run(3*second, 0.27)
	level := n.operators[1].Status()
	n.require(after.lost() == 0 && !level.Sheds(), "nothing is refused or advised against", after)
}

func TestAdmissionsThatComeToNothingAreNotTakenForLostCapacity(t *testing.T) {
	n := newNetwork(t)
	n.capacity, n.room = 1.5*capacity, 0.5*capacity
	n.run(5*second, 0.9)
	n.wasted = 0.7
	n.run(5600*time.Millisecond, 2)
	n.wasted = 0
	after := n.run(second, 2)
	n.require(after.wanted-after.refused > 0.7*capacity, "most of the earlier rate is admitted", after)
}

// The lag jumps with each block, and a level that followed it would split the operators.
func TestTheLevelIsSteadyWhenTheRoomIsTheLimit(t *testing.T) {
	n := newNetwork(t)
	n.capacity, n.room = 3*capacity, 0.5*capacity
	n.run(10*second, 0.6)
	n.run(3*second, 2)
	var admitted, disputed int
	for range 100 {
		n.delay = time.Duration(400+n.random.IntN(150)) * time.Millisecond
		o := n.run(2*Interval, 2)
		admitted, disputed = admitted+o.wanted-o.refused, disputed+o.disputed
	}
	t.Log(admitted, disputed)
	asBefore(t, alike, disputed <= admitted/30, disputed)
	if admitted < 9*capacity || disputed > admitted/6 {
		t.Errorf("%d were admitted, and %d of those disputed", admitted, disputed)
	}
}
