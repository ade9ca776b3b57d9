package admit

import (
	"testing"
	"time"
)

func TestTrapAnOutageLeavesNoCutback(t *testing.T) {
	each(t, []time.Duration{3 * second, 13 * second}, func(n *network, length time.Duration) {
		n.onChains()
		n.run(8*second, 0.5)
		n.pause(length, 0.5)
		n.catchUp(0.5)
		n.run(second, 0.5)
		after := n.run(5*second, 0.5)
		n.require(after.lost() == 0, "chains that are on time lose nothing", after)
	})
}
