package lane

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/protocol"
)

// One such proposal once made a lane look silent for good, so that no quorum was heard and its leader stayed.
func TestATipThatDoesNotExistLeavesAGapToBeMended(t *testing.T) {
	holder, asker := newWorld(t), newWorld(t)
	holder.round(nothing, 1)
	last := holder.round(nothing, 1)[1]
	asker.lanes.Add(last)
	cut := slices.Clone(genesis)
	cut[1] = consensus.Tip{Height: 1, Hash: protocol.Hash{1}}
	for asker.now.Since < time.Second {
		asker.lanes.Check(genesis, cut, 2)
		asker.pass(10 * time.Millisecond)
		for _, request := range asker.lanes.Requests(0) {
			for s := range holder.lanes.Answer(request) {
				asker.lanes.Add(s)
			}
		}
	}
	if asker.lanes.Frontier(1) != last.Frontier {
		t.Error("the lane's gap was never fetched")
	}
}

// Two operators once fetched a dead lane's last segments from each other whenever one dropped them.
func TestALapsedNeedLetsNoOldSegmentIn(t *testing.T) {
	w := newWorld(t)
	first, old := w.round(nothing), w.round(nothing)[1]
	w.pass(time.Minute)
	final := tips(w.round(nothing))
	final[1] = consensus.Tip{}
	w.lanes.Finalize(&consensus.Block{Cut: final})
	cut := slices.Clone(final)
	cut[1] = tips(first)[1]
	w.lanes.Check(final, cut, 2)
	if !w.lanes.Wanted(&old.Header, old.Hash) {
		t.Error("what follows a segment that a block needs is not wanted")
	}
	w.pass(2 * needLasts)
	if w.lanes.Wanted(&old.Header, old.Hash) {
		t.Error("an old segment that no block needs is wanted")
	}
}

// A restarted voter once held a liar's old tip that the leader had pruned, and waited for ever on its acks.
func TestAnOldTipsAcksDoNotSplitVotersFromTheLeader(t *testing.T) {
	w := newWorld(t)
	old := w.writers[3].Seal(start, []uint64{1 << 60, 1 << 60, 1 << 60, 1 << 60, 1 << 60})
	w.lanes.Add(old)
	first := w.round(nothing, 0, 1, 2, 4)
	parent := tips(first)
	parent[3] = old.after(consensus.Tip{})
	// One honest tip acknowledges a segment of lane 2 that the cut leaves out. With the old tip they would be f+1.
	acks := slices.Clone(nothing)
	acks[2] = first[2].Height + 1
	cut, s := slices.Clone(parent), w.writers[0].Seal(w.now.Clock+1, acks)
	w.lanes.Add(s)
	cut[0] = s.after(parent[0])
	held := w.lanes.Check(parent, cut, 4)
	w.lanes.Prune(&consensus.Block{Cut: []consensus.Tip{3: parent[3], 4: {}}})
	if pruned := w.lanes.Check(parent, cut, 4); held != consensus.Valid || pruned != consensus.Valid {
		t.Errorf("the verdict is %d with the old tip, and %d without", held, pruned)
	}
}

// A liar's tip from the future stays above the watermark, and binds the voters that still hold it.
func TestALeaderThatPrunedATipAboveTheWatermarkProposesNothingThatVotersRefuse(t *testing.T) {
	w := newWorld(t)
	liars := w.writers[3].Seal(start+protocol.Second/2, []uint64{1 << 60, 1 << 60, 1 << 60, 1 << 60, 1 << 60})
	first := w.round(nothing, 0, 1, 2, 4)
	parent := tips(first)
	parent[3] = liars.after(consensus.Tip{})
	// Two honest tips acknowledge a segment of lane 2 that the leader lacks.
	acks := slices.Clone(nothing)
	acks[2] = first[2].Height + 1
	for _, lane := range []int{0, 1} {
		w.lanes.Add(w.writers[lane].Seal(w.now.Clock+1, acks))
	}
	// The leader's own binds nobody while it waits for the disk.
	early, proposed := w.lanes.Propose(parent)
	if !proposed || early[0] != parent[0] {
		t.Fatalf("before its own segment is synced it proposes %v", early)
	}
	w.lanes.Synced(first[0].Height + 1)
	short, _ := w.lanes.Propose(parent)
	if short != nil && (short[0] != parent[0] || short[1] != parent[1]) {
		t.Fatalf("it proposes %v, which the liar's tip makes owe what it lacks", short)
	}
	w.lanes.Add(w.writers[2].Seal(w.now.Clock+1, nothing))
	cut, proposed := w.lanes.Propose(parent)
	if w.lanes.Add(liars); !proposed || cut[1] == parent[1] || w.lanes.Check(parent, cut, 0) != consensus.Valid {
		t.Error("with the segment it has no cut that is valid for them")
	}
	if w.lanes.Check(parent, early, 0) != consensus.Valid {
		t.Error("the cut without its own segment is not valid for them")
	}
	if short != nil && w.lanes.Check(parent, short, 0) != consensus.Valid {
		t.Error("the cut without the missing segment is not valid for them")
	}
}

