package door

import (
	"cmp"
	"context"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/socket"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// letter is something to do for a stream. The zero one only looks whether it has drained.
type letter struct {
	to                 deskapi.Stream
	frame, certificate []byte
	// A beat other than zero asks for that heartbeat, and with all it goes to
	// every stream that expects one while idle. all without a beat tells every
	// stream that operators have moved, or that the issuers have changed.
	beat int64
	// submitted is the number of the last frame before a probe.
	submitted                uint64
	grant                    *deskapi.Grant
	wasted                   uint32 // see deskapi.Send
	all, mark, last, confirm bool
	slow                     bool // the beat is
	probed                   bool // a Head is due
}

// told is what a stream has been sent. It is under its outlet's writing lock, but for the atomics.
type told struct {
	marks       atomic.Int32 // that it has not drained
	busy        atomic.Bool  // it sends often enough to get Heads
	advice      float32
	issuers     *protocol.Issuers
	changes     uint32 // of the list of doors
	certificate uint64 // a hash of the commit
	beat, due   int64  // the last heartbeat, and the next if it is idle
	quiet       bool
	ready       bool
	probing     bool // it awaits the answer to a probe
	outbox      Outbox
	tally       streamTally
	// refused says that it has had a refusal for load since the last heartbeat, and held has those that followed.
	refused   bool
	held      [][]byte
	heldBytes int
}

// outlet writes to a share of the streams, so that neither the loops nor the desk spend their time in system calls.
type outlet struct {
	door *Door
	seed maphash.Seed
	wake chan struct{}

	mu      sync.Mutex
	streams map[deskapi.Stream]*Stream
	// idlers get Heads unasked: all that are not quiet, any whose last Head was not ready, and any that is probing.
	idlers  map[*Stream]bool
	posted  []letter
	decided []undecided // they count once the letters posted before them are carried out
	bytes   int
	drained []*Stream // once for each mark

	writing   sync.Mutex
	spare     []letter
	frames    [][]byte // for the next write
	refused   []*Stream
	heldBytes int
	slow      bool // the last beat was
	tallies
	priority
}

func newOutlet(d *Door) *outlet {
	return &outlet{door: d, seed: maphash.MakeSeed(), wake: make(chan struct{}, 1), streams: map[deskapi.Stream]*Stream{}, idlers: map[*Stream]bool{}}
}

func (d *Door) outletOf(stream deskapi.Stream) *outlet {
	return d.outlets[uint64(stream)%uint64(len(d.outlets))]
}

// post queues count letters.
func (d *Door) post(count int, letterAt func(i int) letter) {
	if count == 0 {
		return
	}
	for _, o := range d.outlets {
		locked := false
		for i := range count {
			if l := letterAt(i); d.outletOf(l.to) == o {
				if !locked {
					o.mu.Lock()
					locked = true
				}
				o.posted, o.bytes = append(o.posted, l), o.bytes+len(l.frame)+letterBytes
			}
		}
		if locked {
			o.finishPost()
		}
	}
}

// finishPost unlocks mu, and sees that what was posted under it is carried out.
func (o *outlet) finishPost() {
	over := o.bytes > maxPosted/len(o.door.outlets)
	o.mu.Unlock()
	if over {
		o.flush()
	}
	wait.Wake(o.wake)
}

const letterBytes = 96

func (o *outlet) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-o.wake:
			o.flush()
			o.reportDrained()
		}
	}
}

// add reports false if the stream's session has ended.
func (o *outlet) add(s *Stream) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if s.session.over.Load() {
		return false
	}
	o.streams[s.id] = s
	return true
}

func (o *outlet) remove(s *Stream) (quiet bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.streams, s.id)
	delete(o.idlers, s)
	return s.told.quiet
}

func (o *outlet) closeAll(ended *session) {
	var streams []*Stream
	o.mu.Lock()
	for _, s := range o.streams {
		if s.session == ended {
			streams = append(streams, s)
		}
	}
	o.mu.Unlock()
	for _, s := range oldestFirst(streams) {
		s.conn.Close(socket.TryLater, errNoDesk.Message)
	}
}

