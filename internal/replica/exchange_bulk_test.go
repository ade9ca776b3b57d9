package replica

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/net/fetch"
	"tidewater/protocol"
)

// answerWants has the honest peers supply at once what they have been asked for. It returns how many runs each peer was asked for.
func (b *bench) answerWants(runs []*pool.Run, honest func(peer int) bool) map[int]int {
	held, asked := map[pool.Key]*pool.Run{}, map[int]int{}
	for _, run := range runs {
		held[run.Key()] = run
	}
	messages, peers := b.sent.all, b.sent.to
	b.sent.all, b.sent.to = nil, nil
	for i, message := range messages {
		if message[0] != tagWant {
			continue
		}
		supply := []byte{TagSupply}
		for _, name := range b.exchange.readWanted(protocol.NewReader(message[2:])) {
			supply = held[name.Key].Append(supply, pool.Stubs)
			asked[peers[i]]++
		}
		if honest(peers[i]) {
			b.take(peers[i], supply)
		}
	}
	return asked
}

func (b *bench) allHear(runs []*pool.Run) {
	for author := b.Genesis.N() - 1; author > 0; author-- {
		b.hear(author, pool.Short, runs...)
	}
}

func TestLateFramesAreNotWantedOnceForEveryLane(t *testing.T) {
	b, runs := newBench(t), singles(4096)
	b.allHear(runs)
	b.pass(grace + b.RoundTrip(1))
	if b.exchange.wants.Len() > 0 {
		t.Errorf("%d wants were stated one by one", b.exchange.wants.Len())
	}
	if asked := b.answerWants(runs, func(int) bool { return true }); len(asked) != 1 || asked[1] != len(runs) || len(slices.Collect(b.lanes.All())) != 8 {
		t.Errorf("it asked %v, or the answer did not serve every lane", asked)
	}
}

func TestAFloodThatNobodyAnswersIsAskedForSlowly(t *testing.T) {
	b, runs := benchOf(t, 21), singles(1000)
	b.allHear(runs)
	if b.pass(time.Second); int(b.counts.Wanted) != 3*len(runs) {
		t.Errorf("%d runs were asked for %d times", len(runs), b.counts.Wanted)
	}
}

func TestTheOnlyHolderOfAFloodIsAskedAgain(t *testing.T) {
	b, runs := newBench(t), singles(1000)
	b.hear(1, pool.Short, runs...)
	if b.pass(fetch.Patience - time.Millisecond); int(b.counts.Wanted) != 2*len(runs) {
		t.Errorf("%d runs were asked for %d times", len(runs), b.counts.Wanted)
	}
}

func TestNearLiarsWhoNameAllAndGiveNothingSoonDelayNoFlood(t *testing.T) {
	const each, interval, rounds = 600, 100 * time.Millisecond, 80
	b, runs := benchOf(t, 21), singles(each*rounds)
	honest := b.Genesis.F() + 1
	for round, part := range slices.Collect(slices.Chunk(runs, each)) {
		b.allHear(part)
		for range interval / (10 * time.Millisecond) {
			b.pass(10 * time.Millisecond)
			b.answerWants(runs[max(round-40, 0)*each:(round+1)*each], func(peer int) bool { return peer >= honest })
		}
		if waiting := b.exchange.inbox.senders[honest].waiting; round >= rounds/2 && time.Duration(waiting)*interval > time.Second {
			t.Fatalf("in round %d, %d segments of an honest lane wait", round, waiting)
		}
	}
}

// One peer drops what is past its serveRate, which is less than a burst.
func TestAFloodOfOutputsIsAskedOnceOfSeveralPeers(t *testing.T) {
	b, runs := newBench(t), singles(60_000)
	for part := range slices.Chunk(runs, 2000) {
		var names []pool.Name
		for _, run := range part {
			names = append(names, run.Name())
		}
		b.exchange.wantOutput(names)
	}
	asked, all := b.answerWants(runs, func(int) bool { return false }), 0
	for _, count := range asked {
		all += count
	}
	if all != len(runs) || asked[1]*(lookupCost+usualBytes) > serveRate.Burst || b.exchange.wants.Len() > 0 {
		t.Errorf("it asked %v, and stated %d wants", asked, b.exchange.wants.Len())
	}
}