// The one holder was once asked only by hash, so blocks came one to a round trip.
func TestEveryPeerAskedForABlocksSegmentsIsAskedForWhatFollows(t *testing.T) {
	w := newWorld(t)
	parent := tips(w.round(nothing))
	cut := tips(w.round(nothing))
	asked, askedAhead := map[int]bool{}, map[int]bool{}
	for range 40 {
		w.lanes.Between(parent, cut, 2)
		w.pass(5 * time.Millisecond)
		for _, q := range w.lanes.Requests(0) {
			if q.Lane == 2 {
				asked[q.Peer], askedAhead[q.Peer] = true, askedAhead[q.Peer] || q.To > cut[2].Height
			}
		}
	}
	if !asked[3] || !askedAhead[3] {
		t.Errorf("asked %v, and beyond the block %v", asked, askedAhead)
	}
}

// Each segment of the old chain once put the request off again, so one liar could
// keep any voter from voting for as long as it liked.
func TestALaneThatGrowsOnAnotherBranchDoesNotPutOffWhatABlockNeeds(t *testing.T) {
	holder, asker := newWorld(t), newWorld(t)
	parent := tips(asker.round(nothing, all...))
	holder.pass(staleAfter.Duration() / 2)
	cut := slices.Clone(parent)
	cut[1] = tips(holder.round(nothing, 1))[1]
	for asker.lanes.Check(parent, cut, 2) != consensus.Valid {
		if asker.now.Since > 400*time.Millisecond {
			t.Fatal("the lane's restart was never fetched")
		}
		asker.round(nothing, all...)
		for _, request := range asker.lanes.Requests(0) {
			for s := range holder.lanes.Answer(request) {
				asker.lanes.Add(s)
			}
		}
	}
}

func TestALaneThatOnlyTrailsTheBlocksIsNotFetched(t *testing.T) {
	w := newWorld(t)
	var rounds [][]*Segment
	for i := range 100 {
		rounds = append(rounds, w.round(nothing, 0, 2, 3, 4))
		const trails = 5
		if i < trails {
			continue
		}
		w.lanes.Add(rounds[i-trails][1])
		if w.lanes.Check(tips(rounds[i-trails]), tips(rounds[i-trails+1]), 2) != consensus.Wait {
			t.Fatal("the block was meant to wait")
		}
		if requests := w.lanes.Requests(0); len(requests) > 0 {
			t.Fatalf("round %d asks %+v", i, requests)
		}
	}
}

// Each segment of the old chain once sent the search back to the first peers that it had asked.
func TestALaneThatGrowsOnAnotherBranchDoesNotKeepTheSearchWithTheSamePeers(t *testing.T) {
	for honest := 2; honest < len(all); honest++ {
		holder, asker := newWorld(t), newWorld(t)
		first := asker.round(nothing, all...)
		holder.pass(time.Hour)
		parent, cut := tips(first), tips(first)
		cut[1] = tips(holder.round(nothing, 1))[1]
		for last := first; ; last = asker.round(heights(last), all...) {
			if _, verdict := asker.lanes.Between(parent, cut, 1); verdict == consensus.Valid {
				break
			} else if asker.now.Since > 3*time.Second {
				t.Fatalf("operator %d was never asked", honest)
			}
			for _, request := range asker.lanes.Requests(0) {
				for s := range holder.lanes.Answer(request) {
					if request.Peer == honest {
						asker.lanes.Add(s)
					}
				}
			}
		}
	}
}

