package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/client/sender"
	"tidewater/internal/core/pool"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/socket"
	"tidewater/protocol"
)

// streamer is a trader on the real client's Stream. It is its sender's Transport.
type streamer struct {
	*world
	sender   *sender.Sender
	chain    sender.Chain
	accounts []*protocol.PrivateKey
	legs     []leg    // by operator
	sides    [][]*leg // likewise
	tickets  []*ticket
	written  map[protocol.ID]bool
	sweeping bool
	// A dial that begins before darkUntil is never answered.
	darkUntil time.Duration
}

// leg is a streamer's way to one operator.
type leg struct {
	lag      time.Duration
	wire     *wire // nil while there is no connection
	dialled  time.Time
	up       bool // the greeting has come
	counts   bool // a Tally came before it
	deadline time.Time
	// Nothing crosses its connection before heldUntil, and a dial that hangs fails at hungUntil.
	heldUntil, hungUntil time.Duration
}

// dialTimeout is the client's. A dial with TLS takes three round trips.
const dialTimeout, dialLags = 5 * time.Second, 6

// ticket is a unit that a streamer has signed, and what it was told of it.
type ticket struct {
	pool.Item
	alone    bool
	outcomes []sender.Outcome
}

func (w *world) newStreamer(accounts ...*protocol.PrivateKey) *streamer {
	return w.newStreamerWith(sender.Config{}, accounts...)
}

func (w *world) newStreamerWith(config sender.Config, accounts ...*protocol.PrivateKey) *streamer {
	config.Genesis, config.Nodes = w.genesis, w.Operators
	s := &streamer{world: w, accounts: accounts, legs: make([]leg, w.Operators), sides: make([][]*leg, w.Operators), written: map[protocol.ID]bool{}}
	s.sender = sender.New(config, s, s.clock())
	for operator := range s.legs {
		s.legs[operator].lag = w.upTo(w.Delay)
	}
	w.clients.streamers = append(w.clients.streamers, s)
	s.tend()
	return s
}

func (s *streamer) clock() time.Time { return epoch.Add(s.now) }

// tend dials the operators that have no connection, and gives up those that have died or are silent.
func (s *streamer) tend() {
	s.after(100*ms, s.tend)
	for operator := range s.legs {
		switch l := &s.legs[operator]; {
		case l.wire == nil && s.now < l.hungUntil:
		case l.wire == nil && s.now < s.darkUntil:
			l.hungUntil = s.now + dialTimeout + dialLags*l.lag
		case l.wire == nil:
			s.dial(operator)
		case l.wire.dead || l.wire.closed:
			s.hangUp(operator, sender.Broken)
		case !l.deadline.IsZero() && s.clock().After(l.deadline):
			s.hangUp(operator, sender.Silent)
		}
	}
}

func (s *streamer) dial(operator int) {
	l, p := &s.legs[operator], s.machines[operator].process
	if p == nil || p.paused {
		return
	}
	var opened *wire
	opened = p.dialHearing(0, func(frame protocol.Frame) {
		s.after(l.way(s.now), func() {
			if l.wire == opened {
				s.hear(operator, frame)
			}
		})
	})
	opened.stream.SetOptions(deskapi.Never)
	l.wire, l.dialled = opened, s.clock().Add(-l.lag)
}

// way returns how long a frame takes.
func (l *leg) way(now time.Duration) time.Duration { return max(l.heldUntil-now, 0) + l.lag }

func (s *streamer) dialAside(operator int) {
	if s.now < s.darkUntil {
		return
	}
	s.after(dialLags*s.legs[operator].lag, func() {
		switch p := s.machines[operator].process; {
		case p == nil || p.paused:
		case s.legs[operator].up:
			s.openSide(operator, p)
		default:
			s.hangUp(operator, sender.Broken)
			s.dial(operator)
		}
	})
}

