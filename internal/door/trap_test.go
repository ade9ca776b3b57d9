package door_test

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

const millisecond = time.Millisecond

// prove has each wire send one good transaction.
func (r *rig) prove(wires ...*wire) {
	for i, w := range wires {
		w.submit(r.Sign(uint64(1<<40+i), 8))
	}
	r.run()
	r.take()
	r.listed = nil
}

// next returns the next batch, once its frames have lingered.
func (r *rig) next() *door.Batch {
	batch, linger := r.door.Next()
	if linger > 0 {
		r.now += linger
		batch, _ = r.door.Next()
	}
	return batch
}

func TestTrapOneConnectionsFramesKeepTheirOrder(t *testing.T) {
	r := newRig(t, nil)
	w, txs := r.dial(1), signMany(r.sequencer, 0, 4, 8)
	var batches []*door.Batch
	for i, tx := range txs {
		w.submit(tx)
		batches = append(batches, r.next())
		if i == 1 { // which proves the stream, while it has another frame in hand
			r.door.Finish(batches[0])
		}
	}
	if batches[1].Proven() || !batches[2].Proven() {
		t.Fatal("the stream did not change class")
	}
	r.now += 2 * deskapi.MaxTrail // so that the merge mends nothing
	for _, i := range []int{3, 2, 1} {
		r.door.Finish(batches[i])
		r.take()
	}
	r.expectListed(txs...)
}

func TestStampsAreThoseOfTheReadsHoweverSlowTheChecks(t *testing.T) {
	r := newRig(t, nil)
	slow, quick, txs := r.dial(1), r.dial(2), signMany(r.sequencer, 0, 2, 8)
	r.prove(quick)
	r.now += millisecond
	first := r.clock()
	slow.submit(txs[0])
	held := r.next()
	r.now += 3 * millisecond
	second := r.clock()
	quick.submit(txs[1])
	r.run()
	r.now += 30 * millisecond
	if frontier := r.take(); len(r.listed) > 0 || frontier >= first {
		t.Fatal("the lane passed a frame that is still being checked")
	}
	r.door.Finish(held)
	frontier := r.take()
	r.expectListed(txs...)
	if r.listed[0].stamp != first || r.listed[1].stamp != second || frontier != r.clock()-1 {
		t.Errorf("stamps %d and %d, want %d and %d", r.listed[0].stamp, r.listed[1].stamp, first, second)
	}
}

func counter(t *testing.T, registry *prometheus.Registry, name string) float64 {
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	t.Fatal("there is no counter", name)
	return 0
}

func TestTrapASlowDoorCannotHoldTheLane(t *testing.T) {
	registry := prometheus.NewRegistry()
	r := newRig(t, func(_ *door.Config, c *desk.Config) { c.Metrics = registry })
	other := door.New(r.config)
	door.Beside(other, r.desk.Attach)
	other.Pulse()
	txs := signMany(r.sequencer, 0, 2, 8)
	r.dialAt(other, 1, true).submit(txs[0])
	r.now += millisecond
	r.dial(2).submit(txs[1])
	r.run()
	frontier := r.passes(deskapi.MaxHold + millisecond)
	if r.expectListed(txs[1]); frontier < r.clock()-protocol.SpanOf(deskapi.MaxTrail)-1 {
		t.Fatalf("the lane trails by %v", (r.clock() - frontier).Duration())
	}
	batch, _ := other.Next()
	other.Finish(batch)
	r.take()
	if r.expectListed(txs[1]); !slices.Equal(r.late, []protocol.ID{r.ID(txs[0])}) || counter(t, registry, "tidewater_late_frames_total") != 1 {
		t.Error("the late frame was not turned away, or was not counted")
	}
}

// slowLink holds each batch up on its way.
type slowLink struct {
	*rig
	line  *desk.Line
	delay time.Duration
}

func (l *slowLink) Hand(batch *deskapi.Batch) {
	l.now += l.delay
	l.line.Hand(batch)
}

