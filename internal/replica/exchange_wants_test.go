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
	"tidewater/internal/set"
	"tidewater/protocol"
)

// unanswered has every other lane list 100,000 tx/s that the operator lacks, in one form. No
// peer answers for 900 ms. It returns how often the nth of its 70 runs was asked for.
func unanswered(t *testing.T, form pool.Form, nth int) (asks int) {
	const runs = 70
	b := newBench(t).ready()
	for nth := range runs {
		for author := 1; author < b.Genesis.N(); author++ {
			b.hear(author, form, madeUp(nth))
		}
		b.pass(10 * time.Millisecond)
	}
	b.pass(900 * time.Millisecond)
	for _, message := range b.sent.all {
		asks += bytes.Count(message, madeUp(nth).Key().AppendShort(nil))
	}
	return asks
}

func TestAFloodOfMissingRunsIsNotFetchedManyTimesOver(t *testing.T) {
	const window = windowTxs / pool.MaxRun
	for _, c := range []struct {
		form      pool.Form
		nth, want int
	}{{pool.Short, window - 1, 2}, {pool.Short, window, 0}, {pool.Stubs, 69, 2}} {
		if asks := unanswered(t, c.form, c.nth); asks != c.want {
			t.Errorf("in form %d run %d was asked for %d times, want %d", c.form, c.nth, asks, c.want)
		}
	}
}

// An output's body is wanted from anybody, as chaseBodies does. A liar lists it alone, twice.
func TestALiarCannotBecomeTheOnlyOneAskedForAnOutputsBody(t *testing.T) {
	const liar = 8
	b := newBench(t) // it is not reporting, like any operator that is catching up
	single := pool.Draft(b.frame.Tx().Stub())
	b.hear(liar, pool.Stubs, single)
	want := func() { b.exchange.wants.Want(b.now.Since, lack{single.Name(), true}, 1, b.Self, set.Set{}) }
	want()
	b.hear(liar, pool.Stubs, single)
	for range 300 {
		want()
		b.pass(100 * time.Millisecond)
	}
	if asked := set.Of(b.sent.to...); asked.Len() < b.Genesis.N()-1 {
		t.Errorf("in 30 s only %v were asked", slices.Collect(asked.All()))
	}
}

func TestWhatTheOwnLaneListsCanAlwaysBeServed(t *testing.T) {
	const liar = 1
	b := newBench(t).ready()
	pass := func(d time.Duration) { b.pass(d); b.pool.Tick(b.now.Since) }
	run, other := pool.Draft(b.frame), signedItem(t, b.Genesis, 2)
	b.pool.Adopt(pool.Draft(b.frame)) // supplied earlier, or refused at the door: it only lingers
	pass(1500 * time.Millisecond)
	b.hear(liar, pool.Short, run, pool.Draft(other))                                                            // finds the run, and waits for the other
	pass(600 * time.Millisecond)                                                                                // the run is let go
	b.hear(2, pool.Stubs, pool.Draft(b.frame.Tx().Stub(), pool.Stub(protocol.ID{31: 1}, protocol.Signature{}))) // a namesake of its transaction
	b.take(liar, pool.Draft(other).Append([]byte{TagSupply}, pool.Bodies))
	pass(100 * time.Millisecond)
	if found := b.pool.Find(run.Name()); found == nil || !found.Whole() {
		t.Errorf("a run that the own lane lists is found as %v", found)
	}
	if b.pool.Tx(b.frame.Ref).Body == nil {
		t.Error("the pool holds the body, and Best does not find it")
	}
}

func TestARunThatIsHeldIsFound(t *testing.T) {
	const liar = 1
	b := newBench(t).ready()
	pass := func(d time.Duration) { b.pass(d); b.pool.Tick(b.now.Since) }
	run, other := pool.Draft(b.frame), signedItem(t, b.Genesis, 2)
	b.pool.Adopt(pool.Draft(b.frame))
	pass(1500 * time.Millisecond)
	b.hear(liar, pool.Short, run, pool.Draft(other))
	pass(600 * time.Millisecond)
	b.pool.Adopt(pool.Draft(b.frame.Tx().Stub())) // supplied again, for a segment that never completes
	b.take(liar, pool.Draft(other).Append([]byte{TagSupply}, pool.Bodies))
	pass(2100 * time.Millisecond)
	if listed := slices.Contains(b.listed(), b.frame.Ref); listed && b.pool.Find(run.Name()) == nil {
		t.Error("the own lane lists a run that serveRuns cannot find")
	}
}

func TestALiarCannotFillMemoryWithLongBodies(t *testing.T) {
	b := newBench(t)
	long, err := protocol.SignTx(b.Genesis.Network(), keyOf(99), 1, protocol.Second, make([]byte, b.Genesis.Params.MaxPayload))
	must(t, err)
	for nth := range 64 {
		items := make([]pool.Item, 256)
		for i := range items {
			body := slices.Clone(long)
			binary.BigEndian.PutUint32(body[len(body)-32:], uint32(nth<<16+i))
			items[i].Body = protocol.Unit(body)
			items[i].ID, items[i].Ref = body.Names(b.Genesis.Network())
		}
		b.hear(1, pool.Bodies, pool.Draft(items...))
	}
	if held := b.pool.Len() * len(long); held == 0 || held > pushedRate.Burst+2<<20 {
		t.Errorf("the pool took %d bytes at one instant", held)
	}
}

