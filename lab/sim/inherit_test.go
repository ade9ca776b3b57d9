package sim

import (
	"slices"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// laggard is an author whose blocks trail the clock by a second.
type laggard struct {
	replica.Faithful
	*world
}

func (l laggard) Propose(lanes *lane.Lanes, parent []consensus.Tip) ([]consensus.Tip, bool) {
	return lanes.ProposeUpTo(parent, func(int) protocol.Stamp { return l.trueTime() - protocol.Second })
}

// Near voters have ordered blocks that far ones left the view without voting for. Under load, a rewind takes half a second.
func TestALiveLeaderIsReplacedWithoutRewinds(t *testing.T) {
	t.Parallel()
	w := worldwide(t)
	w.runUntil(2 * second)
	leaders := w.genesis.Leaders
	w.machines[leaders[0]].process.replica.Author = laggard{world: w}
	w.waits(1500 * ms)
	rewound := slices.DeleteFunc(slices.Clone(leaders[1:]), func(operator int) bool { return w.status(operator).Counts.Rewinds == 0 })
	if changes := w.status(leaders[1]).Consensus.Deposed; changes != 1 || len(rewound) > 0 {
		t.Errorf("after %d changes of leader, %v have rewound", changes, rewound)
	}
}
