package door

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// class says whom a stream's frames are checked with. One bad signature makes every check
// in its batch cost ten times as much, so the unproven are kept apart, in small batches.
type class uint8

const (
	unproven class = iota
	proven
)

// batches is the frames between the trays and the desk. Its lock is taken for a batch, never for a frame.
type batches struct {
	limits Limits
	wake   chan struct{}
	// hurry is like wake, but ends a linger. What was read by hurried does not linger.
	hurry   chan struct{}
	hurried atomic.Int64
	// watching is held by the one idle checker that waits for frames.
	watching sync.Mutex
	// handing is held across every call to the desk.
	handing sync.Mutex
	pulse   deskapi.Batch
	told    atomic.Int64 // the time up to which the desk has heard of all
	// spent is how much of trickleWeight the frames of late have used up, in the time that it takes to come back.
	spent atomic.Int64

	mu       sync.Mutex
	classes  [2]queue
	carrying bool // a checker is handing over the batches that are ready
	free     []*Batch
	// proof is how many good signatures prove a stream. It rises whenever a proven
	// one forges, so that each batch spoilt costs more good ones than the last.
	proof     atomic.Int64
	proofSet  time.Duration
	rate      float64 // transactions a second, lately
	lastCut   time.Duration
	cuts      uint64
	loads     loads    // of the cut in hand
	filling   []*Batch // likewise
	busy      []*Stream
	verifiers []*verifier
}

// queue is one class's batches. They are checked side by side, and handed over in order.
type queue struct {
	batches           []*Batch
	claimed, checking int
	made, handed      uint64
	checkers, size    int
	mostInHand        int64

	// The loops read these without the lock.
	weight atomic.Int64 // of the frames in hand
	oldest atomic.Int64 // when the oldest batch's first frame was read
	cost   atomic.Int64 // the time that checking adds to the queue for each transaction, lately
	inHand atomic.Int64 // the weight at which a stream is paused
}

func (b *batches) init(limits Limits) {
	b.limits, b.wake, b.cuts = limits, make(chan struct{}, 1), 1
	b.hurry = make(chan struct{}, 1)
	b.hurried.Store(-1)
	b.proof.Store(1)
	b.classes[proven].checkers, b.classes[proven].size = limits.Checkers, limits.Batch
	b.classes[unproven].checkers, b.classes[unproven].size = (limits.Checkers+1)/2, limits.SmallBatch
	// A forger gets no further than that on each new connection.
	b.classes[proven].mostInHand, b.classes[unproven].mostInHand = limits.InHand, min(limits.InHand, unprovenInHand*int64(limits.SmallBatch))
	for c := range b.classes {
		b.classes[c].noteOldest()
		b.classes[c].inHand.Store(b.classes[c].mostInHand)
	}
}

func (b *batches) signal() { wait.Wake(b.wake) }

func (b *batches) weight() int64 {
	return b.classes[proven].weight.Load() + b.classes[unproven].weight.Load()
}

func (q *queue) noteOldest() {
	oldest := never
	for _, batch := range q.batches {
		oldest = min(oldest, batch.oldest)
	}
	q.oldest.Store(int64(oldest))
}

// wait returns the age of the oldest frame that a stream's next would be checked after.
func (b *batches) wait(s *Stream, now time.Duration) time.Duration {
	return now - min(time.Duration(b.classes[b.classify(s)].oldest.Load()), s.tray.oldest(), now)
}

// keeps returns the share of a stream's frames that the door has time to check. It is the last resort, for the moments
// before allowances take hold. It takes those with the best lots, as other late doors do.
//
// A wait counts only if the queued work explains it, because after a stall the
// door soon catches up. It counts less for streams with little in hand, so
// those are refused last. A trickle is never refused, however slow the machine:
// that would save no work, and would let later calls pass. Nor would it save any to refuse what other operators admit.
func (b *batches) keeps(s *Stream, now time.Duration) float64 {
	q := &b.classes[b.classify(s)]
	work := time.Duration(q.weight.Load() * q.cost.Load())
	if b.weight()+b.spent.Load()/int64(trickleGap) < trickleWeight {
		work = 0
	}
	switch {
	case s.session.state.Load().peersAdmit && work <= maxNeededWork:
		return 1
	case work > maxWork:
		return 0
	}
	wait := min(b.wait(s, now), work)
	heavy := min(4*float64(s.inHand.Load())/float64(q.inHand.Load()), 1)
	return min(max((float64(lateAll)-float64(wait)*(2+heavy)/3)/float64(lateAll-lateFrom), leastKept), 1)
}

func (d *Door) runChecker(ctx context.Context) {
	timer := time.NewTimer(never)
	defer timer.Stop()
	for batch := d.await(ctx, timer); batch != nil; batch = d.await(ctx, timer) {
		d.Finish(batch)
	}
}

