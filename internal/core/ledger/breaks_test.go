package ledger

import (
	"slices"
	"testing"
)

func TestBreaksAreLaidToTheLanesThatMakeThem(t *testing.T) {
	for _, c := range []crowd{
		{name: "healthy", loss: 0.001},
		{name: "dead", faulty: 5},
		{name: "backwards", faulty: 1, lie: backwards},
		{name: "reversing", faulty: 5, lie: reversing},
		{name: "scattered", faulty: 5, lie: scattered},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			c.lanes, c.rate, c.retail, c.format1 = 21, 100e3, 0.14, true
			config := testConfig(t, c.lanes, 30*second)
			orderer, _, err := Restore(config, GenesisCheckpoint(config.Genesis), nil, nil)
			if err != nil {
				t.Fatal(err)
			}
			blocks, frames := c.blocks(config.Genesis.Network(), second)
			breaks, outputs := make([]int, c.lanes), 0
			for _, in := range blocks {
				ordered := orderer.Order(in)
				outputs += len(ordered.Txs)
				for lane, count := range ordered.Breaks {
					breaks[lane] += count
				}
			}
			// A liar's report that comes after the output breaks nothing.
			most, worst := outputs-frames*outputs/int(c.rate), slices.Max(breaks)
			for lane, count := range breaks {
				if count > 0 && (c.lie == silent || !slices.Contains(c.faultyLanes(), lane)) {
					t.Errorf("honest lane %d is charged %d", lane, count)
				}
			}
			if c.lie != silent && (worst < most/2 || worst > most*3/2) {
				t.Errorf("%v breaks, where a lane could make %d", breaks, most)
			}
		})
	}
}
