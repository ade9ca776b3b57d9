package replica

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewater/internal/lane"
	"tidewater/internal/peer"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

// wantCounter is an Env that counts the requests for each run's bodies and references.
type wantCounter struct {
	Env
	r            *Replica
	bodies, refs map[pool.Key]int
}

func (c *wantCounter) Send(_ int, _ peer.Class, message []byte) {
	counts := c.refs
	if message[1] == 1 {
		counts = c.bodies
	}
	for _, m := range c.r.readMentions(protocol.NewReader(message[2:])) {
		counts[m.Key]++
	}
}

// unanswered has every other lane list 100,000 tx/s that the operator lacks, in one form. No peer
// answers for 900 ms. It returns how often the last run was asked for.
func unanswered(t *testing.T, form pool.Form, lag protocol.Stamp) (bodies, refs int) {
	b := newBench(t)
	g := b.Genesis
	counter := &wantCounter{r: b.Replica, bodies: map[pool.Key]int{}, refs: map[pool.Key]int{}}
	b.Env, b.own.rejoined, b.now.InStep, b.now.Clock, b.chain.result.Time = counter, true, true, lag, 0
	var writers []*lane.Writer
	for author := 1; author < g.N(); author++ {
		writers = append(writers, lane.NewWriter(g, author, keyOf(author)))
	}
	var last *pool.Run
	for tick := range 160 {
		if tick < 70 {
			items := make([]pool.Item, 1000)
			for i := range items {
				binary.BigEndian.PutUint64(items[i].Ref[24:], uint64(tick<<16+i))
			}
			last = pool.New().Resolve(pool.MentionOf(items))
			for i, writer := range writers {
				writer.List(last, 1)
				b.deliver(i+1, writer.Seal(0, make([]uint64, g.N())).Pack([]byte{TagSegment}, func(int) pool.Form { return form }))
			}
		}
		b.now.Since += 10 * time.Millisecond
		b.chaseWaiting()
		b.chaseRelays()
	}
	return counter.bodies[last.Key()], counter.refs[last.Key()]
}

func TestAFloodOfMissingRunsIsNotFetchedManyTimesOver(t *testing.T) {
	if bodies, refs := unanswered(t, pool.Short, protocol.Second); bodies != 1 || refs != 3 {
		t.Errorf("a missing run was asked for %d times, and its references %d times; want 1 and f+1", bodies, refs)
	}
	if bodies, _ := unanswered(t, pool.Refs, protocol.Second); bodies != 2 {
		t.Errorf("bodies to relay were asked for %d times, want 2", bodies)
	}
}

func TestLiarsCannotSlowRelaysByUsingUpTheRationWhileTheFeedIsPrompt(t *testing.T) {
	if bodies, _ := unanswered(t, pool.Refs, maxSecondRouteLag); bodies < 7 {
		t.Errorf("bodies to relay were asked for only %d times", bodies)
	}
}

// withholding returns a replica whose ration is gone, and whose listers have named twice
// as many references without bodies as they may.
func withholding(t *testing.T, listers ...int) *bench {
	b := newBench(t)
	b.own.rejoined, b.now.InStep, b.now.Clock = true, true, protocol.Second
	b.asks.repeats.dryUntil = time.Hour
	for frame := range 2 * withheldAllowance.burst / pool.MaxRun {
		items := make([]pool.Item, pool.MaxRun)
		for i := range items {
			binary.BigEndian.PutUint64(items[i].Ref[24:], uint64(frame<<16+i))
		}
		run := b.pool.Resolve(pool.MentionOf(items))
		for _, lister := range listers {
			b.noteEntry(lister, lane.Entry{Run: run})
		}
	}
	return b
}

// A flood of references uses up the ration, and that once put off the muting of its lane.
func TestALaneThatWithholdsIsMutedAsSoonWithTheRationGone(t *testing.T) {
	b := withholding(t, 1)
	for try := range time.Duration(withheldAfter + 1) {
		b.now.Since = grace + try*relayRetry
		b.chaseRelays()
	}
	if !b.lanes.Muted(1) {
		t.Error("the lane is not muted")
	}
}

