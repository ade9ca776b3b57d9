package lane

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/consensus"
	"tidewater/protocol"
)

// A leader once counted the old chain's frontier and length, which voters never see.
func TestACutThroughARestartIsValid(t *testing.T) {
	w := newWorld(t)
	w.round(nothing, all...)
	twin := NewWriter(w.g, 1, key(1))
	w.lanes.Add(w.writers[1].Seal(w.now.Clock+500*protocol.Millisecond, nothing))
	w.lanes.Add(twin.Seal(w.now.Clock+10*protocol.Millisecond, nothing))
	cut, ok := w.lanes.Propose(genesis)
	if verdict := w.lanes.Check(genesis, cut, 0); !ok || verdict != consensus.Valid || cut[1].Hash != twin.last.Hash {
		t.Errorf("the leader's own cut %+v has the verdict %d", cut[1], verdict)
	}
}

// Answers by height were once filled by another branch, and never reached the tip.
func TestABlockGetsItsBranchAmongManyOthers(t *testing.T) {
	holder, asker := newWorld(t), newWorld(t)
	var tip *Segment
	for branch := range protocol.Stamp(4) {
		writer := NewWriter(holder.g, 1, key(1))
		for range 200 {
			tip = writer.Seal(start+branch, nothing)
			if holder.lanes.Add(tip); branch < maxVersions {
				asker.lanes.Add(tip)
			}
		}
	}
	cut := slices.Clone(genesis)
	cut[1] = tip.after(consensus.Tip{})
	for asker.lanes.Check(genesis, cut, 2) != consensus.Valid {
		if asker.pass(10 * time.Millisecond); asker.now.Since > time.Second {
			t.Fatal("the branch never came")
		}
		for _, request := range asker.lanes.Requests() {
			answer := slices.Collect(holder.lanes.Answer(request))
			for _, s := range answer[:min(len(answer), maxCutSegments)] {
				if asker.lanes.Wanted(&s.Header, s.Hash) {
					asker.lanes.Add(s)
				}
			}
		}
	}
}