// behindBy returns an operator that has only the first and the last of so many segments of lane 1, and one that has all.
func behindBy(t *testing.T, segments int) (asker, holder *world, first, last *Segment) {
	holder, asker = newWorld(t), newWorld(t)
	first = holder.round(nothing, 1)[1]
	for range segments - 1 {
		last = holder.round(nothing, 1)[1]
	}
	asker.lanes.Add(first)
	asker.lanes.Add(last)
	return asker, holder, first, last
}

func TestSegmentsAreNotAskedForAgainWhileTheAnswerMayBeUnread(t *testing.T) {
	const unread = time.Second
	asker, _, _, _ := behindBy(t, 3)
	var askedAt []time.Duration
	for asker.now.Since < 4*unread {
		if asker.pass(10 * time.Millisecond); len(asker.lanes.Requests(unread)) > 0 {
			askedAt = append(askedAt, asker.now.Since)
		}
	}
	if len(askedAt) != 3 {
		t.Errorf("it asked at %v", askedAt)
	}
}

func TestHoldersTakeTurnsToSendALongGapAndNothingBeyondIt(t *testing.T) {
	const segments, liar = 100, 1
	asker, holder, first, last := behindBy(t, segments)
	asker.now = holder.now
	parent, cut := slices.Clone(genesis), slices.Clone(genesis)
	parent[1], cut[1] = first.after(consensus.Tip{}), last.after(consensus.Tip{})
	rounds, copies := 0, 0
	for ; rounds < segments; asker.pass(10 * time.Millisecond) {
		if _, verdict := asker.lanes.Between(parent, cut, 2); verdict == consensus.Valid {
			break
		}
		requests := asker.lanes.Requests(0)
		rounds += min(len(requests), 1)
		for _, q := range requests {
			for s := range holder.lanes.Answer(q) {
				if copies++; q.Peer != liar {
					asker.lanes.Add(s)
				}
			}
		}
	}
	if lacking := segments - 2; rounds != 2 || copies != 2*lacking+spareSpan {
		t.Errorf("it asked for %d segments in %d rounds, to get %d past one liar", copies, rounds, lacking)
	}
}

// A dead lane's first segments once waited for their runs for ever, and no request reached the restart that a block took.
func TestARequestThatIsRepeatedReachesWhatABlockNeeds(t *testing.T) {
	asker, _, first, last := behindBy(t, 100)
	parent, cut := slices.Clone(genesis), slices.Clone(genesis)
	parent[1], cut[1] = first.after(consensus.Tip{}), last.after(consensus.Tip{})
	for ; asker.now.Since < 4*firstRetry; asker.pass(10 * time.Millisecond) {
		asker.lanes.Between(parent, cut, 2)
		for _, q := range asker.lanes.Requests(0) {
			if q = q.Before(q.From); q.Tip == (protocol.Hash{}) && q.To == last.Height-1 {
				return
			}
		}
	}
	t.Error("no request reaches it")
}

// In simulator seed 48002370 a leader waited 1.3 s for two such requests, and the watermark with it.
func TestABlockDoesNotWaitOutTheBackoffOfAnOldGap(t *testing.T) {
	w := newWorld(t)
	w.round(nothing)
	cut := slices.Clone(genesis)
	cut[1] = tips(w.round(nothing, 1))[1]
	for w.now.Since < 5*time.Second || len(w.lanes.Requests(0)) == 0 {
		w.lanes.Requests(0)
		w.pass(10 * time.Millisecond)
	}
	w.lanes.Check(genesis, cut, 2)
	for round := range 2 {
		if w.pass(firstRetry); len(w.lanes.Requests(0)) == 0 {
			t.Fatalf("request %d is not made after %v", round+1, firstRetry)
		}
	}
}

// Each holder once sent a whole answer, so an operator that was behind in a burst read every segment three times.
func TestSpareCopiesOfLongSegmentsAreFew(t *testing.T) {
	asker, _, first, last := behindBy(t, 100)
	last.Txs = spareTxs
	parent, cut := slices.Clone(genesis), slices.Clone(genesis)
	parent[1], cut[1] = first.after(consensus.Tip{}), last.after(consensus.Tip{})
	var spans []uint64
	for ; spans == nil; asker.pass(10 * time.Millisecond) {
		asker.lanes.Between(parent, cut, 2)
		for _, q := range asker.lanes.Requests(0) {
			spans = append(spans, q.To-q.From+1)
		}
	}
	if slices.Sort(spans); len(spans) < 2 || spans[len(spans)-2] != 1 || spans[len(spans)-1] != 98 {
		t.Errorf("it asks for %v segments", spans)
	}
}