func TestASegmentDeepInTheQueueIsStoredByTheNextTick(t *testing.T) {
	b := newBench(t)
	writer, made := lane.NewWriter(b.Genesis, 1, keyOf(1)), pool.New()
	var last pool.Mention
	for nonce := range uint64(3 * retryDepth) {
		last = pool.MentionOf([]pool.Item{signedItem(t, b.Genesis, nonce)})
		writer.List(made.Resolve(last), 1)
		b.deliver(1, writer.Seal(0, make([]uint64, b.Genesis.N())).Pack([]byte{TagSegment}, func(int) pool.Form { return pool.Short }))
	}
	b.pool.Resolve(last)
	b.retryWaiting()
	if b.chaseWaiting(); b.lanes.Latest(1) == nil || len(b.inbox.waiting[1]) != 3*retryDepth-1 {
		t.Errorf("%d segments still wait", len(b.inbox.waiting[1]))
	}
}

func TestAPeerThatNamesEndlessRunsFillsOnlyItsShareOfTheAsks(t *testing.T) {
	b := newBench(t)
	key := func(i int) pool.Key {
		var item pool.Item
		binary.BigEndian.PutUint64(item.Ref[24:], uint64(i))
		return pool.MentionOf([]pool.Item{item}).Key
	}
	for i := range 2 * maxAsks {
		if !b.asks.askBodies(key(2*i), 1, 0) || !b.askRefs(key(2*i+1), 1) {
			t.Fatalf("a run was not asked for after %d others", 2*i)
		}
	}
	if held := len(b.asks.young); held != maxAsks {
		t.Errorf("%d records are held, want %d", held, maxAsks)
	}
	if !b.asks.askBodies(key(-1), 2, 0) || b.asks.askBodies(key(-1), 3, 0) {
		t.Error("another peer's run was not asked for exactly once")
	}
	b.asks.tick(2 * giveUp)
	if !b.asks.askBodies(key(-2), 1, 2*giveUp) || b.asks.askBodies(key(-2), 3, 2*giveUp) {
		t.Error("the peer's share was not renewed")
	}
}

// With the ration gone, the second lister is asked only one try before the first is blamed.
func TestAnHonestListerThatIsAskedLateHasAsLongToAnswer(t *testing.T) {
	b := withholding(t, 1, 2)
	var askedAt time.Duration
	for try := range time.Duration(relayTries) {
		b.now.Since = grace + try*relayRetry
		if b.chaseRelays(); askedAt == 0 && slices.Contains(b.sent.to, 2) {
			askedAt = b.now.Since
		}
		if waited := b.now.Since - askedAt; b.lanes.Muted(2) && waited < 4*relayRetry {
			t.Fatalf("the second lister is muted %v after it was asked", waited)
		}
	}
	if !b.lanes.Muted(1) || !b.lanes.Muted(2) {
		t.Errorf("neither answered, and muted are: the first %v, the second %v", b.lanes.Muted(1), b.lanes.Muted(2))
	}
}

// A liar gives its forgeries to the nearest peer, names them here, and answers with references
// only. If that peer were charged for the bodies, f liars could depose it whenever it led.
func TestAPeerThatOnlyHandsOnForgeriesIsNotChargedForThem(t *testing.T) {
	const liar, nearest = 1, 2
	b := newBench(t)
	b.deliver(nearest, b.segment(nearest, protocol.Second, false))
	writer := lane.NewWriter(b.Genesis, liar, keyOf(liar))
	forgery := signedItem(t, b.Genesis, 1).Body
	for frame := range 2 * forgedAllowance.burst / pool.MaxRun {
		items := make([]pool.Item, pool.MaxRun)
		for i := range items {
			body := slices.Clone(forgery)
			binary.BigEndian.PutUint32(body[len(body)-32:], uint32(frame<<16+i))
			id, ref := body.Names(b.Genesis.Network())
			items[i] = pool.Item{Body: body, ID: id, Ref: ref}
		}
		run := pool.New().Resolve(pool.MentionOf(items))
		writer.List(run, 1)
		b.deliver(liar, writer.Seal(0, make([]uint64, b.Genesis.N())).Pack([]byte{TagSegment}, func(int) pool.Form { return pool.Short }))
		b.now.Since += grace
		b.sent.to = nil
		if b.chaseWaiting(); !slices.Contains(b.sent.to, nearest) {
			break
		}
		b.deliver(liar, run.Append([]byte{TagSupply}, pool.Refs))
		b.retryWaiting()
		b.deliver(nearest, run.Append([]byte{TagSupply}, pool.Bodies))
	}
	if b.lanes.Flooding(nearest) || !b.lanes.Flooding(liar) {
		t.Errorf("flooding: the honest peer %v, the liar %v", b.lanes.Flooding(nearest), b.lanes.Flooding(liar))
	}
}