func TestALateFrameIsAskedOfTheTwoNearestPeersThatNameIt(t *testing.T) {
	b := newBench(t)
	for _, author := range []int{7, 3, 5} {
		b.hear(author, pool.Short, pool.Draft(b.frame))
	}
	if b.pass(grace); !slices.Equal(b.sent.to, []int{3, 5}) {
		t.Errorf("asked %v", b.sent.to)
	}
	if b.take(3, pool.Draft(b.frame).Append([]byte{TagSupply}, pool.Bodies)); b.lanes.Latest(7) == nil || b.exchange.wants.Len() > 0 {
		t.Error("the answer did not serve every lane")
	}
}

// A client may send each operator the same transactions in other frames. No lane's name is then known here.
func TestBodiesThatAreHeldAreSoonNoLongerAskedFor(t *testing.T) {
	b := newBench(t)
	items := b.forgeries(0, pool.MaxRun)
	b.pool.Adopt(pool.Draft(items...))
	for attempt := range 2 * wasteRate.Burst / pool.MaxRun {
		items = append(items[1:], items[0])
		b.hear(1, pool.Short, pool.Draft(items...))
		b.pass(grace)
		form := pool.Stubs
		if b.sent.last[1] == 1 {
			form = pool.Bodies
		}
		if wasted := attempt * pool.MaxRun; wasted < wasteRate.Burst && form != pool.Bodies || wasted > wasteRate.Burst+2*pool.MaxRun && form != pool.Stubs {
			t.Fatalf("after %d needless bodies, form %d is asked for", wasted, form)
		}
		b.take(1, pool.Draft(items...).Append([]byte{TagSupply}, form))
	}
}

func TestASegmentDeepInTheQueueIsStoredByTheNextTick(t *testing.T) {
	b := newBench(t)
	var last pool.Item
	for nonce := range uint64(3 * retryDepth) {
		last = signedItem(t, b.Genesis, nonce)
		b.hear(1, pool.Short, pool.Draft(last))
	}
	b.pool.Adopt(pool.Draft(last))
	b.exchange.retryWaiting()
	if b.exchange.chaseWaiting(); b.lanes.Latest(1) == nil || b.exchange.inbox.senders[1].waiting != 3*retryDepth-1 {
		t.Errorf("%d segments still wait", b.exchange.inbox.senders[1].waiting)
	}
}

func TestAShortNameOfTwoRunsIsNotWaitedFor(t *testing.T) {
	b := newBench(t)
	b.hear(1, pool.Short, pool.Draft(b.frame))
	for _, salt := range []byte{1, 2} {
		clash := pool.Item{Ref: b.frame.Ref}
		clash.Ref[10] ^= salt
		b.pool.Adopt(pool.Draft(clash))
	}
	if b.pass(grace); b.exchange.inbox.senders[1].waiting > 0 || !slices.Equal(b.sent.last, []byte{tagUnclear}) {
		t.Errorf("it still waits, or its sender was told %v", b.sent.last)
	}
}

// A late segment is often asked for again, so its twin may well be stored first.
func TestAPeerIsNotChargedForASegmentThatCameTwice(t *testing.T) {
	b := newBench(t)
	for nth := range 2 * futileRate.Burst / pool.MaxRun {
		segment := b.sealed(1, pool.Short, madeUp(nth))
		b.take(1, segment)
		b.take(1, segment)
		b.pool.Adopt(madeUp(nth))
		if b.settleDown(); b.exchange.inbox.senders[1].waiting > 0 || !b.exchange.inbox.senders[1].futile.Left(0) {
			t.Fatalf("after %d segments one waits, or the peer's budget is spent", nth)
		}
	}
}

// A liar could otherwise keep the node too busy ever to reach the head.
func TestANodeThatTrailsStillChargesForFalseSegments(t *testing.T) {
	b := newBench(t)
	b.joinUpTo(join.Restoring)
	b.noteState()
	b.deliver(1, b.sealed(1, pool.Short, singles(1000)...))
	w, futile := b.exchange.inbox.queueOf(1, 1).waiting[0], &b.exchange.inbox.senders[1].futile
	for range futileRate.Burst/w.Len() + 1 {
		b.exchange.misled(1, w)
	}
	if !b.state.leftBehind() || futile.Left(b.now.Since) {
		t.Errorf("trailing: %v, and the peer has budget left: %v", b.state.leftBehind(), futile.Left(b.now.Since))
	}
}

func TestALiarThatNamesARunFirstDoesNotKeepALongSegmentWaiting(t *testing.T) {
	const liar, honest = 1, 2
	b := benchOf(t, 21)
	var singles []*pool.Run
	for _, tx := range madeUp(0).Txs[:fewWants+1] {
		singles = append(singles, pool.NewRun([]*pool.Tx{tx}))
	}
	b.hear(liar, pool.Short, singles[0])
	b.pass(grace)
	b.hear(honest, pool.Short, singles...)
	if b.pass(grace); !slices.Contains(b.sent.to, honest) {
		t.Errorf("only %v were asked", b.sent.to)
	}
}

