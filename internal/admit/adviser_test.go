package admit

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// holdBack plays the clients that heed the middle operator's advice.
func (n *network) holdBack(requests []Request, t *tally) []Request {
	var all []float64
	for _, operator := range n.operators {
		all = append(all, operator.Advice())
	}
	slices.Sort(all)
	n.advice = append(n.advice, all[1])
	advice := n.advice[max(len(n.advice)-1-int(adviceDelay/step), 0)]
	return slices.DeleteFunc(requests, func(r Request) bool {
		account := binary.BigEndian.Uint64(r.Account[:])
		if advice == AccountLimit || float64(account%10) >= 10*n.heeding || n.throttle.Pass(n.now, advice, r.Account, &r.ID) {
			return false
		}
		if t.heldBack++; account > 50_000 {
			t.lightRefused++
		}
		return true
	})
}

// backlog is what was admitted and is not known to be final.
func (n *network) backlog() float64 {
	backlog := n.done.size - n.history[max(0, len(n.history)-1-int(n.delay/step))].size
	for _, waiting := range n.queue {
		backlog += waiting.left
	}
	return backlog
}

func TestClientsThatHeedAdviceLeaveTheDoorNothingToRefuse(t *testing.T) {
	const capacity = 30_000
	for _, load := range []struct{ factor, makerShare float64 }{{1.2, 0.8}, {2, 0.8}, {5, 0.8}, {2, 0}, {8, 0}} {
		n := newNetwork(capacity)
		n.makerShare, n.heeding, n.room = load.makerShare, 1, 1.1*capacity
		if calm := n.run(3*time.Second, 0.4*capacity); calm.admitted != calm.offered {
			t.Fatalf("refused below capacity: %+v", calm)
		}
		onset := n.run(6*time.Second, load.factor*capacity)
		held := n.run(10*time.Second, load.factor*capacity)
		t.Logf("%.1f times capacity: onset %+v, held %+v", load.factor, onset, held)
		if onset.ordered < 0.8*6*capacity || held.ordered < 0.95*10*capacity || held.worstLag > time.Second {
			t.Error("the advice left capacity unused, or a long queue")
		}
		if atDoor := held.offered - held.heldBack - held.admitted; atDoor > 0 || held.disputed > 0 {
			t.Errorf("the door refused %d", atDoor)
		}
		if load.factor <= 2 && load.makerShare > 0 && held.lightRefused > 0 {
			t.Error("light accounts were held back while heavy ones were served")
		}
		n.run(4*time.Second, 0.5*capacity)
		if after := n.run(time.Second, 0.9*capacity); after.admitted != after.offered {
			t.Errorf("no recovery: %+v", after)
		}
	}
}

func TestClientsThatIgnoreAdviceDoNotStarveTheOthers(t *testing.T) {
	const capacity = 30_000
	n := newNetwork(capacity)
	n.makerShare, n.heeding = 0.8, 0.5
	n.run(3*time.Second, 0.4*capacity)
	n.run(15*time.Second, 4*capacity)
	held := n.run(5*time.Second, 4*capacity)
	advice, level := n.operators[0].Advice(), n.operators[0].Level()
	if t.Logf("%+v", held); advice < level/8 || held.lightRefused > 0 || held.ordered < 0.95*5*capacity {
		t.Errorf("the advice is %.0f, and the door's level %.0f", advice, level)
	}
}

func TestTheDoorShutsBeforeALaneRunsOutOfRoom(t *testing.T) {
	const capacity = 30_000
	for _, heeding := range []float64{0, 1} {
		n := newNetwork(capacity)
		n.makerShare, n.heeding, n.room = 0.8, heeding, 1.1*capacity
		n.run(3*time.Second, 0.4*capacity)
		if surge := n.run(10*time.Second, 2*capacity); surge.worstBacklog > float64(n.room) {
			t.Errorf("with %v heeding: %+v", heeding, surge)
		}
	}
}

func TestThrottleHoldsEachAccountToTheAdvice(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	var throttle Throttle
	passed := map[uint64]int{}
	for now := time.Duration(0); now < 10*time.Second; now += step {
		for _, account := range []uint64{1, 2, 2, 2, 2, 2, 2, 2, 2, 1000 + uint64(now)} {
			if r := request(random, account); throttle.Pass(now, 200, r.Account, &r.ID) {
				passed[min(account, 3)]++
			}
		}
	}
	if passed[1] != 1000 || passed[2] < 2000 || passed[2] > 2060 || passed[3] != 1000 || len(throttle.paid) > 60 {
		t.Fatalf("of 1,000, 8,000 and 1,000, %v passed, and %d accounts are remembered", passed, len(throttle.paid))
	}
}