// oldestFirst sorts streams that came from a map, so that a simulation does not depend on chance.
func oldestFirst(streams []*Stream) []*Stream {
	slices.SortFunc(streams, func(a, b *Stream) int { return cmp.Compare(a.id, b.id) })
	return streams
}

// greet sends a new stream's first frames.
func (o *outlet) greet(s *Stream, quiet bool) {
	o.writing.Lock()
	defer o.writing.Unlock()
	d := o.door
	if s.told.quiet = quiet; d.config.Outbox != nil {
		s.told.outbox = d.config.Outbox()
	}
	o.queue(s, (&protocol.Hello{Version: protocol.Version, Network: d.network}).AppendFrame(nil))
	o.queueTally(s)
	o.queueIssuers(s)
	o.queueHead(s, false)
	o.queueMoved(s)
	o.write(s)
	o.setIdler(s)
}

// tellNews is all that an idle quiet stream is sent unasked. Its client would find nobody later, if all operators move.
func (o *outlet) tellNews() {
	o.mu.Lock()
	streams := slices.Collect(maps.Values(o.streams))
	o.mu.Unlock()
	for _, s := range oldestFirst(streams) {
		o.queueMoved(s)
		o.queueIssuers(s)
		o.write(s)
	}
}

func (o *outlet) queueMoved(s *Stream) {
	if epoch := s.session.state.Load().moved; s.told.quiet && epoch > 0 {
		o.queue(s, (&protocol.Moved{Epoch: epoch}).AppendFrame(nil))
	}
}

func (o *outlet) setIdler(s *Stream) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.streams[s.id] == s && (!s.told.quiet || !s.told.ready || s.told.probing) {
		o.idlers[s] = true
	} else {
		delete(o.idlers, s)
	}
}

func (o *outlet) busy() bool {
	if !o.writing.TryLock() {
		return true
	}
	defer o.writing.Unlock()
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.posted) > 0
}

// An outlet that is behind by manyLetters gives each stream all of its own in one write. So the further behind, the faster it is.
const manyLetters = 4096

// place puts those for all streams last.
func (l *letter) place() deskapi.Stream {
	if l.all {
		return math.MaxUint64
	}
	return l.to
}

func (o *outlet) flush() {
	o.writing.Lock()
	defer o.writing.Unlock()
	o.mu.Lock()
	letters, decided := o.posted, o.decided
	o.posted, o.decided, o.bytes, o.searched = o.spare, o.spareDecided, 0, 0
	o.mu.Unlock()
	if o.yielding = o.slow || len(letters) > manyLetters; o.yielding {
		letters = o.takeProofs(letters)
		o.sendProofs()
	}
	if len(letters) > manyLetters {
		slices.SortStableFunc(letters, func(a, b letter) int { return cmp.Compare(a.place(), b.place()) })
	}
	var s *Stream
	for i := range letters {
		l := &letters[i]
		if l.all || s == nil || s.id != l.to {
			o.write(s)
			o.yield()
			if s = nil; l.all && l.beat == 0 {
				o.tellNews()
				continue
			} else if l.all {
				o.slow = l.slow
				o.beatIdlers(l.beat)
				o.beatRefused(func(s *Stream) bool { return !l.slow || slowTurn(s.id, l.beat) })
				continue
			}
			s = o.find(l.to)
		}
		if s != nil {
			o.carryOut(s, l)
		}
	}
	o.write(s)
	o.tellDecided(decided)
	o.spare, o.spareDecided = empty(letters), empty(decided)
}

func (o *outlet) find(id deskapi.Stream) *Stream {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.streams[id]
}

