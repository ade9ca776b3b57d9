package consensus

import (
	"cmp"
	"flag"
	"fmt"
	"testing"
	"time"
)

var (
	seeds     = flag.Uint64("seeds", 40, "how many seeds TestChaos runs")
	operators = flag.Int("operators", 0, "the size of TestChaos's network, instead of 5 and 9")
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestChaos")
)

// TestChaos draws faults from a seed while the judge watches, and then demands
// that every honest node votes and is current.
func TestChaos(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runChaos(t, seed)
		})
	}
}

func TestOneSeedGivesOneHistory(t *testing.T) {
	for seed := range uint64(4) {
		if first, second := runChaos(t, seed), runChaos(t, seed); first != second {
			t.Errorf("seed %d gave histories %x and %x", seed, first, second)
		}
	}
}

func runChaos(t *testing.T, seed uint64) uint64 {
	w := newNetwork(t, seed, cmp.Or(*operators, []int{5, 5, 5, 9}[seed%4]), 50*ms)
	n := w.genesis.N()
	// Each of f operators either has a twin or has its disk swapped. Early leaders
	// are the likeliest, since they can do the most harm.
	var forgetful []*node
	first := w.random.IntN(3)
	for operator := first; operator < first+w.genesis.F(); operator++ {
		if w.random.IntN(2) == 0 {
			forgetful = append(forgetful, w.nodes[operator])
		} else {
			w.judge.liars[operator] = true
			w.addNode(operator)
		}
	}
	for _, node := range w.nodes {
		node.syncTime, node.executeTime = w.upTo(30*ms), w.upTo(20*ms)
		// A short memory makes peers prune, and laggards jump.
		node.keep = 20 + w.random.IntN(200)
	}
	w.startAll()

	backups := map[*node]disk{}
	for range 40 {
		target := w.nodes[w.random.IntN(len(w.nodes))]
		switch fault := w.random.IntN(13); {
		case fault == 0 && target.machine != nil:
			target.crash()
			w.after(w.upTo(2*time.Second), func() { target.startIfDown() })
		case fault == 1:
			for _, node := range w.nodes {
				node.crash()
				w.after(w.upTo(500*ms), func() { node.startIfDown() })
			}
		case fault == 2:
			var apart []*node
			for _, i := range w.random.Perm(len(w.nodes))[:1+w.random.IntN(n/2+1)] {
				apart = append(apart, w.nodes[i])
			}
			w.partition(apart...)
		case fault == 3:
			w.loss, w.jitter = w.random.Float64()*0.3, w.upTo(400*ms)
		case fault == 4:
			w.dropSome()
		case fault == 5:
			target.pausedUntil = w.now + w.upTo(2*time.Second)
		case fault == 6 && len(forgetful) > 0:
			node := forgetful[w.random.IntN(len(forgetful))]
			old := backups[node]
			backups[node] = node.disk.clone()
			node.restartOn(old)
		case fault == 7 || fault == 8:
			w.provoke(target)
		default:
			w.calm()
		}
		w.run(w.upTo(time.Second))
	}

	w.calm()
	for _, node := range w.nodes {
		if node.startIfDown(); w.judge.liars[node.operator] && seed%8 < 4 {
			node.crash()
		}
	}
	w.run(2 * time.Second)
	// Renewals are rationed, so a node may be left out of the vote for a while.
	for end := w.now + 10*time.Second; w.oldest() > 2*time.Second; w.run(100 * ms) {
		if w.now > end {
			w.settle(0)
		}
	}
	w.settle(2*renewalCost + 5*time.Second)
	return w.judge.history
}

func (n *node) startIfDown() {
	if n.machine == nil {
		n.start()
	}
}

func (w *network) oldest() (age time.Duration) {
	for _, node := range w.live() {
		age = max(age, node.age())
	}
	return age
}

func (w *network) calm() {
	w.partition()
	w.loss, w.jitter, w.drop = 0, 5*ms, nil
}

// dropSome loses one kind of vote on about half of the links, which leaves
// certificates that few nodes have seen.
func (w *network) dropSome() {
	lost, links := []kind{kindProposal, kindPrepare, kindCommit, kindTimeout, kindOpening}[w.random.IntN(5)], w.random.Uint64()
	w.drop = func(from, to *node, m Message) bool {
		return (m.kind() == lost || m.kind() == kindPrepared) && links>>((from.operator*7+to.operator)%64)&1 == 0
	}
}

// provoke makes a few nodes wish for an arbitrary view, as wrong timers might.
func (w *network) provoke(first *node) {
	if first.machine == nil {
		return
	}
	wish := &Wish{first.machine.view.number + 1 + uint64(w.random.IntN(w.genesis.N()))}
	for _, to := range w.nodes {
		if to == first || w.random.IntN(3) == 0 {
			for _, from := range w.random.Perm(w.genesis.N())[:w.genesis.F()+2] {
				w.send(w.nodes[from], to.operator, wish)
			}
		}
	}
}