// openSide runs a connection that carries only cancels.
func (s *streamer) openSide(operator int, p *process) {
	l := &leg{lag: s.legs[operator].lag}
	s.sides[operator] = append(s.sides[operator], l)
	var side *sender.Side
	var write func()
	write = func() {
		var load sender.Load
		if side != nil && !l.wire.dead && !l.wire.closed && side.Take(&load, s.clock()) {
			s.carry(operator, *l, &load)
			s.after(sender.SweepEvery, write)
			return
		}
		if side != nil {
			side.Close()
		}
		l.wire.after(l.way(s.now), func() { l.wire.Close(socket.Normal, "") })
		s.sides[operator], side = slices.DeleteFunc(s.sides[operator], func(other *leg) bool { return other == l }), nil
	}
	l.wire = p.dialHearing(0, func(frame protocol.Frame) {
		s.after(l.way(s.now), func() {
			if _, head := frame.(*protocol.Head); head && !l.up {
				l.up, side = true, s.sender.OpenSide(operator, s.clock())
				write()
			} else if side != nil {
				side.Hear(frame, s.clock())
				s.deliver()
			}
		})
	})
	l.wire.stream.SetOptions(deskapi.Never)
}

func (s *streamer) hear(operator int, frame protocol.Frame) {
	l := &s.legs[operator]
	if head, ok := frame.(*protocol.Head); ok && !l.up {
		l.up = true
		s.sender.Up(operator, sender.Greeting{Head: *head, Counts: l.counts, Dialled: l.dialled, Heard: s.clock(), RoundTrip: 2 * l.lag}, s.clock())
		s.Wake(operator)
	} else if l.up {
		s.sender.Hear(operator, frame, s.clock())
		s.deliver()
		s.sender.Spoke(operator, s.clock())
	} else if _, ok := frame.(*protocol.Tally); ok {
		l.counts = true
	}
}

func (s *streamer) hangUp(operator int, cause sender.Cause) {
	l := &s.legs[operator]
	if old := l.wire; old != nil {
		old.after(l.way(s.now), func() { old.Close(socket.Normal, "") })
		*l = leg{lag: l.lag}
		s.sender.Down(operator, cause, s.clock())
		s.deliver()
	}
}

func (s *streamer) deliver() {
	ended := s.sender.Ended()
	ended.Deliver()
}

// Wake implements sender.Transport, as the next five do.
func (s *streamer) Wake(operator int) { s.after(0, func() { s.write(operator) }) }

func (s *streamer) Cut(operator int) { s.after(0, func() { s.hangUp(operator, sender.Broken) }) }

func (s *streamer) Expect(operator int, deadline time.Time) { s.legs[operator].deadline = deadline }
func (s *streamer) Redial(int)                              {}
func (s *streamer) HasOtherDoor(int) bool                   { return false }
func (s *streamer) Deserted(time.Time)                      {}

func (s *streamer) write(operator int) {
	l := s.legs[operator]
	if !l.up {
		return
	}
	var load sender.Load
	s.sender.Take(operator, &load, s.clock())
	s.deliver()
	s.carry(operator, l, &load)
	if load.More {
		s.after(load.Pause, func() { s.write(operator) })
	}
}

func (s *streamer) carry(operator int, l leg, load *sender.Load) {
	for i, data := range load.Frames {
		if written := load.Written[i]; written != nil {
			written(operator)
		}
		frame, err := protocol.DecodeClientFrame(slices.Clone(data))
		if err != nil {
			s.violate(RuleMessage, "the client writes a malformed frame: %v", err)
		}
		if submit, ok := frame.(*protocol.SubmitBundle); ok && !s.written[submit.Bundle.Header().ID()] {
			s.written[submit.Bundle.Header().ID()], s.clients.exposed = true, append(s.clients.exposed, submit.Bundle)
		}
		l.wire.after(l.way(s.now), func() { s.put(l.wire, frame) })
	}
}

// put writes a frame, and tells the wire which format 1 calls it has.
func (s *streamer) put(w *wire, frame protocol.Frame) {
	if submit, ok := frame.(*protocol.Submit); ok {
		var items []pool.Item
		for _, tx := range submit.Txs {
			id := tx.ID(s.genesis.Network())
			items = append(items, s.tickets[slices.IndexFunc(s.tickets, func(t *ticket) bool { return t.ID == id })].Item)
		}
		w.frames = append(w.frames, items)
	}
	w.put(frame)
}

func (s *streamer) sweep() {
	if s.sweeping = s.sender.Sweep(s.clock()); s.sweeping {
		s.after(sender.SweepEvery, s.sweep)
	}
	for _, operator := range s.sender.WantedDials(s.clock()) {
		s.dialAside(operator)
	}
	s.deliver()
}