func TestTrapAgesNeedNoClockAndALinksDelayMovesNoStamp(t *testing.T) {
	r := newRig(t, nil)
	config, link := r.config, &slowLink{rig: r, delay: millisecond}
	config.Now = func() time.Duration { return r.now + 1000*time.Hour }
	far := door.New(config)
	link.line = r.desk.Attach(far.Join(link))
	link.line.SetDelay(millisecond)
	far.Pulse()

	txs, read := signMany(r.sequencer, 0, 2, 8), r.clock()
	r.dialAt(far, 1, true).Read((&protocol.Submit{Txs: txs[:1]}).AppendFrame(nil), config.Now())
	r.now += millisecond / 10
	r.dial(2).submit(txs[1])
	r.run()
	link.delay = 20 * millisecond
	batch, _ := far.Next()
	far.Finish(batch)
	far.Pulse()
	r.take()
	if r.expectListed(txs...); (r.listed[0].stamp - read).Duration().Abs() > 10*time.Microsecond {
		t.Errorf("the stamp is %v off", (r.listed[0].stamp - read).Duration())
	}
}

func TestTrapAForgerCannotSpoilTheChecksOfProvenStreams(t *testing.T) {
	r := newRig(t, nil)
	maker, forged := r.dial(1), flipped(r.Sign(5000, 8), -10)
	r.prove(maker)
	maker.submit(signMany(r.sequencer, 0, 300, 8)...)
	r.dial(2).submit(forged)
	for range 2 {
		if batch := r.next(); batch.Proven() != (batch.Size() == 300) || r.door.Spoilt(batch) == batch.Proven() {
			t.Fatalf("a batch of %d, proven: %v", batch.Size(), batch.Proven())
		}
	}
}

// tappedLink shows each batch to a test before the desk gets it.
type tappedLink struct {
	line *desk.Line
	tap  func(*deskapi.Batch)
}

func (l *tappedLink) Hand(batch *deskapi.Batch) {
	l.tap(batch)
	l.line.Hand(batch)
}

// The door's lease lapses if one frame waits long, so neither class may keep the other waiting.
func TestTrapCheckedBatchesGoToTheDeskOldestFirst(t *testing.T) {
	r, link := newRig(t, nil), &tappedLink{tap: func(*deskapi.Batch) {}}
	r.door = door.New(r.config)
	link.line = r.desk.Attach(r.door.Join(link))
	maker := r.dial(1)
	r.prove(maker)
	var batches []*door.Batch
	for i, w := range []*wire{r.dial(2), maker, r.dial(3), maker} {
		r.now += millisecond
		w.submit(r.Sign(uint64(5000+i), 8))
		batches = append(batches, r.next())
	}
	var nonces []uint64
	link.tap = func(batch *deskapi.Batch) {
		if nonces = append(nonces, batch.Items[0].Body.Tx().Nonce()); len(nonces) == 1 {
			for _, later := range batches[1:] { // They are checked while the desk is busy.
				r.door.Finish(later)
			}
		}
	}
	if r.door.Finish(batches[0]); !slices.Equal(nonces, []uint64{5000, 5001, 5002, 5003}) {
		t.Errorf("the desk got %v", nonces)
	}
}

func TestTrapBadVerdictsAreRemembered(t *testing.T) {
	r := newRig(t, nil)
	first, second, third, forged := r.dial(1), r.dial(2), r.dial(3), flipped(r.Sign(1, 8), -10)
	for _, w := range []*wire{first, second} {
		w.submit(forged)
		if r.run(); w.refused(protocol.CodeBadSignature) != 1 || !w.closed {
			t.Fatalf("a forger heard %v", w.heard)
		}
	}
	if third.submit(forged); r.door.Spoilt(r.next()) {
		t.Error("the forgery was checked again")
	}
}

func TestTrapAProvenStreamThatForgesRaisesThePriceOfProof(t *testing.T) {
	r := newRig(t, nil)
	maker, forger, next := r.dial(1), r.dial(2), r.dial(2)
	maker.submit(signMany(r.sequencer, 0, testLimits.Batch, 8)...)
	r.prove(forger, next)
	forger.submit(flipped(r.Sign(5000, 8), -10))
	forger.submit(r.Sign(5001, 8))
	r.run()
	if r.take(); !forger.closed || len(r.listed) > 0 {
		t.Fatal("the forger goes on")
	}
	proven := func(w *wire) bool {
		w.submit(r.Sign(uint64(r.now), 8))
		batch := r.next()
		defer r.door.Finish(batch)
		return batch.Proven()
	}
	if proven(next) || !proven(maker) {
		t.Error("one good signature buys another batch, or a maker lost its standing")
	}
	if r.now += 25 * time.Second; !proven(next) {
		t.Error("the price never falls")
	}
}