func (o *outlet) carryOut(s *Stream, l *letter) {
	if l.wasted > 0 {
		s.noteWasted(o.door.config.Now(), l.wasted)
	}
	if o.door.chargeUncovered(s, l); l.grant != nil {
		o.queueGrant(s, l.grant)
	}
	if l.beat > s.told.beat {
		s.told.beat, s.told.due = l.beat, 0
		o.queueHead(s, l.slow)
	} else if l.probed {
		o.takeProbe(s, l.submitted)
	}
	if l.certificate != nil {
		const commitEnd = 1 + 144 // the votes may differ, and any will do
		if commit := maphash.Bytes(o.seed, l.certificate[:min(commitEnd, len(l.certificate))]); commit != s.told.certificate {
			s.told.certificate = commit
			o.queue(s, l.certificate)
		}
	}
	switch {
	case len(l.frame) == 0:
	case protocol.FrameKind(l.frame[0]) == protocol.KindRefusals:
		o.refuse(s, l.frame)
	case protocol.FrameKind(l.frame[0]) == protocol.KindNever && o.slow && o.hold(s, l.frame):
	default:
		o.queue(s, l.frame)
	}
	if l.mark {
		s.told.marks.Add(1)
	}
	if c, call := s.conn.(Caller); call && l.confirm {
		o.write(s)
		c.Confirm()
	}
	if l.last {
		o.write(s)
		s.conn.Close(socket.PolicyViolation, protocol.Code(l.frame[1]).String())
	}
}

// worthAWrite is how many bytes of refusals cost more to make than to write.
const worthAWrite = 4 << 10

// refuse sends a stream's first refusal for load at once. Those that follow wait for its next write, for enough
// others, or for the heartbeat: a write costs more than all else in a refusal, and with one for each frame an overload would feed itself.
func (o *outlet) refuse(s *Stream, frame []byte) {
	code := protocol.Code(frame[len(frame)-1]) // of the last item
	load := code.Sheds() || code == protocol.CodeBehind
	state := s.session.state.Load()
	if load && !s.lacksReadiness(state) && o.hold(s, frame) {
		return
	}
	if load && !s.told.refused {
		s.told.refused, o.refused = true, append(o.refused, s)
	}
	o.explainLoad(s, state)
	o.explainReadiness(s, state)
	o.queue(s, frame)
}

// hold keeps a frame for the next write to a stream that is being refused, if there is room.
func (o *outlet) hold(s *Stream, frame []byte) bool {
	if !s.told.refused || s.told.heldBytes+len(frame) >= worthAWrite || o.heldBytes >= maxHeld {
		return false
	}
	s.told.heldBytes += len(frame)
	// Spent does not wait for what is held, so a link may use the frame's room again.
	s.told.held, o.heldBytes = append(s.told.held, slices.Clone(frame)), o.heldBytes+len(frame)+letterBytes
	return true
}

// beatRefused sends what is held for the streams that are due. One that had nothing held gets its next refusal at once.
func (o *outlet) beatRefused(due func(*Stream) bool) {
	o.heldBytes = 0
	o.refused = slices.DeleteFunc(o.refused, func(s *Stream) bool {
		if !due(s) {
			o.heldBytes += s.told.heldBytes + letterBytes*len(s.told.held)
			return false
		}
		if s.told.refused = s.told.held != nil; s.told.refused {
			o.release(s)
			o.write(s)
			s.told.held = nil
			o.yield()
		}
		return !s.told.refused
	})
}

// release queues a stream's held refusals.
func (o *outlet) release(s *Stream) {
	held := s.told.held
	if len(held) == 0 {
		return
	}
	s.told.held, s.told.heldBytes = held[len(held):], 0
	state := s.session.state.Load()
	o.explainLoad(s, state)
	for _, frame := range held {
		o.queue(s, frame)
	}
	clear(held)
	o.explainReadiness(s, state) // only now, since a Head brings a Tally, which may count those frames
}

// answerProbe answers a probe with a Head, which tells the client that its
// frames get through. While the door is cut off from its desk, the answer
// waits, so that the client moves to another door.
func (o *outlet) answerProbe(s *Stream) {
	if !s.session.state.Load().cutOff(o.door.config.Now()) {
		o.queueHead(s, o.slow)
		return
	}
	s.told.probing = true
	o.setIdler(s)
}

