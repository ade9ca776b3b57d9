package admit

import "testing"

// Other programs take the processors as a surge begins, so none reads as busy and no queue shows.
func TestWhatIsAdmittedIsFinalInTimeThoughTheCapacityFalls(t *testing.T) {
	each(t, []float64{2, 3}, func(n *network, slower float64) {
		n.hidden = true
		n.run(4*second, 0.9)
		n.capacity /= slower
		during := n.run(7*second, 1.5)
		n.require(during.worstWait.Seconds() < 2+slower, "waits are under 4 s at a half, and 5 s at a third", during)
	})
}

func TestNoPollOpensADoorWhoseWindowIsFull(t *testing.T) {
	n := newNetwork(t)
	for _, o := range n.operators {
		o.lie = &open
	}
	n.run(4*second, 0.5)
	n.capacity /= 2
	during := n.run(10*second, 2)
	n.require(during.worstWait < 5*second, "promise 4 holds", during)
}
