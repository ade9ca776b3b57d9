package replica

import (
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

func TestManyBodiesAreWantedByTheFrameIfAnHonestLaneListsIt(t *testing.T) {
	const frames, each = 50, 10
	for listers, want := range map[int]int{2: frames * each, 3: fewWants + frames - fewWants/each} {
		b := newBench(t)
		runs, ordered := make([]*pool.Run, frames), new(ledger.Ordered)
		for i := range runs {
			items := make([]pool.Item, each)
			for at := range items {
				items[at] = pool.Stub(protocol.ID{30: byte(i), 31: byte(at)}, protocol.Signature{})
			}
			runs[i] = pool.Draft(items...)
			ordered.Txs = append(ordered.Txs, runs[i].Txs...)
		}
		block := &consensus.Block{Cut: make([]consensus.Tip, b.Genesis.N())}
		for author := 1; author <= listers; author++ {
			b.hear(author, pool.Stubs, runs...)
			h := b.lanes.Latest(author)
			block.Cut[author] = consensus.Tip{Height: h.Height, Hash: h.Sum()}
		}
		c := &b.execution.chain
		c.steps, c.ordered = []*step{{block: block, work: work{ordered: ordered}}}, 1
		if b.execution.chaseBodies(); b.exchange.wants.Len() != want {
			t.Errorf("with %d listers there are %d wants, want %d", listers, b.exchange.wants.Len(), want)
		}
	}
}
