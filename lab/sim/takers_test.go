package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/replica"
	"tidewater/lab/venue"
	"tidewater/protocol"
)

// stalls each stop a network of five for a while, in their own way.
var stalls = map[string]func(w *world, length time.Duration){
	"leaders stall": func(w *world, length time.Duration) { // lanes go on, and the next leader hides one
		end := w.now + length
		w.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagConsensus && w.now < end }
		next := (w.status(0).Consensus.Leader + 1) % w.Operators
		w.machines[next].process.replica.Author = lingerer{world: w}
		w.after(length+10*second, func() { w.machines[next].process.replica.Author = replica.Faithful{} })
	},
	"blackout": func(w *world, length time.Duration) { w.afflict(Fault{Kind: Kill, Who: everyone, For: length}) },
	"blackout, and one stays down": func(w *world, length time.Duration) {
		w.afflict(Fault{Kind: Kill, Who: everyone[1:], For: length})
		w.afflict(Fault{Kind: Kill, Who: everyone[:1], For: length + 15*second})
	},
	"two restart": func(w *world, length time.Duration) { w.afflict(Fault{Kind: Kill, Who: everyone[:2], For: length}) },
	"all pause":   func(w *world, length time.Duration) { w.afflict(Fault{Kind: Pause, Who: everyone, For: length}) },
	"split": func(w *world, length time.Duration) {
		w.afflict(Fault{Kind: Partition, Who: everyone[:2], For: length})
	},
	"not ready": func(w *world, length time.Duration) { // agreement goes on
		for _, m := range w.machines[:w.Operators] {
			p := m.process
			p.refusing = true
			w.after(length, func() { p.refusing = false })
		}
	},
}

func (w *world) afflict(f Fault) {
	for _, operator := range f.Who {
		w.machines[operator].suffer(f, nil)
	}
}

// released reports whether a venue that has read all that is final has released a taker.
func (j *judge) released(taker protocol.ID) bool {
	position, placed := j.positions[taker]
	due := func(settled protocol.Stamp) bool {
		return protocol.Releases(settled, j.sequence[position].Time, venue.Delay)
	}
	return placed && (due(j.head.Result.Settled()) || due(new(j.sequence[j.head.Result.Size-1]).Settled()))
}

// keepCancelling cancels an order, and does so again whenever that fails, until a receipt comes.
func (s *streamer) keepCancelling(order *ticket, ordered func(protocol.Entry)) {
	var cancel *ticket
	var look func()
	look = func() {
		switch {
		case cancel != nil && cancel.outcomes == nil:
		case cancel != nil && cancel.outcomes[0].Err == nil:
			ordered(cancel.outcomes[0].Entry)
			return
		default:
			cancel = s.send(1, order)
		}
		s.after(50*ms, look)
	}
	look()
}

// quoteAndTake begins a world with no other traffic. A maker quotes, and another trader sends a taker at 4 s.
func (w *world) quoteAndTake() (maker, other *streamer, quote, taker *ticket) {
	w.begin()
	w.clients.stopped, w.shedsNothing, w.startsSafely = true, true, true
	w.runUntil(2 * second)
	maker, other = w.newStreamer(w.clients.key), w.newStreamer(w.clients.key)
	w.runUntil(3 * second)
	quote = maker.send(1, nil)
	w.runUntil(4 * second)
	return maker, other, quote, other.send(1, nil)
}

