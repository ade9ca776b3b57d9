package lane

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/standing"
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
		for _, request := range asker.lanes.Requests(0) {
			answer := slices.Collect(holder.lanes.Answer(request))
			for _, s := range answer[:min(len(answer), maxCutSegments)] {
				if asker.lanes.Wanted(&s.Header, s.Hash) {
					asker.lanes.Add(s)
				}
			}
		}
	}
}

// A leader could once have old segments certified just before every voter dropped them.
func TestAValidCutKeepsItsOldSegments(t *testing.T) {
	w := newWorld(t)
	old := w.round(nothing, all...)
	w.pass(time.Minute)
	final, proposed := tips(w.round(nothing, all...)), tips(w.round(nothing, all...))
	final[1], proposed[1] = consensus.Tip{}, tips(old)[1]
	w.lanes.Finalize(&consensus.Block{Cut: final})
	if w.lanes.Check(final, proposed, 1) != consensus.Valid {
		t.Fatal("the cut was meant to be valid")
	}
	w.lanes.Prune(&consensus.Block{Cut: final})
	if _, verdict := w.lanes.Between(final, proposed, 1); verdict != consensus.Valid {
		t.Error("a voter dropped a segment of a block that it had prepared")
	}
}

func TestASegmentFromTheFarFutureIsNotKept(t *testing.T) {
	w := newWorld(t)
	if s := w.writers[1].Seal(start+3600*protocol.Second, nothing); w.lanes.Wanted(&s.Header, s.Hash) {
		t.Error("a segment that no cut can take for an hour is wanted")
	}
}

// Such a segment once held the start of recovery back for as long as it liked.
func TestAReplayedSegmentFromTheFarFutureIsDropped(t *testing.T) {
	w := newWorld(t)
	w.lanes = New(w.g, 0, w.pool, standing.New(5))
	w.lanes.Add(w.writers[1].Seal(start+3600*protocol.Second, nothing))
	for range 2 {
		w.pass(time.Minute)
		cut := tips(w.round(nothing))
		cut[1] = consensus.Tip{}
		w.lanes.Prune(&consensus.Block{Cut: cut})
	}
	if held := slices.Collect(w.lanes.All()); len(held) > 0 {
		t.Error("the segment is still held")
	}
}

// A voter once fetched a forked lane one block at a time, and five leaders in a row were deposed for it.
func TestOneFetchServesAllTheBlocksOnAnotherBranch(t *testing.T) {
	holder, asker := newWorld(t), newWorld(t)
	var tips []consensus.Tip
	for range 20 {
		held, other := holder.writers[1].Seal(start, nothing), asker.writers[1].Seal(start+1, nothing)
		holder.lanes.Add(held)
		asker.lanes.Add(other)
		asker.lanes.Accuse(&Fork{Low: held.Header, High: other.Header})
		tips = append(tips, held.after(consensus.Tip{}))
	}
	check := func(tip consensus.Tip) consensus.Verdict {
		cut := slices.Clone(genesis)
		cut[1] = tip
		return asker.lanes.Check(genesis, cut, 2)
	}
	var requests []Request
	for ; len(requests) == 0 && asker.now.Since < time.Second; requests = asker.lanes.Requests(0) {
		check(tips[0])
		asker.pass(10 * time.Millisecond)
	}
	for _, request := range requests {
		for s := range holder.lanes.Answer(request) {
			asker.lanes.Add(s)
		}
	}
	if verdict := check(tips[len(tips)-1]); verdict != consensus.Valid {
		t.Errorf("the last block has the verdict %d", verdict)
	}
}

// A restart jumps over heights. Requests once reached a cut's worth of heights ahead, so each block cost a round trip.
func TestOneFetchServesAllTheBlocksOfALaneThatKeepsRestarting(t *testing.T) {
	holder, asker := newWorld(t), newWorld(t)
	cuts := [][]consensus.Tip{genesis}
	for i := range protocol.Stamp(20) {
		holder.writers[1].Restart()
		s := holder.writers[1].Seal(start+(10+i)*protocol.Second, nothing) // too early to be kept but for a block
		holder.lanes.Add(s)
		cuts = append(cuts, slices.Clone(genesis))
		cuts[i+1][1] = s.after(consensus.Tip{})
	}
	var requests []Request
	for ; len(requests) == 0 && asker.now.Since < time.Second; requests = asker.lanes.Requests(0) {
		asker.lanes.Check(cuts[0], cuts[1], 2)
		asker.pass(10 * time.Millisecond)
	}
	for _, request := range requests {
		for s := range holder.lanes.Answer(request) {
			if asker.lanes.Wanted(&s.Header, s.Hash) {
				asker.lanes.Add(s)
			}
		}
	}
	asker.pass(30 * time.Second) // no vote takes them before their time
	for i, cut := range cuts[1:] {
		if verdict := asker.lanes.Check(cuts[i], cut, 2); verdict != consensus.Valid {
			t.Fatalf("block %d has the verdict %d", i+1, verdict)
		}
	}
}

func TestABlockThatWaitsLetsInOnlyACutOfWhatFollows(t *testing.T) {
	w := newWorld(t)
	cut := slices.Clone(genesis)
	cut[1] = w.writers[1].Seal(start, nothing).after(consensus.Tip{})
	w.lanes.Check(genesis, cut, 2)
	for i := range protocol.Stamp(2 * maxCutSegments) {
		w.writers[1].Restart()
		if s := w.writers[1].Seal(start+(10+i)*protocol.Second, nothing); w.lanes.Wanted(&s.Header, s.Hash) {
			w.lanes.Add(s)
		}
	}
	if held := len(slices.Collect(w.lanes.All())); held != maxCutSegments {
		t.Errorf("%d segments are held, want %d", held, maxCutSegments)
	}
}