func TestARequestInBulkGetsBodiesUnlessTheLinkIsTooSlow(t *testing.T) {
	for confirmAfter, allBodies := range map[time.Duration]bool{time.Millisecond: true, 100 * time.Millisecond: false} {
		b := newBench(t)
		var names []pool.Name
		for _, item := range b.forgeries(0, 5000) {
			names = append(names, b.pool.Adopt(pool.Draft(item)).Name())
		}
		b.exchange.serveRuns(1, names, needBulk)
		for b.exchange.outlets[1].unconfirmed.Len() > 0 {
			b.now.Since += confirmAfter
			b.exchange.confirmed(1)
		}
		b.settleDown()
		runs, whole := 0, 0
		for _, message := range b.sent.all {
			for in := protocol.NewReader(message[1:]); in.Len() > 0; runs++ {
				if pool.ReadMention(in, b.Genesis).Draft.Whole() {
					whole++
				}
			}
		}
		if whole == 0 || allBodies && whole != len(names) || !allBodies && whole == runs {
			t.Errorf("confirmed after %v, %d runs are supplied, %d with bodies", confirmAfter, runs, whole)
		}
	}
}

func TestAFreshLinkCarriesSeveralRoomsInBulkBeforeItsFirstConfirmation(t *testing.T) {
	b := newBench(t)
	var names []pool.Name
	for _, item := range b.forgeries(0, 5000) {
		names = append(names, b.pool.Adopt(pool.Draft(item)).Name())
	}
	b.exchange.serveRuns(1, names, needBulk)
	if sent := b.exchange.outlets[1].bytes; sent/leastRoom != bodyRooms {
		t.Errorf("%d bytes are on their way", sent)
	}
}

func TestAFloodIsNotAskedForWhileTheDoorsMayStillHoldIt(t *testing.T) {
	for _, c := range []struct {
		trail, wait time.Duration
		leader      int
	}{{80 * time.Millisecond, 80 * time.Millisecond, 0}, {time.Second, nearHead / 2, 0}, {600 * time.Millisecond, 600 * time.Millisecond, 1}} {
		b := newBench(t)
		b.now.Trail, b.exchange.detour.leader = protocol.SpanOf(c.trail), c.leader
		b.allHear(singles(1000))
		b.pass(grace + c.wait - 1)
		early := b.counts.Wanted
		if b.pass(1); early > 0 || b.counts.Wanted != 1000 {
			t.Errorf("%+v: it asked for %d early and %d in all", c, early, b.counts.Wanted)
		}
	}
}

func TestWhatOneLaneAddsToAFloodIsFetchedThoughItsSampleMissesIt(t *testing.T) {
	b, runs := newBench(t), singles(4096)
	b.hear(1, pool.Short, runs[1:]...)
	b.hear(2, pool.Short, runs...)
	b.pass(grace + b.RoundTrip(1))
	first := b.answerWants(runs, func(int) bool { return true })
	b.pass(2 * b.RoundTrip(2))
	if then := b.answerWants(runs, func(int) bool { return true }); first[2] != 0 || then[2] != 1 || b.lanes.Latest(2) == nil {
		t.Errorf("it asked %v and then %v", first, then)
	}
}

// Its false names have the keys of runs that an honest peer gave at once, and so seem to be lacking still.
func TestALiarCannotMakeAnHonestHolderSeemLate(t *testing.T) {
	const honest, liar = 1, 2
	b, runs := newBench(t), singles(1000)
	b.hear(liar, pool.Short, madeUp(9)) // so that a segment waits throughout
	b.hear(honest, pool.Short, runs...)
	b.pass(grace)
	b.answerWants(append(runs, madeUp(9)), func(peer int) bool { return peer == honest })
	b.pass(time.Second)
	var twins []*pool.Run
	for _, run := range runs {
		ref := run.Txs[0].Ref
		ref[20]++
		twins = append(twins, pool.NewRun([]*pool.Tx{{Ref: ref}}))
	}
	b.hear(liar, pool.Named, twins...)
	if b.pass(waitAgain); b.exchange.wants.Delay(honest) != b.RoundTrip(honest) {
		t.Errorf("it is expected to take %v", b.exchange.wants.Delay(honest))
	}
}

