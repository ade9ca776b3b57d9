package sender

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

const step = 10 * time.Millisecond

// venue is a stage whose nodes take bundles by the rule of own order. They share one lane.
type venue struct {
	*stage
	chain Chain
	trip  time.Duration // there and back
	delay time.Duration // from being listed to being final
	// capacity is how many calls are listed in a step, or zero for any number.
	capacity, room int
	advising       bool // the nodes say that they shed, as they do with a capacity
	ungoverned     bool // they give no allowance
	// judge returns a node's refusal of a copy, and whether it keeps it.
	judge  func(node int, b protocol.Bundle) (code protocol.Code, kept bool)
	silent set       // these nodes send only Heads
	dead   set       // and these nothing
	frozen time.Time // the agreed time stands still from then, unless it is zero

	agenda  []event
	queued  []protocol.Bundle
	listed  map[protocol.ID]*listing
	size    uint64
	watches [][]protocol.ID // by node
	copies  [][]protocol.ID // by node, as they were written
	asked   int             // IDs in Watch frames
	askings int             // and those frames

	nonce    uint64
	outcomes []timedOutcome
	notSent  int
}

type event struct {
	at time.Time
	do func()
}

type listing struct {
	protocol.Placement
	final time.Time
}

type timedOutcome struct {
	Outcome
	at time.Time
}

func newVenue(t testing.TB, n int, trip time.Duration) *venue {
	v := &venue{stage: newStage(t, n, Config{}), trip: trip, delay: 300 * time.Millisecond, listed: map[protocol.ID]*listing{}}
	v.watches, v.copies = make([][]protocol.ID, n), make([][]protocol.ID, n)
	for _, l := range v.links {
		l.roundTrip += trip
	}
	v.run(protocol.Heartbeat+trip, 0)
	return v
}

var trader = protocol.KeyFromSeed([32]byte{0xff})

func (v *venue) order(count int) []protocol.UnsignedCall {
	calls := make([]protocol.UnsignedCall, count)
	for i := range calls {
		v.nonce++
		calls[i] = protocol.UnsignedCall{Key: trader, Nonce: v.nonce}
	}
	return calls
}

func (v *venue) record(outcomes []Outcome) {
	for _, outcome := range outcomes {
		v.outcomes = append(v.outcomes, timedOutcome{outcome, v.now})
	}
}

// link leaves a bundle unsigned.
func (v *venue) link(b Bundle) *Flight {
	b.Chain, b.Done = &v.chain, v.record
	f, err := v.PrepareBundle(b)
	if err != nil {
		v.t.Fatal(err)
	}
	v.Link(f, v.now)
	return f
}

func (v *venue) sign(f *Flight) protocol.Bundle {
	signed := f.Sign()
	v.Signed(f, v.now)
	return signed
}

// place sends a bundle of so many calls, and returns it, or nil if it is shed.
func (v *venue) place(count int) protocol.Bundle {
	calls := v.order(count)
	if err := v.Admit(&v.chain, calls, v.now); errors.Is(err, ErrNotSent) {
		v.notSent += count
		return nil
	} else if err != nil {
		v.t.Fatal(err)
	}
	return v.sign(v.link(Bundle{Calls: calls}))
}

// run lets time go by, and sends a bundle of so many calls in each step.
func (v *venue) run(d time.Duration, calls int) {
	for end := v.now.Add(d); v.now.Before(end); v.now = v.now.Add(step) {
		if calls > 0 {
			v.place(calls)
		}
		since := v.now.Sub(v.began)
		if since%SweepEvery == 0 {
			v.Sweep(v.now)
		}
		for node := range v.links {
			v.write(node)
		}
		v.happen()
		v.list()
		for node := range v.links {
			if v.answer(node); since%protocol.Heartbeat == 0 {
				v.beat(node)
			}
		}
		v.happen()
		ended := v.Ended()
		ended.Deliver()
	}
}

func (v *venue) happen() {
	for len(v.agenda) > 0 && !v.agenda[0].at.After(v.now) {
		next := v.agenda[0]
		v.agenda = v.agenda[1:]
		next.do()
	}
}

func (v *venue) cross(node int, do func()) {
	if !v.dead.has(node) {
		v.agenda = append(v.agenda, event{v.now.Add(v.trip / 2), do})
	}
}

func (v *venue) say(node int, frame protocol.Frame) {
	if _, head := frame.(*protocol.Head); head || !v.silent.has(node) {
		v.cross(node, func() {
			if v.up.has(node) {
				v.Hear(node, frame, v.now)
				v.Spoke(node, v.now)
			}
		})
	}
}

// agreed is the time of the last final block.
func (v *venue) agreed() time.Time {
	if !v.frozen.IsZero() {
		return v.frozen.Add(-v.delay)
	}
	return v.now.Add(-v.delay)
}

func (v *venue) beat(node int) {
	v.say(node, &protocol.Tally{Submits: v.tallied[node]})
	v.say(node, &protocol.Head{Ready: true, Time: protocol.StampOf(v.agreed()), Clock: protocol.StampOf(v.now)})
	if v.advising || v.capacity > 0 {
		v.say(node, &protocol.Advice{Rate: advice.AccountLimit})
	}
	if v.capacity > 0 && !v.ungoverned { // like real ones, they ask for the capacity, less what would empty the queue in a second
		aim := float32(v.capacity)
		for _, b := range v.queued[min(10, len(v.queued)):] {
			aim -= float32(b.Header().CallCount()) * float32(step.Seconds())
		}
		v.say(node, &protocol.Allowance{Rate: max(aim, 0.1) / float32(step.Seconds())})
	}
}

