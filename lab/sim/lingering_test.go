package sim

import (
	"maps"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/internal/core/rules"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// stayBeforeCrossover keeps a network that has yet to start in edition 7, the last in which format 1 lingers.
func (w *world) stayBeforeCrossover() {
	for _, m := range w.machines {
		m.book = rules.Known[:7]
	}
}

// answersWhileLingering has operator 1 list a transaction whose body no peer can fetch. Long
// after its expiry, ask puts a question to an operator. Then the body gets through, and is ordered.
// It returns how often `expired` and `timeout` were said.
func answersWhileLingering(t *testing.T, ask func(w *world, pending pool.Item)) (expired, timeout int) {
	t.Helper()
	var seen map[string]int
	direct(t, story(3*second), func(w *world) {
		w.stayBeforeCrossover()
		w.clients.stopped = true
		w.runUntil(4 * second) // past the storm, in which doors shed
		w.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagSupply }
		item := w.fresh(500 * ms)
		for _, m := range w.machines {
			m.process.write(nil, 0, false) // opens the connection
		}
		w.machines[1].process.write([]pool.Item{item}, 0, false)
		w.runUntil(w.now + 13*second)
		ask(w, item)
		w.runUntil(w.now + 500*ms)
		seen = maps.Clone(w.outcome.Seen)
		if _, ordered := w.judge.positions[item.ID]; ordered {
			t.Fatal("it was ordered without its body")
		}
		w.network.loses = nil
		w.runUntil(w.now + 5*second)
		if _, ordered := w.judge.positions[item.ID]; !ordered {
			t.Fatal("it was never ordered")
		}
	})
	return seen["refusals: expired"], seen["refusals: timeout"]
}

func (p *process) watchAtOnce(id protocol.ID) {
	p.wires[0].unread = append(p.wires[0].unread, (&protocol.Watch{IDs: []protocol.ID{id}}).AppendFrame(nil))
	p.wires[0].read()
}

// expiringWith returns another transaction of the same expiry.
func (w *world) expiringWith(item pool.Item) pool.Item {
	return w.fresh((item.ID.Expiry() - w.trueTime()).Duration() + ms/2)
}

func TestWhatIsPendingIsNotCalledExpired(t *testing.T) {
	t.Parallel()
	resend := func(w *world, operator int, item pool.Item) {
		w.machines[operator].process.write([]pool.Item{item}, 0, false)
	}
	for name, c := range map[string]struct {
		ask              func(*world, pool.Item)
		expired, timeout int
	}{
		"a resend":                          {func(w *world, item pool.Item) { resend(w, 0, item) }, 0, 1},
		"a watch":                           {func(w *world, item pool.Item) { w.machines[0].process.watchAtOnce(item.ID) }, 0, 1},
		"a watch where the body is":         {func(w *world, item pool.Item) { w.machines[1].process.watchAtOnce(item.ID) }, 0, 1},
		"a new signature where the body is": {func(w *world, item pool.Item) { resend(w, 1, w.resign(item)) }, 0, 1},
		"a resend of another of its expiry": {func(w *world, item pool.Item) { resend(w, 0, w.expiringWith(item)) }, 1, 0},
		"a watch of another of its expiry":  {func(w *world, item pool.Item) { w.machines[0].process.watchAtOnce(w.expiringWith(item).ID) }, 1, 0},
		"a watch of another expiry":         {func(w *world, _ pool.Item) { w.machines[0].process.watchAtOnce(w.fresh(-12 * second).ID) }, 1, 0},
	} {
		if expired, timeout := answersWhileLingering(t, c.ask); expired != c.expired || timeout != c.timeout {
			t.Errorf("%s got %d expired and %d timeout, want %d and %d", name, expired, timeout, c.expired, c.timeout)
		}
	}
}

func TestANewSignatureOfWhatIsPendingWithoutABodyIsNotCalledExpired(t *testing.T) {
	t.Parallel()
	expired, timeout := answersWhileLingering(t, func(w *world, item pool.Item) {
		w.machines[0].process.write([]pool.Item{w.resign(item)}, 0, false)
	})
	if expired != 0 || timeout != 1 {
		t.Errorf("%d expired and %d timeout, for an ID that was then ordered under the first signature", expired, timeout)
	}
}
