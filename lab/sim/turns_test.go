package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/socket"
	"tidewater/internal/knownbug"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// maker sends its calls to every operator on ordered streams, as both clients do.
type maker struct {
	*world
	keys    []*protocol.PrivateKey // its accounts, if it has more than the usual one
	calls   []*call
	byID    map[protocol.ID]*call
	lines   []*wire
	lags    []time.Duration
	liars   set.Set // they ignore that the stream is ordered
	deniers set.Set // they say that they have refused every call
}

type call struct {
	pool.Item
	frame            []*call
	made             time.Duration
	refusers         set.Set
	ended, receipted bool
}

func (w *world) newMaker(liars set.Set) *maker {
	m := &maker{world: w, byID: map[protocol.ID]*call{}, lines: make([]*wire, w.Operators), liars: liars}
	for operator := range w.Operators {
		m.lags = append(m.lags, w.upTo(w.Delay))
		m.dial(operator)
	}
	return m
}

// dial replaces a connection, and sends all that is open on the new one.
func (m *maker) dial(operator int) {
	if old := m.lines[operator]; old != nil {
		old.Close(socket.Normal, "")
	}
	line := m.machines[operator].process.dial(0)
	if m.lines[operator] = line; !m.liars.Has(operator) {
		line.stream.SetOptions(deskapi.Ordered)
	}
	line.hear = func(refusal protocol.Refusal) {
		m.after(m.lags[operator], func() {
			if c := m.byID[refusal.ID]; m.lines[operator] == line && refusal.Code.HoldsBack() {
				if c.refusers.Add(operator); c.ended {
					m.release(c, set.Of(operator))
				}
			}
		})
	}
	for _, c := range m.calls {
		if c == c.frame[0] {
			m.send(c.frame, operator)
		}
	}
}

func (m *maker) send(frame []*call, operator int) {
	var items []pool.Item
	for _, c := range frame {
		if !c.ended {
			c.refusers, items = c.refusers.Without(set.Of(operator)), append(items, c.Item)
		}
	}
	if line := m.lines[operator]; len(items) > 0 {
		m.after(m.lags[operator], func() { line.submit(items, false) })
	}
}

func (m *maker) release(c *call, operators set.Set) {
	for operator := range operators.All() {
		line := m.lines[operator]
		m.after(m.lags[operator], func() { line.put(&protocol.Release{IDs: []protocol.ID{c.ID}}) })
	}
}

func (m *maker) sign() pool.Item {
	if len(m.keys) > 0 {
		defer func(usual *protocol.PrivateKey) { m.clients.key = usual }(m.clients.key)
		m.clients.key = m.keys[m.random.IntN(len(m.keys))]
	}
	return m.fresh(m.MaxExpiry - second)
}

func (m *maker) call(count int) {
	frame := make([]*call, count)
	for i := range frame {
		frame[i] = &call{Item: m.sign(), frame: frame, made: m.now}
		m.byID[frame[i].ID] = frame[i]
	}
	m.calls = append(m.calls, frame...)
	for operator := range m.lines {
		m.send(frame, operator)
	}
}

// settle ends the calls that have a position, or that all have refused.
func (m *maker) settle() {
	for _, c := range m.calls {
		if _, final := m.judge.positions[c.ID]; !c.ended && (final || c.refusers.Or(m.deniers).Len() == m.Operators) {
			c.ended, c.receipted = true, final
			m.release(c, c.refusers)
		}
	}
}

