package consensus

import (
	"slices"
	"testing"
	"time"
)

// cutLinks kills the first f operators, who include the leader, and cuts the last one's links to some of the others.
func cutLinks(t *testing.T, seed uint64, n, links int, oneWay time.Duration) *network {
	w := newNetwork(t, seed, n, 20*ms)
	w.delay = func(int, int) time.Duration { return oneWay }
	w.startAll().run(3 * time.Second)
	w.drop = func(from, to *node, _ Message) bool {
		return max(from.operator, to.operator) == n-1 && min(from.operator, to.operator) >= n-1-links
	}
	for _, dead := range w.nodes[:w.genesis.F()] {
		dead.crash()
	}
	return w
}

func TestCutLinksOfANeededOperatorStopNoVote(t *testing.T) {
	t.Parallel()
	for n, links := range map[int]int{9: 2, 13: 3, 21: 5} {
		for _, oneWay := range []time.Duration{ms, 100 * ms} {
			w := cutLinks(t, 1, n, links, oneWay)
			w.run(5 * time.Second)
			before := w.live()[0].machine.Status().Final
			if w.run(3 * time.Second); w.live()[0].machine.Status().Final == before || !w.nodes[n-1].machine.Status().Voting {
				t.Errorf("among %d, %v apart, nothing becomes final, or it does not vote: %+v", n, oneWay, w.nodes[n-1].machine.Status())
			}
		}
	}
}

// The first process reaches only some peers, and its stand-in the rest. The liars reach both, and say that everyone vouches for each.
func TestRelaysGiveNoViewToTwoProcesses(t *testing.T) {
	t.Parallel()
	for n, liars := range map[int]int{9: 1, 13: 3} {
		for seed := range uint64(6) {
			w := running(t, seed, n)
			first, standIn := w.nodes[n-1], w.addNode(n-1)
			w.judge.liars[n-1] = true // its timeouts know nothing of the other's commits
			standIn.disk = first.disk.clone()
			standIn.start()
			w.run(time.Second)
			order := w.random.Perm(n - 1)
			lying, side := order[:liars], map[int]*node{}
			for i, peer := range order[liars:] {
				side[peer] = []*node{first, standIn}[i%2]
				w.nodes[peer].machine.Step(w.now, n-1, &Claim{side[peer].machine.leases.process})
			}
			w.drop = func(from, to *node, m Message) bool {
				return from.operator == n-1 && side[to.operator] != from || to.operator == n-1 && m.kind() == kindLease && side[from.operator] != to
			}
			voters := map[uint64]*node{}
			for step := range 300 {
				if step%50 == 0 {
					wish := &Wish{w.nodes[0].machine.view.number + 1}
					for _, from := range w.nodes[:n-1] {
						from.Broadcast(wish)
					}
				}
				w.run(10 * ms)
				for _, process := range []*node{first, standIn} {
					m := process.machine
					lease := &Lease{m.leases.process, 0, m.view.number}
					for _, liar := range lying {
						m.Step(w.now, liar, lease)
						for voucher := range n - 1 {
							m.Step(w.now, liar, &Relay{n - 1, voucher, lease})
							for _, relay := range w.nodes[:n-1] {
								if voucher != liar || relay.operator != liar {
									relay.machine.Step(w.now, liar, &Relay{n - 1, voucher, lease})
								}
							}
						}
					}
					if other := voters[m.view.number]; m.mayVote() && other != nil && other != process {
						t.Fatalf("among %d, seed %d: both may vote in view %d", n, seed, m.view.number)
					} else if m.mayVote() {
						voters[m.view.number] = process
					}
				}
			}
			if len(voters) < 3 {
				t.Errorf("among %d, seed %d: only %d views had a voter", n, seed, len(voters))
			}
		}
	}
}

func TestALiarMakesARelaySendLittle(t *testing.T) {
	s := newScript(t)
	s.sent = nil
	for range 1000 {
		s.node.machine.Step(s.now, 1, &Relay{Seat: 1, Voucher: 2})
		s.node.machine.Step(s.now, 1, &Relay{Seat: 3, Voucher: 2})
	}
	s.node.machine.Step(s.now, 3, &Relay{Seat: 3, Voucher: 2})
	s.run(100 * ms)
	var seats []int
	for _, m := range s.sent {
		if relay, ok := m.(*Relay); ok {
			seats = append(seats, relay.Seat)
		}
	}
	if !slices.Equal(seats, []int{1, 3}) {
		t.Errorf("it passed on requests for the seats %v", seats)
	}
}