func TestTrapAConnectionIsChargedBeforeItsFramesAreChecked(t *testing.T) {
	r := newRig(t, nil)
	w, frame, count := r.dial(1), signMany(r.sequencer, 0, 500, 8), 0
	for ; !w.paused && count < 100; count++ {
		w.submit(frame...)
	}
	if count*len(frame) > 2*int(testLimits.InHand) {
		t.Fatalf("%d frames were read with none checked", count)
	}
	if r.run(); w.paused || w.refused(protocol.CodeBusy) > 0 {
		t.Error("the stream is still paused, or was refused")
	}
}

func TestTrapARepeatIsChargedToItsConnection(t *testing.T) {
	r := newRig(t, nil)
	owner, parrot, txs := r.dial(1), r.dial(2), signMany(r.sequencer, 0, 1, 8)
	owner.submit(txs...)
	repeats := 0
	for ; !parrot.paused && repeats < 1e5; r.take() {
		for range 1000 {
			parrot.submit(txs...)
		}
		r.run()
		repeats += 1000
	}
	if !parrot.paused || slices.Contains(r.admitted(), false) {
		t.Fatalf("after %d repeats the stream is still read, or their account was charged", repeats)
	}
	if r.wait(time.Second); parrot.paused || owner.paused {
		t.Error("the debt is never paid, or fell on the owner")
	}
}

func TestTrapOutrunningATraderDoesNotGetItHeldUp(t *testing.T) {
	r := newRig(t, nil)
	trader, runner := r.dial(1), r.dial(2)
	for range 500_000 / 64 { // with frames that say nothing, the whole door goes over its budget
		flooder := r.dial(3)
		for range 256 {
			flooder.submit()
		}
	}
	for _, tx := range signMany(r.sequencer, 0, 6000, 8) {
		runner.submit(tx)
		trader.submit(tx)
		if tx.Nonce()%1000 == 999 {
			r.run()
		}
	}
	if trader.paused {
		t.Error("the trader is not read")
	}
}

func TestEmptyFramesAreChargedToTheirAddress(t *testing.T) {
	r := newRig(t, nil)
	neighbour, stranger, flooder := r.dial(1), r.dial(2), r.dial(1)
	for streams := 0; !flooder.paused; streams++ {
		flooder = r.dial(1)
		for range 1000 { // far less than one stream may send
			flooder.submit()
		}
		if streams == 10_000 {
			t.Fatal("an address may send any number of them")
		}
	}
	for range 1000 {
		stranger.submit()
	}
	if neighbour.say(&protocol.Watch{IDs: make([]protocol.ID, 10)}); neighbour.paused || stranger.paused {
		t.Error("others pay for the flood")
	}
}

func TestTrapAFloodIsShedBeforeLightClientsAndBeforeStampsGoStale(t *testing.T) {
	r := newRig(t, nil)
	flood, frame := r.dial(1), signMany(r.sequencer, 0, 512, 8)
	light := make([]*wire, 200)
	for i := range light {
		light[i] = r.dial(2)
	}
	r.prove(append(light, flood)...)
	flood.submit(frame...)
	slow := r.next()
	r.now += 200 * millisecond
	r.door.Finish(slow) // so the door knows that such a frame adds 50 ms
	for range 8 {
		flood.submit(frame...)
	}
	txs := signMany(r.sequencer, 1000, 300, 8)
	r.now += 295 * millisecond
	for i, w := range light[:100] {
		flood.submit(txs[i])
		w.submit(txs[100+i])
	}
	r.now += 200 * millisecond
	for i, w := range light[100:] {
		w.submit(txs[200+i])
	}
	r.run()
	r.take()
	r.wait(2 * protocol.Heartbeat)
	var ofLight [2]int
	for i, w := range light {
		ofLight[i/100] += w.refused(protocol.CodeBusy)
	}
	if flood.refused(protocol.CodeBusy) < 80 || ofLight[0] > 0 {
		t.Errorf("%d%% of the flood was refused, and %d%% of the light clients", flood.refused(protocol.CodeBusy), ofLight[0])
	}
	if ofLight[1] < 80 {
		t.Errorf("only %d%% were refused, with half of the lane's patience gone", ofLight[1])
	}
	listed := slices.DeleteFunc(r.listed, func(l listing) bool { return l.items[0].Body.Tx().Nonce()-1000 >= uint64(len(txs)) })
	if refused := flood.refused(protocol.CodeBusy) + ofLight[0] + ofLight[1]; len(r.late) > 0 || len(listed)+refused != len(txs) {
		t.Errorf("%d were listed and %d refused, and %d were taken only to be late", len(listed), refused, len(r.late))
	}
}