// send sends calls as one bundle: on the chain, or else after one order alone. It returns nil if they are held back.
func (s *streamer) send(count int, order *ticket) *ticket {
	if order != nil {
		return s.sendIf(s.sender.AdmitUrgent, count, order)
	}
	return s.sendIf(s.sender.Admit, count, nil)
}

// sendUnwarned sends a call on the chain even behind a hole, as a Stream does until the refusals have come.
func (s *streamer) sendUnwarned() *ticket { return s.sendIf(s.sender.AdmitUrgent, 1, nil) }

func (s *streamer) sendIf(admit func(*sender.Chain, []protocol.UnsignedCall, time.Time) error, count int, order *ticket) *ticket {
	t := &ticket{alone: order != nil}
	b := sender.Bundle{Chain: &s.chain, Done: func(outcomes []sender.Outcome) { t.outcomes = slices.Clone(outcomes) }}
	if t.alone {
		b.Alone, b.After = true, order.ID
	}
	for range count {
		s.clients.nonce++
		b.Calls = append(b.Calls, protocol.UnsignedCall{Key: pick(dice{s.random}, s.accounts...), Nonce: s.clients.nonce, Payload: make([]byte, 64)})
	}
	if err := admit(&s.chain, b.Calls, s.clock()); err != nil {
		s.say("a stream holds back: %v", err)
		s.see("outcomes: held back")
		return nil
	}
	flight, err := s.sender.PrepareBundle(b)
	if err != nil {
		panic(err)
	}
	s.sender.Link(flight, s.clock())
	t.Item = s.judge.madeBundle(slices.Clone(flight.Sign()))
	s.sender.Signed(flight, s.clock())
	s.keep(t)
	return t
}

// keep has the judge check a call that has been given to the sender.
func (s *streamer) keep(t *ticket) {
	s.tickets = append(s.tickets, t)
	if !s.sweeping {
		s.sweeping = true
		s.after(sender.SweepEvery, s.sweep)
	}
}

// trade sends orders in bursts, and cancels some.
func (s *streamer) trade() {
	if s.clients.stopped {
		return
	}
	s.after(s.upTo(pick(dice{s.random}, 5*ms, s.Delay, 4*s.Gap)), s.trade)
	if order := s.send(1+s.random.IntN(3), nil); order != nil && s.oneIn(4) {
		s.after(s.upTo(s.Delay), func() { s.send(1, order) })
	}
}

// unended names a call on a stream that has no outcome.
func (j *judge) unended(*machine) string {
	for _, s := range j.clients.streamers {
		if at := slices.IndexFunc(s.tickets, func(t *ticket) bool { return t.outcomes == nil }); at >= 0 {
			return fmt.Sprintf("has a client with no outcome for %s", j.describe(s.tickets[at].ID, j.reports))
		}
	}
	return ""
}

// checkOutcomes demands that a stream's calls are in order, and that each was told the truth.
func (j *judge) checkOutcomes(s *streamer) {
	var floor uint64
	for _, t := range s.tickets {
		position, placed := j.positions[t.ID]
		if placed && !t.alone {
			if position < floor {
				j.violate(RuleOwnOrder, "position %d is %s, and an earlier call of its stream has %d", position, j.describe(t.ID, j.reports), floor)
			}
			floor = position
		}
		for i, outcome := range t.outcomes {
			known, served := j.sequence[outcome.Entry.Position]
			truthful := !placed
			switch {
			case outcome.Err == nil:
				j.see("outcomes: ordered")
				truthful = outcome.Entry.ID == t.ID.Call(i) && (!served || known == outcome.Entry)
			case errors.As(outcome.Err, new(*sender.NeverError)):
				j.see("outcomes: never")
			case errors.Is(outcome.Err, sender.ErrNotSent):
				j.see("outcomes: not sent")
				truthful = !s.written[t.ID]
			default:
				j.see("outcomes: not known")
				truthful = j.RetainBytes > 0 || j.Cramped || j.Upgrade // nodes may have no history, room or rule to answer by
			}
			if !truthful || len(t.outcomes) != t.Body.Calls() {
				j.violate(RuleTold, "a client is told %v, %+v of %s", outcome.Err, outcome.Entry, j.describe(t.ID, j.reports))
			}
		}
	}
}
