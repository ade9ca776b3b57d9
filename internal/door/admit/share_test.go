package admit

import (
	"testing"
	"time"

	"tidewater/protocol"
)

func (n *network) average() float64 {
	return 1 - float64(n.outcome.lost())/float64(n.outcome.wanted)
}

func TestUsualRatesSurviveAFloodOfFreshKeys(t *testing.T) {
	type setting struct {
		usual float64
		room  int
		heeds bool
	}
	each(t, []setting{{0.3, 0, false}, {0.3, 1.1 * capacity, true}, {0.6, 1.1 * capacity, false}, {0.6, 0, true}}, func(n *network, c setting) {
		small, trader := n.oneAccount(100), n.oneAccount(3)
		n.room, n.makers.heeds, small.heeds = c.room, c.heeds, c.heeds
		n.run(15*second, c.usual)
		newcomer, flood := n.oneAccount(200), n.freshKeys(2*capacity)
		newcomer.heeds = c.heeds
		o := n.run(30*second, c.usual)
		n.Logf("makers %.4f, small %.4f, trader %.3f, retail %.2f, newcomer %.2f, flood %.2f", n.makers.share(), small.share(), trader.share(), n.retail.share(), newcomer.share(), flood.share())
		n.require(min(n.makers.share(), small.share()) > 0.99 && trader.share() > 0.95 && o.used > 0.95, "usual rates are kept, and the capacity is used", o)
		n.require(newcomer.share() > 0.85*flood.share() && newcomer.share()*newcomer.rate < 1.3*flood.share()*flood.rate/float64(flood.connections), "the rest is shared by connection", o)
	})
}

func TestTrapAFloodWithAHistoryLeavesMakersAboveTheAverage(t *testing.T) {
	each(t, []uint64{1, 100, 5000}, func(n *network, keys uint64) {
		small := n.oneAccount(100)
		flood := n.add(&sender{rate: 0.6 * capacity, frame: 8, merges: true, connections: 20, account: func() uint64 { return 1<<50 + n.random.Uint64N(keys) }})
		n.run(20*second, 0.3)
		flood.rate = 1.6 * capacity
		n.run(3*second, 0.3)
		o := n.run(20*second, 0.3)
		n.Logf("makers %.3f, small %.3f, flood %.3f, average %.3f", n.makers.share(), small.share(), flood.share(), n.average())
		n.require(min(n.makers.share(), small.share()) > n.average(), "makers fare better than the average", o)
	})
}

func TestAFloodEarnsNoProtectionWhileItLasts(t *testing.T) {
	n := newNetwork(t)
	n.room = 1.1 * capacity
	n.run(15*second, 0.4)
	n.add(&sender{rate: 2 * capacity, frame: 8, connections: 20, account: func() uint64 { return 1<<50 + n.random.Uint64N(500) }})
	n.run(30*second, 0.4)
	o := n.run(10*second, 0.4)
	n.require(n.makers.share() > 0.99, "usual rates are kept", o)
}

func TestBytesCount(t *testing.T) {
	n := newNetwork(t)
	n.run(10*second, 0.4)
	whale := n.oneAccount(0.1 * capacity)
	whale.size = 4096 + protocol.TxOverhead
	n.run(6*second, 0.4)
	o := n.run(10*second, 0.4)
	n.Logf("makers %.3f, whale %.3f", n.makers.share(), whale.share())
	n.require(n.makers.share() > 0.99 && o.worstLag < heldLag && o.used > 0.9, "the others lose nothing", o)
	asBefore(t, shortQueue, o.worstLag < second, o)
}