func TestTrapAStrangerCannotUseAReservedDoor(t *testing.T) {
	var own protocol.Tx
	r := newRig(t, nil)
	own, r.config.Reserved = r.Sign(1, 8), []protocol.PublicKey{r.Sign(1, 8).Account()}
	r.door = door.New(r.config)
	door.Beside(r.door, r.desk.Attach)
	member, stranger := r.dial(1), r.dial(2)
	stranger.submit(r.Sign(2, 8))
	if batch := r.next(); batch != nil {
		t.Fatal("a stranger's frame is checked")
	}
	member.submit(r.Sign(3, 8), own)
	r.run()
	r.take()
	r.expectListed(own)
	for _, w := range []*wire{member, stranger} {
		if w.closed || w.refused(protocol.CodeRateLimited) != 1 || len(r.listed[0].items) != 1 {
			t.Errorf("closed: %v, after %v", w.closed, w.heard)
		}
	}
}

func TestTrapARestartOfTheCoreVoidsWhatItsDoorsKnew(t *testing.T) {
	r := newRig(t, nil)
	w, txs := r.dial(1), signMany(r.sequencer, 0, 2, 8)
	w.submit(txs[0])
	r.run()
	r.take()
	w.submit(txs[1])
	if r.door.Leave(); !w.closed {
		t.Fatal("a stream outlives the session")
	}
	door.Beside(r.door, r.desk.Attach)
	r.listed, w = nil, r.dial(1)
	w.submit(txs[0])
	w.submit(txs[1])
	r.run()
	r.now += 2 * deskapi.MaxTrail
	r.take()
	r.expectListed(txs...)
}

func TestTheWindowBoundsWhatWaitsAndOpensSlowly(t *testing.T) {
	for name, first := range map[string]deskapi.Credit{"items": {Items: 10, Bytes: 1 << 20}, "bytes": {Items: 1 << 20, Bytes: 10 * uint64(protocol.TxOverhead)}} {
		r := newRig(t, func(_ *door.Config, c *desk.Config) {
			c.Limits = desk.Limits{FirstWindow: first, Window: deskapi.Credit{Items: 4 * first.Items, Bytes: 4 * first.Bytes}, Watches: 100, MailBytes: 1 << 20}
		})
		w, nonce := r.dial(1), 0
		offer := func(count int) int {
			for _, tx := range signMany(r.sequencer, nonce, count, 0) {
				w.submit(tx)
			}
			r.run()
			nonce += count
			return len(r.admitted())
		}
		var got []int
		for _, count := range []int{100, 100, 5, 5, 5, 5, 5, 5, 5, 100, 100} {
			got = append(got, offer(count))
		}
		r.wait(protocol.Heartbeat)
		if want := []int{10, 10, 5, 5, 5, 5, 5, 5, 5, 40, 40}; !slices.Equal(got, want) || w.refused(protocol.CodeBusy) != 300 {
			t.Errorf("%s: %v were taken, want %v", name, got, want)
		}
		r.behind = "catching up"
		r.wait(time.Second)
		offer(5)
		r.behind = ""
		if r.wait(time.Second); offer(100) != 40 {
			t.Errorf("%s: the window shrank while the node was behind", name)
		}
	}
}

