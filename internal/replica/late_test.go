package replica

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/join"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/net/fetch"
	"tidewater/internal/store/catchup"
	"tidewater/protocol"
)

func singles(count int) (runs []*pool.Run) {
	for i := range count {
		var id protocol.ID
		binary.BigEndian.PutUint32(id[28:], uint32(i+1))
		runs = append(runs, pool.Draft(pool.Stub(id, protocol.Signature{})))
	}
	return runs
}

func (b *bench) adopt(runs []*pool.Run) {
	for _, run := range runs {
		b.pool.Adopt(run)
	}
}

func TestALinkLooksUpASegmentThatOutranItsFrames(t *testing.T) {
	b, runs := newBench(t), singles(1000)
	b.AwaitFrames = func(int, protocol.Stamp) { b.adopt(runs) }
	event, err := b.Decode(1, b.sealed(1, pool.Short, runs...))
	must(t, err)
	b.pool.Tick(time.Minute) // so Pass could find none
	if event(); b.lanes.Latest(1) == nil {
		t.Error("the segment's lookups were left to Pass")
	}
}

// findWaiting has the Find stage look up all that waits. By the pool's salt a guess may miss a run, and then takes another round.
func (b *bench) findWaiting() {
	b.Pass(b.now, nil, nil)
	for _, find := range b.sent.work {
		find()()
	}
	for _, q := range b.exchange.inbox.queues {
		for _, w := range q.waiting {
			for w.Search(b.pool) == lane.Laborious {
				w.GuessOn(b.pool)
			}
		}
	}
}

func TestABacklogOfSegmentsIsSpreadOverPasses(t *testing.T) {
	b, runs := newBench(t), singles(maxResumed/4)
	for author := 1; author <= 8; author++ {
		b.deliver(author, b.sealed(author, pool.Short, runs...))
	}
	b.adopt(runs)
	b.findWaiting()
	for _, want := range []int{4, 8} {
		b.Pass(b.now, nil, nil)
		stored := 0
		for range b.lanes.All() {
			stored++
		}
		if stored != want {
			t.Errorf("%d segments are stored, want %d", stored, want)
		}
	}
}

func TestAPassAfterALongOneTakesMoreOfABacklog(t *testing.T) {
	b, runs := newBench(t), singles(maxResumed/4)
	for author := 1; author <= 8; author++ {
		b.deliver(author, b.sealed(author, pool.Short, runs...))
	}
	b.adopt(runs)
	b.findWaiting()
	later := b.now
	later.Since += rationTime
	if b.Pass(later, nil, nil); len(slices.Collect(b.lanes.All())) != 8 {
		t.Error("segments are left waiting")
	}
}

func TestAFullPoolIsKeptForSlowPeersLessLong(t *testing.T) {
	for held, want := range map[int]time.Duration{100: retainFor, 101: leastRetainFor} {
		b := newBench(t)
		b.RetainTxs = 100
		b.adopt(singles(held))
		b.execution.retain(b.execution.chain.base, true, nil)
		for _, after := range []time.Duration{want, want + 1} {
			b.now.Since = after
			if b.execution.letGo(); (len(b.execution.chain.retained) == 1) != (after > want) {
				t.Errorf("with %d held, %d checkpoints are retained after %v", held, len(b.execution.chain.retained), after)
			}
		}
	}
}

func TestFramesThatComeLongAfterTheirSegmentAreLookedUpApart(t *testing.T) {
	b, runs := newBench(t), singles(1000)
	b.deliver(1, b.sealed(1, pool.Short, runs...))
	b.adopt(runs)
	w := b.exchange.inbox.queueOf(1, 1).waiting[0]
	if b.exchange.retry(1, w) || !w.away {
		t.Fatal("the lookups were left to Pass")
	}
	if b.settleDown(); b.lanes.Latest(1) == nil || !w.Confirmed() {
		t.Error("the segment was not stored")
	}
}

func TestASpentPassLeavesAloneWhatTheFindStageHas(t *testing.T) {
	b, runs := newBench(t), singles(1000)
	b.deliver(1, b.sealed(1, pool.Short, runs...))
	b.adopt(runs)
	w := b.exchange.inbox.queueOf(1, 1).waiting[0]
	b.exchange.retry(1, w)
	b.exchange.inbox.resumed = maxResumed
	lacks := w.Lacks()
	if b.exchange.chaseWaiting(); !w.away || w.Lacks() != lacks || lacks < len(runs)-1 {
		t.Errorf("Pass looked up %d entries of a segment that was away", len(runs)-w.Lacks())
	}
}

func TestAJoinLeavesTheLinkToTheCheckpointAndThenFetchesOnlyWhatFollowsIt(t *testing.T) {
	b, writer := newBench(t), 1
	b.writers[writer] = lane.NewWriter(b.Genesis, writer, keyOf(writer))
	b.joinUpTo(join.Fetching)
	for nth := range 3 {
		b.writers[writer].List(madeUp(nth), protocol.Stamp(nth)*protocol.Second)
		b.hear(writer, pool.Short)
	}
	if b.pass(2 * fetch.Patience); b.counts.Wanted > 0 {
		t.Errorf("%d runs were wanted beside the checkpoint", b.counts.Wanted)
	}
	b.joinUpTo(join.Restoring)
	certificate := new(protocol.Certificate)
	certificate.Result.Time = 2 * protocol.Second
	b.Start()
	b.execution.chain.base.Block.Cut[writer].Frontier = certificate.Result.Time
	b.execution.restoreJoined(&catchup.Joined{Checkpoint: b.execution.chain.base, Certificate: certificate})
	if b.fetchAndRelay(); b.counts.Wanted != 1 || !bytes.Contains(b.sent.last, madeUp(2).Key().AppendShort(nil)) {
		t.Errorf("%d runs were wanted, the last by %x", b.counts.Wanted, b.sent.last)
	}
}

func TestNoCopyIsAskedOfSegmentsThatWaitBelowAFinalCut(t *testing.T) {
	for lost, want := range []bool{false, true} {
		b := newBench(t).ready()
		none := make([]consensus.Tip, b.Genesis.N())
		first, last := slices.Clone(none), slices.Clone(none)
		for from := 1; from < b.Genesis.N(); from++ {
			for nth, cut := range [][]consensus.Tip{first, last} {
				message := b.sealed(from, pool.Short, madeUp(nth))
				p := lane.ReadPacked(protocol.NewReader(message[1:]), b.Genesis)
				if cut[from] = (consensus.Tip{Height: p.Height, Hash: p.Hash, Frontier: p.Frontier}); nth >= lost {
					b.take(from, message)
				}
			}
		}
		b.lanes.Finalize(&consensus.Block{Cut: last})
		for ; b.now.Since < time.Second; b.now.Since += 10 * time.Millisecond {
			b.lanes.SetTime(b.now.Time)
			b.lanes.Between(none, first, 1)
			b.exchange.chaseSegments()
		}
		if asked := b.counts.Requested > 0; asked != want {
			t.Errorf("with %d of each lane lost it made %d requests", lost, b.counts.Requested)
		}
	}
}