func TestALongBacklogThatLacksLittleIsAskedForAtOnce(t *testing.T) {
	const length, lacks, segments = 4096, 600, 32
	b, runs := newBench(t), singles(length*segments)
	for part := range slices.Chunk(runs, length) {
		b.adopt(part[lacks:])
		b.hear(1, pool.Short, part...)
	}
	if b.pass(2 * grace); b.counts.Wanted != lacks*segments {
		t.Errorf("it asked for %d of %d", b.counts.Wanted, lacks*segments)
	}
}

func TestABacklogIsNotAskedOfTheFarthestPeerFirst(t *testing.T) {
	const length, far = 4096, 8
	b, runs := newBench(t), singles(windowTxs+2*length)
	parts := slices.Collect(slices.Chunk(runs, length))
	for i, part := range parts {
		if b.hear(1, pool.Short, part...); i > 0 { // so its window reaches further
			b.hear(far, pool.Short, part...)
		}
	}
	b.now.Since += waitAgain
	b.pass(grace)
	if asked := b.answerWants(runs, func(int) bool { return false }); asked[1] == 0 || asked[far] > 0 {
		t.Errorf("it asked %v", asked)
	}
}

// The passes of a full machine are long, so there are few of them.
func TestALanesBacklogIsStoredInAFewPassesOnceItsFramesCome(t *testing.T) {
	const length, segments = 4096, 24
	b, runs := newBench(t), singles(length*segments)
	for part := range slices.Chunk(runs, length) {
		b.hear(1, pool.Short, part...)
	}
	b.adopt(runs)
	var events []Event
	for range 4 {
		b.exchange.beginPass(0)
		for _, event := range events {
			event()
		}
		b.exchange.retryWaiting()
		events = nil
		for _, do := range b.sent.work {
			events = append(events, do())
		}
		b.sent.work = nil
	}
	if stored := len(b.lanes.From(1, 1)); stored != segments {
		t.Errorf("%d of %d segments are stored", stored, segments)
	}
}

func TestNoWantIsStatedWhileTheDoorsMayStillHoldTheRun(t *testing.T) {
	const trail = 300 * time.Millisecond
	b := newBench(t)
	b.now.Trail, b.exchange.detour.leader = protocol.SpanOf(trail), 1
	b.hear(1, pool.Short, singles(10)...)
	b.pass(trail - 1)
	early := b.counts.Wanted
	if b.pass(1); early > 0 || b.counts.Wanted != 10 {
		t.Errorf("it asked for %d early and %d in all", early, b.counts.Wanted)
	}
}

func TestLongAnswersAreCheckedAwayFromTheLinkUpToALimit(t *testing.T) {
	const length = 400
	b, signer, runs := newBench(t), makers{key: keyOf(0)}, make([]*pool.Run, 8*length)
	for i := range runs {
		runs[i] = pool.Draft(signer.bundle(b, 1))
	}
	b.hear(1, pool.Short, runs...)
	b.pass(2 * grace)
	inline := 0
	for part := range slices.Chunk(runs, length) {
		supply := []byte{TagSupply}
		for _, run := range part {
			supply = run.Append(supply, pool.Bodies)
		}
		if b.deliver(1, supply) {
			inline++
		}
	}
	if staged := len(b.sent.work); staged < 4 || inline == 0 {
		t.Errorf("a stage has %d, and the link took %d", staged, inline)
	}
	if b.settleDown(); b.lanes.Latest(1) == nil || b.exchange.wants.suppliers[1].checking.Load() != 0 {
		t.Error("the segment still waits, or the peer's room is not free again")
	}
}