// beside runs the network for a step at a time, with one more sender who ignores advice.
func (n *network) beside(length time.Duration, rate, ignoring float64) (admitted, offered int) {
	frame := make([]Request, 10)
	for end := n.now + length; n.now < end; {
		taken := 0
		for range int(ignoring*step.Seconds()) / len(frame) {
			for i := range frame {
				frame[i] = request(n.random, 1<<40+n.random.Uint64N(20))
			}
			for _, operator := range n.operators {
				operator.Decide(n.now, frame)
			}
			if frame[0].Refusal == 0 {
				taken += len(frame)
			}
		}
		n.list(taken)
		n.queue = append(n.queue, slice{n.now, float64(taken)})
		t := n.run(step, rate)
		admitted, offered = admitted+t.admitted, offered+t.offered
	}
	return admitted, offered
}

func TestOneSenderThatFillsTheNetworkCannotKeepTheAdviceLow(t *testing.T) {
	const capacity = 30_000
	for _, share := range []float64{0.96, 1.02} {
		n := newNetwork(capacity)
		n.heeding = 1
		n.poll()
		n.run(3*time.Second, 0.4*capacity)
		n.beside(6*time.Second, 4*capacity, share*capacity)
		n.beside(12*time.Second, 0.4*capacity, share*capacity)
		if admitted, offered := n.beside(3*time.Second, 0.4*capacity, share*capacity); admitted < offered*95/100 {
			t.Errorf("beside %.2f of the capacity, the others got %d of %d", share, admitted, offered)
		}
	}
}

func TestSheddingEndsDespiteAShortWaitThatLoadDoesNotCause(t *testing.T) {
	for _, c := range []struct {
		heeding float64
		floor   time.Duration
	}{{1, 125 * time.Millisecond}, {1, 170 * time.Millisecond}, {0, 140 * time.Millisecond}} {
		n := newNetwork(10_000)
		n.heeding, n.makerShare = c.heeding, 0.8
		n.run(3*time.Second, 5_000)
		n.run(8*time.Second, 20_000)
		n.capacity, n.floor = 50_000, c.floor
		n.run(13*time.Second, 20_000)
		if later := n.run(2*time.Second, 20_000); later.admitted != later.offered {
			t.Errorf("%+v: %+v", c, later)
		}
	}
}

// Clients have saved up retries, and operators that have just started are slow.
func TestADoorThatReopensAdmitsLittleUntilTheFeedHasCarriedSome(t *testing.T) {
	const usual = 15_000
	n := newNetwork(0)
	n.now, n.room = 8*time.Second, 10*usual/3
	for _, operator := range n.operators {
		operator.Recall(usual)
	}
	n.run(time.Second, 3*usual)
	n.capacity = usual
	n.catchUp(0)
	n.capacity = usual / 20
	if first := n.run(1400*time.Millisecond, 3*usual); first.admitted == 0 || first.admitted > n.room/2 {
		t.Errorf("with room for %d and the feed all but still: %+v", n.room, first)
	}
	n.capacity = 6 * usual
	n.run(5*time.Second, 3*usual)
	if after := n.run(2*time.Second, 3*usual); after.admitted != after.offered {
		t.Errorf("refused once the feed was moving: %+v", after)
	}
}

// inOutage returns a network that carried a rate for a while, and has had no capacity for length.
func inOutage(capacity float64, room int, rate float64, length time.Duration) *network {
	n := newNetwork(capacity)
	n.room, n.heeding, n.makerShare = room, 1, 0.5
	n.poll()
	n.run(3*time.Second, rate)
	n.capacity = 0
	n.run(length, rate)
	return n
}

func TestAShortOutageAtOrdinaryLoadStartsNoAdvice(t *testing.T) {
	const usual = 15_000
	n := inOutage(55_000, 44_000, usual, 2*time.Second)
	n.capacity = 55_000
	n.catchUp(usual)
	n.run(time.Second, usual)
	if after := n.run(3*time.Second, usual); after.admitted != after.offered || n.operators[1].Advice() < AccountLimit {
		t.Errorf("the advice is %.0f after %+v", n.operators[1].Advice(), after)
	}
}

func TestRetriesThatMeetSlowOperatorsBuildNoNewBacklog(t *testing.T) {
	const usual = 6_000
	n := inOutage(22_000, 17_600, usual, 6*time.Second)
	n.capacity = 1.1 * usual
	n.catchUp(3 * usual)
	if after := n.run(8*time.Second, 3*usual); after.worstLag > calmLag {
		t.Errorf("the feed fell behind again: %+v", after)
	}
}