func TestAReservedRateNeedsNoHistory(t *testing.T) {
	n := newNetwork(t, map[protocol.PublicKey]float32{body(2<<32, 200).Account(): 1200, body(3<<32, 200).Account(): 500})
	within, over := n.oneAccount(0), n.oneAccount(0)
	n.run(3*second, 0.3)
	flood := n.freshKeys(3 * capacity)
	n.run(4*second, 0.3)
	within.rate, over.rate = 1000, 1000
	o := n.run(10*second, 0.3)
	n.Logf("within %.3f, over %.3f, flood %.3f", within.share(), over.share(), flood.share())
	n.require(within.share() == 1 && over.share() > 0.5+flood.share()/3 && over.share() < 0.7, "reserved rates are kept, and no more", o)
}

// The door is left some. Advice cannot reach light accounts, since it would hold back all honest ones whenever a flood
// of fresh keys ignored it. And a door that let the rest of the excess in would split the operators three times as often.
func TestClientsThatHeedAdviceLeaveTheDoorLittleToRefuse(t *testing.T) {
	each(t, []float64{1.2, 2, 3, 5, 8}, func(n *network, load float64) {
		n.room, n.makers.heeds, n.retail.heeds = 1.1*capacity, true, true
		n.run(20*second, 0.3)
		onset := n.run(6*second, load)
		n.require(onset.used > 0.8 && (load > 2 || onset.worstBacklog < n.room), "the onset wastes little, and keeps within the room", onset)
		asBefore(n.T, prompt, load > 5 || onset.worstBacklog < n.room, onset)
		held := n.run(10*second, load)
		left := held.wanted / 12
		if load > 3 { // light accounts alone are then most of the capacity, and the advice gives makers as good a share
			left = held.wanted / 4
		}
		n.require(held.used > 0.95 && held.worstLag < heldLag && held.refused < left && held.disputed < (held.wanted-held.lost())/20, "clients do the shedding", held)
		asBefore(n.T, shortQueue, held.worstLag < second, held)
		n.run(3*second, 0.5)
		after := n.run(second, 0.9)
		n.require(after.lost() == 0, "all is normal after 3 s", after)
	})
}

func TestHeedingAdviceCostsLittleBesideThoseWhoIgnoreIt(t *testing.T) {
	each(t, []float64{0.5, 1, 3}, func(n *network, ratio float64) {
		n.makers.heeds = true
		deaf := n.add(&sender{rate: 0.3 * capacity * ratio / (1 + ratio), frame: 4, connections: 20, account: func() uint64 { return 1<<50 + n.makers.account() }})
		n.run(7*second, 0.3/0.86/(1+ratio))
		deaf.rate = 2 * capacity * ratio / (1 + ratio)
		load := 2 / (1 + ratio) / 0.86
		n.run(8*second, load)
		o := n.run(10*second, load)
		n.Logf("heeding %.3f, deaf %.3f, average %.3f", n.makers.share(), deaf.share(), n.average())
		n.require(n.makers.share() > 0.8*n.average() && o.used > 0.95, "those who heed get near their share", o)
	})
}

func TestOneSenderThatFillsTheNetworkCannotKeepTheAdviceLow(t *testing.T) {
	each(t, []float64{0.96, 1.02}, func(n *network, share float64) {
		n.makers.heeds, n.retail.heeds = true, true
		n.run(3*second, 0.4)
		n.add(&sender{rate: share * capacity, frame: 10, merges: true, connections: 20, account: func() uint64 { return 1<<40 + n.random.Uint64N(20) }})
		n.run(6*second, 4)
		n.run(12*second, 0.4)
		o := n.run(3*second, 0.4)
		n.require(n.makers.admitted+n.retail.admitted >= (n.makers.wanted+n.retail.wanted)*95/100, "the others get 95%", o)
	})
}

// Reading and fetching a flood's first second take most of the processors.
func TestUsualRatesSurviveTheOnsetOfAFloodThatChokesTheFeed(t *testing.T) {
	n := newNetwork(t)
	n.run(15*second, 0.15)
	n.freshKeys(2 * capacity)
	n.run(300*time.Millisecond, 0.15)
	n.capacity = capacity / 10
	onset := n.run(1500*time.Millisecond, 0.15)
	n.require(n.makers.share() > 0.99, "usual rates are kept", onset)
}
