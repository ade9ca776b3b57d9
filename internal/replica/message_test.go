package replica

import (
	"slices"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

func TestADoctoredSegmentDisplacesNothing(t *testing.T) {
	b := newBench(t)
	b.pool.Adopt(pool.Draft(b.frame))
	honest := b.segment(1, true)
	doctored := slices.Clone(honest)
	doctored[len(doctored)-pool.ShortSize-1] += 2 // the entry's stamp, which only a hash in the header covers
	if b.deliver(2, doctored); b.lanes.Latest(1) != nil {
		t.Error("it was stored")
	}
	if b.deliver(1, honest); b.lanes.Latest(1) == nil {
		t.Error("the honest segment was dropped")
	}
}

func TestOnlyItsAuthorsSignatureMakesAMessageGood(t *testing.T) {
	b := newBench(t)
	g := b.Genesis
	leader := consensus.Leader(g, 1)
	other := (leader + 1) % g.N()
	block := &consensus.Block{View: 1, Height: 1, Cut: make([]consensus.Tip, g.N())}
	sign := func(operator int) protocol.Signature {
		return g.Sign(keyOf(operator), protocol.PurposePrepare, block.Name().Message())
	}
	encode := func(m consensus.Message) []byte { return consensus.Encode([]byte{TagConsensus}, m) }
	proposal := encode(&consensus.Proposal{Block: block, Signature: sign(leader)})
	vote := encode(&consensus.Prepare{Name: block.Name(), Signature: sign(leader)})
	forged := b.segment(other, false)
	forged[len(forged)-10]++
	for _, message := range [][]byte{proposal, vote} {
		if event, err := b.Decode(leader, message); err != nil || event == nil {
			t.Errorf("a good message: event %v, error %v", event != nil, err)
		}
	}
	for name, message := range map[string][]byte{
		"another's proposal as one's own": proposal,
		"another's vote as one's own":     vote,
		"a proposal that no leader made":  encode(&consensus.Proposal{Block: block, Signature: sign(other)}),
		"a forged segment":                forged,
	} {
		if _, err := b.Decode(other, message); err == nil {
			t.Errorf("%s passed", name)
		}
	}
}
