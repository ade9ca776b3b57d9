package admit

import (
	"testing"
	"time"
)

// unevenly runs with a capacity that changes every 250 ms, from a fifth of its mean to nearly twice that, as real machines' does.
func (n *network) unevenly(length time.Duration, load float64) (all outcome) {
	const spell = 250 * time.Millisecond
	defer func(mean float64) { n.capacity = mean }(n.capacity)
	mean, swing := n.capacity, 0.0
	for i := range length / spell {
		if swing = -swing; i%2 == 0 {
			swing = 1.6*n.random.Float64() - 0.8
		}
		n.capacity = mean * (1 + swing)
		o := n.run(spell, load)
		all.wanted, all.heldBack, all.refused, all.holes = all.wanted+o.wanted, all.heldBack+o.heldBack, all.refused+o.refused, all.holes+o.holes
		all.used, all.worstLag = all.used+o.used*(1+swing)*float64(spell)/float64(length), max(all.worstLag, o.worstLag)
	}
	return all
}

// A heavier load also takes longer, with no queue.
func TestAStepThatFitsUnevenMachinesLosesNothing(t *testing.T) {
	each(t, []float64{0.7, 0.85}, func(n *network, load float64) {
		n.heeding()
		n.unevenly(8*second, load*3/8)
		n.delay += 200 * time.Millisecond
		o := n.unevenly(20*second, load)
		n.require(o.lost() == 0, "nothing is lost", o)
	})
}

func TestUnevenMachinesStayFullInAnOverload(t *testing.T) {
	each(t, []float64{1.5, 2.5}, func(n *network, load float64) {
		n.heeding()
		n.unevenly(8*second, 0.35)
		n.delay += 200 * time.Millisecond
		n.unevenly(4*second, load)
		held := n.unevenly(15*second, load)
		n.require(held.used > 0.95 && held.holes < held.wanted/1000 && held.worstLag < 2*second, "the capacity is used", held)
		n.unevenly(3*second, 0.85)
		after := n.unevenly(8*second, 0.85)
		n.require(after.lost() == 0, "no limit outlasts it", after)
	})
}

// The new leader's first blocks are small.
func TestAChangeOfLeaderWithASlowStartLosesNothing(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.run(8*second, 0.4)
	lost := n.pause(900*time.Millisecond, 0.4).lost()
	n.capacity /= 15
	lost += n.run(500*time.Millisecond, 0.4).lost()
	n.capacity *= 15
	o := n.run(5*second, 0.4)
	n.require(lost+o.lost() == 0, "nothing is lost", o)
}

// With f dead, a needed operator loses half its time in stretches. Waits then swing by half a second, whatever the load.
func TestAJerkyOperatorInTheQuorumCostsNoLoadThatFits(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.run(8*second, 0.3)
	n.delay += 200 * time.Millisecond
	var all outcome
	for round := range 24 {
		load := 0.3 + 0.5*float64(min(round/8, 1))
		n.capacity = capacity / 8
		slow := n.run(time.Duration(400+n.random.IntN(300))*time.Millisecond, load)
		n.capacity = 2 * capacity
		quick := n.run(550*time.Millisecond, load)
		all.wanted, all.heldBack = all.wanted+slow.wanted+quick.wanted, all.heldBack+slow.lost()+quick.lost()
	}
	n.require(all.lost() < all.wanted/100, "99% are admitted", all)
}

// No rate is known yet, and the first blocks are small.
func TestANewNetworkWithASlowStartLosesNothing(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.run(second, 0.02)
	n.capacity /= 15
	lost := n.run(900*time.Millisecond, 0.4).lost()
	n.capacity *= 15
	o := n.run(5*second, 0.4)
	n.require(lost+o.lost() == 0, "nothing is lost", o)
}

// When f die beside a slow operator, blocks trickle until it has caught up. A limit would make it fetch what its door refused.
func TestATrickleAtTheUsualLoadBeginsNoLimit(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.run(8*second, 0.375)
	n.capacity /= 20
	lost := n.run(1500*time.Millisecond, 0.375).lost()
	n.capacity *= 20
	o := n.run(5*second, 0.375)
	n.require(lost+o.lost() == 0, "nothing is lost", o)
}

// Memory that a machine has never used is slow to touch.
func TestANewNetworkRefusesNothingThoughItsMachinesAreCold(t *testing.T) {
	each(t, []time.Duration{0, 15 * second}, func(n *network, age time.Duration) {
		const load = 0.6
		n.heeding()
		n.run(age, load)
		n.capacity = capacity / 4
		cold := n.run(2*second, load)
		n.capacity = capacity
		warm := n.run(3*second, load)
		n.require(cold.lost()+warm.lost() <= (cold.wanted+warm.wanted)/100, "99% are admitted", warm)
	})
}