// Every copy would wait for the same runs, and cost as much again to read.
func TestSegmentsAreNotFetchedAgainWhileMostLanesWaitForFrames(t *testing.T) {
	for waiting, fetched := range map[int]bool{2: true, 5: false} {
		b := newBench(t)
		cut := make([]consensus.Tip, b.Genesis.N())
		for author := 1; author <= waiting; author++ {
			b.hear(author, pool.Short, pool.Draft(b.frame))
		}
		first := b.exchange.inbox.queueOf(1, 1).waiting[0]
		cut[1] = consensus.Tip{Height: first.Height, Hash: first.Hash}
		for range 20 {
			b.pass(5 * time.Millisecond)
			b.lanes.SetTime(b.now.Time)
			b.lanes.Check(make([]consensus.Tip, len(cut)), cut, 8)
			b.exchange.chaseSegments()
		}
		if (b.counts.Requested > 0) != fetched {
			t.Errorf("with %d lanes waiting, a block's segment was asked for %d times", waiting, b.counts.Requested)
		}
	}
}

// Any peer can send an honest lane's next header with runs that do not exist. By doing so for
// most lanes, one liar once kept an operator from ever asking for the segments that it had missed.
func TestFalseCopiesDoNotKeepSegmentsFromBeingFetched(t *testing.T) {
	const liar = 8
	b := newBench(t)
	cut := make([]consensus.Tip, b.Genesis.N())
	var copies [][]byte
	for author := 1; author < liar; author++ {
		writer := lane.NewWriter(b.Genesis, author, keyOf(author))
		writer.List(pool.Draft(b.frame), 1)
		s := writer.Seal(0, make([]uint64, len(cut)))
		cut[author], s.Entries = consensus.Tip{Height: s.Height, Hash: s.Hash}, lane.EntriesOf([]lane.Entry{{Stamp: s.Entries.At(0).Stamp, Run: singles(1)[0]}})
		copies = append(copies, s.Pack([]byte{TagSegment}, func(int) pool.Form { return pool.Short }))
	}
	for b.counts.Requested == 0 {
		if b.now.Since > 2*waitAgain {
			t.Fatalf("after %v nothing that a block needs has been asked for", b.now.Since)
		}
		if b.now.Since%(waitAgain/2) == 0 {
			b.exchange.inbox.queues, b.exchange.inbox.senders[liar].waiting = nil, 0 // as if the liar had them refuted
			for _, message := range copies {
				b.take(liar, message)
			}
			b.pass(grace)
		}
		b.pass(5 * time.Millisecond)
		b.lanes.SetTime(b.now.Time)
		b.lanes.Check(make([]consensus.Tip, len(cut)), cut, 1)
		b.exchange.chaseSegments()
	}
}

func TestASegmentWaitsForAsLongAsItsRunsKeepComing(t *testing.T) {
	b, runs := newBench(t), singles(8)
	b.hear(1, pool.Short, runs...)
	for _, run := range runs {
		b.pass(time.Second)
		b.pool.Tick(b.now.Since)
		b.take(1, run.Append([]byte{TagSupply}, pool.Stubs))
	}
	if b.lanes.Latest(1) == nil {
		t.Error("the segment was given up")
	}
}

// Their rations alone allow more, in the longest tick, than one message can carry.
func TestASegmentCarriesOnlySoManyBodies(t *testing.T) {
	b := newBench(t).ready()
	for to := range b.exchange.outlets {
		b.exchange.outlets[to].proven = mostRoom
	}
	for nth := range 20 {
		frame := b.unsigned(nth, 240, 4096)
		frame.Forward = true
		b.read(frame)
		b.advance(50 * time.Millisecond)
	}
	b.listing.sealLane()
	for _, send := range b.sent.unsynced {
		send()
	}
	if size := len(b.sent.last); size < 1<<20 || size > 4<<20 {
		t.Errorf("the segment has %d bytes", size)
	}
}

func TestALinksRoomFollowsItsRateAndNotItsDelay(t *testing.T) {
	roomAfter := func(perByte, delay time.Duration) int {
		var o outlet
		var now time.Duration
		for range 4 {
			sent := now
			now += delay
			for left := o.room(); left > 0; left -= shortSupply + 1 {
				o.unconfirmed.Push(shipment{bytes: shortSupply + 1, sent: sent})
			}
			for ; o.unconfirmed.First() != nil; o.unconfirmed.Pop() {
				now += perByte * shortSupply
				o.measure(now, 0)
			}
		}
		return o.room()
	}
	if room := roomAfter(5*time.Microsecond, 0); room != leastRoom {
		t.Errorf("a slow link has room for %d bytes", room)
	}
	if room := roomAfter(10*time.Nanosecond, time.Second); room != mostRoom {
		t.Errorf("a fast link to a busy operator has room for %d bytes", room)
	}
}