// cancelInAStall sends a taker just before a stall, and its maker's cancel some time into it, by the real client.
// It returns when the cancel was ordered and when the taker was released, both counted from the stall's end.
// The cancel is not raced if the taker was final, and had served its delay, before the cancel was sent.
func cancelInAStall(t *testing.T, seed uint64, stall func(*world, time.Duration), length, into time.Duration) (ordered, released time.Duration, raced bool) {
	t.Helper()
	s := story(length + 25*second)
	s.Seed, s.Tick, s.Delay = seed, 50*ms, 40*ms
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		maker, other, quote, taker := w.quoteAndTake()
		w.runUntil(w.now + 50*ms + w.upTo(150*ms))
		end := w.now + length
		stall(w, length)

		var cancel *protocol.Entry
		w.after(into, func() {
			position, final := w.judge.positions[taker.ID]
			raced = !final || w.trueTime() < w.judge.sequence[position].Time+protocol.SpanOf(venue.Delay) || w.judge.head.Result.Time < w.trueTime()-2*protocol.Second
			maker.keepCancelling(quote, func(e protocol.Entry) { cancel, ordered = &e, w.now-end })
		})
		for done := false; !done || cancel == nil; w.runUntil(w.now + 50*ms) {
			if w.now > end {
				other.send(1, nil) // other traders come back at once
			}
			lost := taker.outcomes != nil && taker.outcomes[0].Err != nil
			if !done && (lost || w.judge.released(taker.ID)) {
				done, released = true, w.now-end
			}
			if w.now > end+20*second {
				w.violate("takers go on", "20 s after the stall, the taker is released: %v, and the cancel is %v", done, cancel)
			}
		}
		position, placed := w.judge.positions[taker.ID]
		if raced = raced && placed && released > into-length; !raced {
			return
		}
		timeAt := func(position int) protocol.Stamp { return w.judge.sequence[uint64(position)].Time }
		if book := venue.Run(int(cancel.Position)+1, timeAt, map[int]bool{int(position): true}); book.Beats(int(position), int(cancel.Position)) {
			t.Errorf("seed %d: the taker was released %v after the stall, before a cancel that was first sent %v into it", seed, released, into)
		}
	})
	if outcome.Violation != nil {
		t.Fatal(seed, outcome.Violation)
	}
	return ordered, released, raced
}

func TestNoStallReleasesATakerBeforeACancelThatItsMakerKeptSending(t *testing.T) {
	t.Parallel()
	lengths, seeds := []time.Duration{second, 4 * second, 15 * second, 2 * time.Minute}, uint64(1)
	if *study {
		lengths, seeds = append(lengths, 2500*ms, 3*second, 6*second, 9*second, 40*second, 5*time.Minute), 6
	}
	for name, stall := range stalls {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			races := 0
			for _, length := range lengths {
				var cancels, takers []time.Duration
				for seed := range seeds {
					for _, into := range []time.Duration{10 * ms, length * 3 / 4} {
						if ordered, released, raced := cancelInAStall(t, seed+1, stall, length, into); raced {
							cancels, takers = append(cancels, ordered), append(takers, released)
						}
					}
				}
				races += len(takers)
				t.Logf("after %v, in %d races: cancels %s, takers %s", length, len(takers), rangeOf(cancels), rangeOf(takers))
			}
			if races < len(lengths)/2 {
				t.Errorf("only %d cancels raced a taker", races)
			}
		})
	}
}

// The feed is idle, and the taker has served over half of its 3 s when the stall begins.
func TestNoStallEndsALongDelayBeforeACancelThatCameWithinIt(t *testing.T) {
	t.Parallel()
	for name, stall := range stalls {
		s := story(45 * second)
		s.Seed, s.Tick, s.Delay = 1, 50*ms, 40*ms
		w := newWorld(s, nil)
		outcome := w.guard(func() {
			maker, other, quote, taker := w.quoteAndTake()
			w.runUntil(6500 * ms)
			if !w.judge.released(taker.ID) {
				t.Errorf("%s: the taker has not served 200 ms", name)
			}
			stall(w, 15*second)
			var cancel protocol.Entry
			w.after(100*ms, func() { maker.keepCancelling(quote, func(e protocol.Entry) { cancel = e }) })
			for w.now < 35*second {
				if w.runUntil(w.now + 100*ms); w.now > 21500*ms {
					other.send(1, nil)
				}
			}
			placed, first := w.judge.positions[taker.ID], uint64(0)
			for at := w.judge.head.Result.Size - 1; at > placed; at-- {
				if protocol.Releases(new(w.judge.sequence[at]).Settled(), w.judge.sequence[placed].Time, 3*second) {
					first = at
				}
			}
			if cancel.Position == 0 || first <= cancel.Position {
				t.Errorf("%s: the taker went before position %d, and the cancel is at %d", name, first, cancel.Position)
			}
		})
		if outcome.Violation != nil {
			t.Fatal(name, outcome.Violation)
		}
	}
}

func rangeOf(waits []time.Duration) string {
	if len(waits) == 0 {
		return "none"
	}
	return fmt.Sprint(slices.Min(waits).Round(100*ms), " to ", slices.Max(waits).Round(100*ms))
}