func (d *Door) await(ctx context.Context, timer *time.Timer) *Batch {
	b := &d.batches
	b.watching.Lock()
	defer b.watching.Unlock()
	for ctx.Err() == nil {
		batch, linger := d.Next()
		if batch != nil {
			return batch
		}
		wake, due := b.wake, timer.C
		if linger > 0 {
			wake = nil // more frames are no reason to look sooner
			timer.Reset(linger)
		}
		select {
		case <-ctx.Done():
		case <-wake:
		case <-b.hurry:
		case <-due:
		}
	}
	return nil
}

// Next returns a batch for Finish. If there is none, it says how soon to ask again,
// or zero if that is only once a frame has been read or a batch finished.
func (d *Door) Next() (batch *Batch, linger time.Duration) {
	b, now := &d.batches, d.config.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	// While the checkers are behind, frames stay on the trays and make fuller batches.
	if q, oldest := &b.classes[proven], d.oldestOnTrays(); oldest != never && q.claimed == len(q.batches) {
		if linger = min(oldest+b.linger(now, d.maxLinger()), d.halfTickAfter(oldest)) - now; linger <= 0 || b.lastCut <= time.Duration(b.hurried.Load()) {
			b.cut(d.trays, now)
		}
	}
	for c := range b.classes {
		if q := &b.classes[c]; q.claimed < len(q.batches) && q.checking < q.checkers && (batch == nil || q.batches[q.claimed].oldest < batch.oldest) {
			batch = q.batches[q.claimed]
		}
	}
	if batch == nil {
		return nil, max(linger, 0)
	}
	q := &b.classes[batch.class]
	q.claimed, q.checking, batch.claimed = q.claimed+1, q.checking+1, now
	if batch.verifier = pop(&b.verifiers); batch.verifier == nil {
		batch.verifier = &verifier{TxVerifier: protocol.NewTxVerifier(d.network)}
	}
	return batch, 0
}

// pop takes the item that was put back last, which is the likeliest to be in a cache.
func pop[T any](list *[]*T) (item *T) {
	if last := len(*list) - 1; last >= 0 {
		item, *list = (*list)[last], (*list)[:last]
	}
	return item
}

func (d *Door) oldestOnTrays() time.Duration {
	oldest := never
	for _, t := range d.trays {
		oldest = min(oldest, t.oldest())
	}
	return oldest
}

// rateSpan is about how long the rate remembers.
const rateSpan = 100 * time.Millisecond

func (b *batches) rateAt(now time.Duration) float64 {
	return b.rate * float64(rateSpan) / float64(rateSpan+now-b.lastCut)
}

// Hurry says that the lane waits for the frames that were read over age ago, so the next batch is cut at once.
func (d *Door) Hurry(age time.Duration) {
	b := &d.batches
	if b.hurried.Store(int64(d.config.Now() - age)); d.oldestOnTrays() != never {
		wait.Wake(b.hurry)
	}
}

func (d *Door) maxLinger() time.Duration {
	return min(d.config.Genesis.Latest().Params.Tick, protocol.DefaultParams().Tick).Duration() / 2
}

// halfTickAfter returns when the node's clock has next passed a multiple of half the tick. The lane seals at every second
// one, so a cut there keeps it waiting only for the check, however long the batch has gathered.
func (d *Door) halfTickAfter(read time.Duration) time.Duration {
	s := d.live()
	if s == nil {
		return never
	}
	state, half := s.state.Load(), d.config.Genesis.Latest().Params.Tick.Duration()/2
	phase := ((state.head.Clock % protocol.SpanOf(half)).Duration() + read - state.came - clockSlack) % half
	return read + half - (phase+half)%half
}

// linger is how long a frame waits for company. At a trickle none would come.
func (b *batches) linger(now, maxLinger time.Duration) time.Duration {
	rate := b.rateAt(now)
	if rate < lingerRate/20 {
		return 0
	}
	// Equal parts of the half tick make fuller batches than a full one and its remainder would.
	parts := math.Ceil(b.batchesFor(rate*maxLinger.Seconds()) / float64(b.mostAbreast()))
	return time.Duration(min(rate/lingerRate, 1/parts) * float64(maxLinger))
}

func (b *batches) batchesFor(checks float64) float64 {
	return checks / (fullShare * float64(b.limits.Batch))
}

// mostAbreast is how many batches one cut fills side by side. It leaves checkers for the cut before, and for the unproven.
func (b *batches) mostAbreast() int { return max(b.limits.Checkers/3, 1) }