// A refusal would let the stream's later calls pass, and would spare the door next to nothing.
func TestAStarvedDoorRefusesNoTrickle(t *testing.T) {
	r := newRig(t, nil)
	txs := signMany(r.sequencer, 0, 400, 8)
	for backlog := range slices.Chunk(txs, 100) { // as a client sends it when it has moved
		w := r.dial(1)
		for _, tx := range backlog[:80] {
			w.submit(tx)
		}
		slow := r.next()
		for _, tx := range backlog[80:] {
			r.now += 50 * millisecond
			w.submit(tx)
		}
		r.door.Finish(slow)
		r.run()
	}
	r.take()
	r.expectListed(txs...)
}

func TestAStarvedDoorStillShedsWhatIsNoTrickle(t *testing.T) {
	r := newRig(t, nil)
	w := r.dial(1)
	r.dial(2).submit(signMany(r.sequencer, 0, 2048, 8)...)
	slow := r.next()
	r.now += 800 * millisecond
	r.door.Finish(slow)
	w.submit(signMany(r.sequencer, 6000, 3000, 8)...)
	r.now += deskapi.MaxTrail
	w.submit(r.Sign(5000, 8))
	if r.door.Flush(); w.refused(protocol.CodeBusy) != 1 {
		t.Error("it was taken")
	}
}

// Other clients' frames can make every operator's checks slow at once, so that must not count as a fault.
func TestNoFrameIsPassedWhileItsDoorSaysThatItIsCheckingIt(t *testing.T) {
	r := newRig(t, nil)
	newcomer, rival, txs := r.dial(1), r.dial(2), signMany(r.sequencer, 0, 3, 8)
	r.prove(rival)
	r.now += millisecond
	newcomer.submit(txs[0])
	held := r.next()
	r.now += 10 * millisecond
	rival.submit(txs[1])
	r.run()
	r.now += 5 * deskapi.MaxTrail
	r.take()
	r.door.Finish(held)
	r.take()
	r.expectListed(txs[:2]...)

	r.dial(3).submit(txs[2])
	r.next()
	frontier := r.passes(2 * deskapi.MaxHold)
	if trail := (r.clock() - frontier).Duration(); trail > deskapi.MaxHold+millisecond {
		t.Errorf("a check that never ends holds the lane for %v", trail)
	}
}

func TestACoreThatWakesWaitsOnlyBrieflyForADoorThatHasHung(t *testing.T) {
	r := newRig(t, nil)
	hung := door.New(r.config)
	door.Beside(hung, r.desk.Attach)
	hung.Pulse()
	r.take()
	r.now += 2 * deskapi.MaxHold
	r.take()
	frontier := r.passes(deskapi.MaxHold / 2)
	if trail := (r.clock() - frontier).Duration(); trail > deskapi.MaxTrail+millisecond {
		t.Errorf("the lane trails by %v", trail)
	}
}

func TestABurstIsShedOnceItsChecksWouldOutlastTheLanesWait(t *testing.T) {
	r := newRig(t, nil)
	frame := signMany(r.sequencer, 0, 1000, 8)
	r.dial(1).submit(frame...)
	slow := r.next()
	r.now += 200 * millisecond // so each such frame adds 100 ms, with two checkers
	r.door.Finish(slow)
	taken := 0
	for address := range byte(20) {
		w := r.dial(address)
		w.submit(frame...)
		if r.door.Flush(); w.refused(protocol.CodeBusy) == 0 {
			taken++
		}
	}
	if taken < 3 || taken > 6 {
		t.Errorf("%d frames were taken at once", taken)
	}
}

// A starved process may not let a door say anything for a while.
func TestADoorIsWaitedForThoughItIsSilent(t *testing.T) {
	r := newRig(t, nil)
	own := door.New(r.config)
	door.Beside(own, r.desk.Attach)
	own.Pulse()
	txs := signMany(r.sequencer, 0, 2, 8)
	r.dialAt(own, 1, true).submit(txs[0])
	r.now += millisecond
	r.dial(2).submit(txs[1])
	r.run()
	r.now += 5 * deskapi.MaxTrail
	r.take()
	batch, _ := own.Next()
	own.Finish(batch)
	r.take()
	r.expectListed(txs...)
}