// trade makes calls for 5 s, while operators refuse now by themselves and now all together, and connections are cut.
// It returns how the order of the receipts is broken.
func (m *maker) trade(t *testing.T) error {
	t.Helper()
	for end := m.now + 5*second; m.now < end; m.runUntil(m.now + 20*ms) {
		all := m.oneIn(40)
		for operator, machine := range m.machines {
			p := machine.process
			if p.refusing = all || p.refusing && !m.oneIn(3) || m.oneIn(20); m.oneIn(150) {
				m.dial(operator)
			}
		}
		m.settle()
		m.call(1 + m.random.IntN(2))
	}
	for _, machine := range m.machines {
		machine.process.refusing = false
	}
	for end := m.now + 4*second; m.now < end; m.runUntil(m.now + 20*ms) {
		m.settle()
	}
	if at := slices.IndexFunc(m.calls, func(c *call) bool { return !c.ended }); at >= 0 {
		t.Errorf("call %d has no outcome", at)
	}
	receipted := slices.DeleteFunc(slices.Clone(m.calls), func(c *call) bool { return !c.receipted })
	if len(receipted) < len(m.calls)/2 {
		t.Errorf("only %d of %d calls have receipts", len(receipted), len(m.calls))
	}
	for i := 1; i < len(receipted); i++ {
		if first, next := m.judge.positions[receipted[i-1].ID], m.judge.positions[receipted[i].ID]; next < first {
			return fmt.Errorf("the calls of %v and %v have positions %d and %d", receipted[i-1].made, receipted[i].made, first, next)
		}
	}
	return nil
}

func tradeThroughRefusals(t *testing.T, seed uint64, liars set.Set, keys ...*protocol.PrivateKey) (err error) {
	t.Helper()
	scenario := story(0)
	scenario.Seed, scenario.Tick, scenario.MaxExpiry = seed, 20*ms, 12*second
	scenario.Delay = []time.Duration{ms, 10 * ms, 60 * ms}[seed%3]
	direct(t, scenario, func(w *world) {
		w.clients.stopped = true
		w.runUntil(3 * second)
		if seed%2 == 0 { // in a storm, lanes also turn away what doors have admitted
			w.Storm = w.now + second
		}
		m := w.newMaker(liars)
		if m.keys = keys; seed%4 >= 2 {
			m.deniers = set.Of(0)
		}
		err = m.trade(t)
		w.Storm = w.now
	})
	return err
}

func TestNoCallPassesAnEarlierOneThatSomeOperatorsRefused(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := tradeThroughRefusals(t, seed, set.Set{}); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestNoCallPassesOneOfAnotherAccountOnItsStream(t *testing.T) {
	t.Parallel()
	var keys []*protocol.PrivateKey
	for i := range byte(16) {
		keys = append(keys, protocol.KeyFromSeed([32]byte{0xaa, i}))
	}
	for seed := range uint64(4) {
		if err := tradeThroughRefusals(t, seed, set.Set{}, keys...); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// All refuse a call, so the order behind it waits. The liar lists only the cancel, or hands that to the others.
func TestALiarBringsNoCancelAheadOfAnOrderThatWaitsForItsTurn(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ cancelRefused, replayed bool }{{false, false}, {true, false}, {false, true}} {
		direct(t, story(0), func(w *world) {
			w.clients.stopped = true
			w.runUntil(3 * second)
			m := w.newMaker(set.Set{})
			for _, refused := range []bool{true, false, c.cancelRefused} {
				for _, machine := range w.machines {
					machine.process.refusing = refused
				}
				m.call(1)
				w.runUntil(w.now + 2*w.Delay)
			}
			for _, machine := range w.machines {
				machine.process.refusing = false
			}
			order, cancel := m.calls[1].Item, m.calls[2].Item
			if c.replayed {
				w.submit([]pool.Item{cancel}, everyone, 0, false)
			} else {
				w.admit(cancel, 1)
			}
			w.runUntil(w.now + second)
			m.settle()
			w.runUntil(w.now + second)
			if first, next := w.judge.positions[order.ID], w.judge.positions[cancel.ID]; next <= first {
				t.Errorf("%+v: the order has position %d, and its cancel %d", c, first, next)
			}
			w.Storm = w.now
		})
	}
}

// An operator that has refused a call cannot tell the liar from a peer at which that call has been released.
func TestALiarBringsNoCallAheadOfOneThatSomeOperatorsRefused(t *testing.T) {
	t.Parallel()
	var seen error
	for seed := uint64(0); seen == nil && seed < 16; seed++ {
		seen = tradeThroughRefusals(t, seed, set.Of(1))
	}
	knownbug.Always(t, seen)
}