// cut sorts all that is on the trays into batches. It deals out the proven streams, and not stretches
// of time, since a key costs a batch the same however often it signs.
func (b *batches) cut(trays []*tray, now time.Duration) {
	for b.proof.Load() > 1 && now-b.proofSet >= proofLife {
		b.proof.Store(b.proof.Load() / 2)
		b.proofSet += proofLife
	}
	for _, t := range trays {
		b.loads = append(b.loads, t.take())
	}
	count := b.loads.checks()
	abreast := min(int(b.batchesFor(float64(count)))+1, b.mostAbreast())
	b.filling = append(b.filling, make([]*Batch, abreast+1)...) // the last is for the unproven
	for f := b.loads.next(); f != nil; f = b.loads.next() {
		s := f.stream
		// A stream may be proven during the cut, and must stay in one class throughout.
		classOf, filling := s.class, &b.filling[abreast]
		if s.cut != b.cuts {
			classOf, s.cut = b.classify(s), b.cuts
		}
		if classOf == proven {
			filling = &b.filling[uint64(s.id)%uint64(abreast)]
		}
		if *filling == nil || (*filling).full(b.classes[classOf].size) {
			(*filling).seal()
			*filling = b.begin(classOf)
		}
		(*filling).add(f)
		b.countFrame(s, now)
	}
	for _, batch := range b.filling {
		batch.seal()
	}
	b.loads, b.filling = empty(b.loads), empty(b.filling)
	for c := range b.classes {
		b.classes[c].noteOldest()
	}
	for _, t := range trays {
		t.recycle()
	}
	b.spent.Store(int64(min(max(time.Duration(b.spent.Load())-(now-b.lastCut), 0)+time.Duration(count)*trickleGap, trickleWeight*trickleGap)))
	b.rate, b.lastCut, b.cuts = b.rateAt(now)+float64(count)/(rateSpan+now-b.lastCut).Seconds(), now, b.cuts+1
}

func (b *batches) classify(s *Stream) class {
	if s.good.Load() >= b.proof.Load() {
		return proven
	}
	return unproven
}

func (b *batches) begin(c class) *Batch {
	q, batch := &b.classes[c], pop(&b.free)
	if batch == nil {
		batch = new(Batch)
	}
	q.made++
	batch.class, batch.number, batch.oldest, q.batches = c, q.made, never, append(q.batches, batch)
	return batch
}

// countFrame notes the streams that send often enough to get Heads.
func (b *batches) countFrame(s *Stream, now time.Duration) {
	if now-s.counted > time.Second {
		s.counted, s.frames = now, 0
	}
	if s.frames++; s.frames == busyFrames {
		if s.busyEnd == 0 {
			b.busy = append(b.busy, s)
			s.told.busy.Store(true)
		}
		s.busyEnd = now + busyTime
	}
}

func (b *batches) busyStreams(now time.Duration) (streams []deskapi.Stream) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.busy = slices.DeleteFunc(b.busy, func(s *Stream) bool {
		if s.busyEnd < now {
			s.busyEnd = 0
			s.told.busy.Store(false)
			return true
		}
		streams = append(streams, s.id)
		return false
	})
	return streams
}

// Finish checks a batch, and hands over all that are then ready.
func (d *Door) Finish(batch *Batch) {
	b := &d.batches
	d.check(batch)
	now, q := d.config.Now(), &b.classes[batch.class]
	b.mu.Lock()
	q.noteCost(now-batch.claimed, batch.checks, b.limits)
	if batch.class == proven && batch.spoilt {
		b.proof.Store(min(max(2*b.proof.Load(), int64(b.limits.Batch)), maxProof))
		b.proofSet = now
	}
	if q.checking == q.checkers && q.claimed < len(q.batches) {
		b.signal()
	}
	b.verifiers, batch.verifier = append(b.verifiers, batch.verifier), nil
	q.checking, batch.checked = q.checking-1, true
	carry := !b.carrying
	b.carrying = true
	b.mu.Unlock()
	for carry {
		carry = d.handNext()
	}
}

// noteCost passes over small batches, which cost more for each transaction than a backlog would.
func (q *queue) noteCost(took time.Duration, count int, limits Limits) {
	if count < q.size/4 || count == 0 {
		return
	}
	cost, old := int64(took)/int64(count*q.checkers), q.cost.Load()
	if old > 0 {
		cost = old + (min(cost, 2*old)-old)/4 // a stall says little of the next batch
	}
	q.cost.Store(cost)
	// As the queue nears maxWork the heaviest streams are read less, so that none need be refused.
	room := min(float64(maxWork-time.Duration(q.weight.Load()*cost))/float64(maxWork-lateAll), 1)
	q.inHand.Store(min(max(int64(room*float64(inHandTime))/max(cost, 1), limits.InHand/16, 1), q.mostInHand))
}