func (s *Stream) lacksReadiness(state *state) bool {
	return s.told.quiet && state.head.Ready != s.told.ready
}

// explainReadiness and explainLoad go with a quiet stream's refusals, since it may have heard nothing for hours.
func (o *outlet) explainReadiness(s *Stream, state *state) {
	if s.lacksReadiness(state) {
		o.queueHead(s, o.slow)
	}
}

// explainLoad leaves the advice to a Head, if one is due.
func (o *outlet) explainLoad(s *Stream, state *state) {
	if s.told.quiet && !s.lacksReadiness(state) && (state.advice != 0 || s.told.advice != 0) {
		o.queueAdvice(s, state.advice)
	}
}

// beatIdlers comes after the heartbeats of the streams that are active.
func (o *outlet) beatIdlers(beat int64) {
	var due []*Stream
	o.mu.Lock()
	for s := range o.idlers {
		if s.told.beat < beat && s.told.due <= beat && (!s.told.quiet || s.told.probing || s.session.state.Load().head.Ready) {
			due = append(due, s)
		}
	}
	o.mu.Unlock()
	crowded := o.door.loud.Load() > crowdedStreams
	for _, s := range oldestFirst(due) {
		if s.told.beat = beat; crowded {
			s.told.due = beat + int64(protocol.SlowHeartbeat/protocol.Heartbeat)
		}
		o.queueHead(s, crowded && !s.told.quiet)
		o.write(s)
		o.yield()
	}
}

func (o *outlet) queueHead(s *Stream, slow bool) {
	state := s.session.state.Load()
	head := state.headAt(o.door.config.Now())
	head.Slow = slow
	// The list goes first, so that a new client has heard all once it has a Head.
	if s.told.quiet && len(state.doors) > 1 && s.told.changes != state.changes {
		s.told.changes = state.changes
		o.queue(s, (&protocol.Doors{URLs: state.doors}).AppendFrame(nil))
	}
	if s.told.tally.decided > s.told.tally.told {
		o.queueTally(s)
	}
	o.queue(s, head.AppendFrame(make([]byte, 0, 34)))
	o.queueChangedAdvice(s, state)
	if head.Ready != s.told.ready || s.told.probing {
		s.told.ready, s.told.probing = head.Ready, false
		o.setIdler(s)
	}
}

func (o *outlet) queueChangedAdvice(s *Stream, state *state) {
	if state.advice != s.told.advice {
		o.queueAdvice(s, state.advice)
	}
}

func (o *outlet) queueAdvice(s *Stream, rate float32) {
	s.told.advice = rate
	o.queue(s, (&protocol.Advice{Rate: rate}).AppendFrame(nil))
}

func (o *outlet) queue(s *Stream, frame []byte) {
	if o.release(s); s.told.outbox == nil {
		o.frames = append(o.frames, frame)
	} else {
		s.told.outbox.Write(frame, func(frame []byte) { o.frames = append(o.frames, frame) })
	}
}

// write sends what is queued, in one system call. s may be nil.
func (o *outlet) write(s *Stream) {
	if s == nil {
		return
	}
	if len(o.frames) > 0 {
		s.conn.Send(o.frames...)
		o.frames = empty(o.frames)
	}
	if s.told.marks.Load() > 0 && s.conn.Backlog() < drainedBelow {
		o.mu.Lock()
		for range s.told.marks.Swap(0) {
			o.drained = append(o.drained, s)
		}
		o.mu.Unlock()
	}
}

// reportDrained must not be called under the writing lock, since the desk may answer at once.
func (o *outlet) reportDrained() {
	o.mu.Lock()
	streams := o.drained
	o.drained = nil
	o.mu.Unlock()
	var events []deskapi.Event
	session := o.door.live()
	for _, s := range streams {
		if s.session == session {
			events = append(events, deskapi.Event{Stream: s.id, Kind: deskapi.Drained})
		}
	}
	if len(events) > 0 {
		o.door.handEvents(session, events)
	}
}