func (v *venue) write(node int) {
	for w := (Load{More: v.up.has(node) && v.links[node].woken}); w.More; {
		v.Take(node, &w, v.now)
		for _, bytes := range w.Frames {
			frame, err := protocol.DecodeClientFrame(bytes)
			switch frame := frame.(type) {
			case *protocol.SubmitBundle:
				v.copies[node] = append(v.copies[node], frame.Bundle.Header().ID())
				v.cross(node, func() {
					v.receive(node, frame)
					v.tallied[node]++
				})
			case *protocol.Watch:
				v.asked, v.askings = v.asked+len(frame.IDs), v.askings+min(len(frame.IDs), 1)
				v.cross(node, func() {
					if v.watches[node] = append(v.watches[node], frame.IDs...); len(frame.IDs) == 0 {
						v.beat(node)
					}
				})
			default:
				v.t.Fatalf("it wrote a %T (%v)", frame, err)
			}
		}
	}
}

func (v *venue) receive(node int, frame *protocol.SubmitBundle) {
	id, code, kept := frame.Bundle.Header().ID(), protocol.Code(0), true
	if v.judge != nil {
		code, kept = v.judge(node, frame.Bundle)
	}
	if frame.Receipts && code == 0 {
		v.watches[node] = append(v.watches[node], id)
	}
	if code != 0 {
		v.say(node, &protocol.Refusals{Items: []protocol.Refusal{{ID: id, Code: code}}})
	}
	same := func(b protocol.Bundle) bool { return *b.Header() == *frame.Bundle.Header() }
	if kept && !v.silent.has(node) && v.listed[id] == nil && !slices.ContainsFunc(v.queued, same) {
		v.queued = append(v.queued, frame.Bundle)
	}
}

// list takes what is in time and in turn, oldest first.
func (v *venue) list() {
	slices.SortStableFunc(v.queued, func(a, b protocol.Bundle) int { return int(a.Header().Expiry() - b.Header().Expiry()) })
	if v.room = min(v.room, 0) + v.capacity; v.capacity == 0 {
		v.room = math.MaxInt
	}
	v.queued = slices.DeleteFunc(v.queued, func(b protocol.Bundle) bool {
		h := b.Header()
		if h.Expiry() < protocol.StampOf(v.now) {
			return true
		}
		after, linked := h.After()
		if linked && v.listed[after] == nil && after.UnitExpiry() >= protocol.StampOf(v.agreed()) || v.room <= 0 {
			return false
		}
		v.listed[h.ID()] = &listing{protocol.Placement{Position: v.size, Time: protocol.StampOf(v.now), Bundle: h.ID(), Calls: h.CallCount()}, v.now}
		v.size, v.room = v.size+uint64(h.CallCount()), v.room-h.CallCount()
		return true
	})
}

func (v *venue) answer(node int) {
	var dead []protocol.ID
	v.watches[node] = slices.DeleteFunc(v.watches[node], func(id protocol.ID) bool {
		switch listed := v.listed[id]; {
		case listed != nil && !listed.final.After(v.agreed()):
			v.say(node, receipts(listed.Placement))
		case listed == nil && id.UnitExpiry() < protocol.StampOf(v.agreed()):
			dead = append(dead, id)
		default:
			return false
		}
		return true
	})
	for ids := range slices.Chunk(dead, protocol.MaxNeverIDs) {
		v.say(node, v.statement(node, ids...))
	}
}

func receipts(p protocol.Placement) *protocol.Receipts {
	frame := new(protocol.Receipts)
	for i := range p.Calls {
		frame.Entries = append(frame.Entries, p.Entry(i))
	}
	return frame
}

func (s *stage) statement(operator int, ids ...protocol.ID) *protocol.Never {
	return &s.genesis.SignNevers(operator, protocol.KeyFromSeed([32]byte{byte(operator)}), [][]protocol.ID{ids})[0]
}

// treat has every node answer the first copies of the next bundle with a code, or with nothing, and drop them.
func (v *venue) treat(code protocol.Code, copies int) {
	var victim protocol.ID
	seen := map[int]int{}
	v.judge = func(node int, b protocol.Bundle) (protocol.Code, bool) {
		if victim == (protocol.ID{}) {
			victim = b.Header().ID()
		}
		if b.Header().ID() != victim || seen[node] == copies {
			return 0, true
		}
		seen[node]++
		return code, false
	}
}

// tally counts the outcomes so far, and fails unless each is true.
func (v *venue) tally() (ordered, never int) {
	v.t.Helper()
	placed := map[protocol.ID]uint64{}
	for _, listed := range v.listed {
		for i := range listed.Calls {
			placed[listed.Bundle.Call(i)] = listed.Position + uint64(i)
		}
	}
	for _, outcome := range v.outcomes {
		position, found := placed[outcome.ID]
		switch proof, dead := errors.AsType[*NeverError](outcome.Err); {
		case outcome.Err == nil && found && position == outcome.Entry.Position:
			ordered++
		case dead && !found && proof.Proof.VerifyCount(v.genesis) == nil && proof.Proof.ID.Call(outcome.Index) == outcome.ID:
			never++
		default:
			v.t.Fatalf("a call ended with %v, and its being in the feed is %v", outcome.Err, found)
		}
	}
	return ordered, never
}
