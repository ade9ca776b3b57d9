package sim

import (
	"maps"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/internal/core/rules"
	"tidewater/protocol"
)

// stayBeforeCrossover keeps a network that has yet to start in edition 7, the last in which format 1 lingers.
func (w *world) stayBeforeCrossover() {
	for _, m := range w.machines {
		m.book = rules.Known[:7]
	}
}

// overdue is a way to keep a format 1 transaction pending past its expiry, for as long as no peer can fetch its body.
type overdue struct {
	edition func(*world)
	listers []int
	// holdsHorizon says that no expired ID has an answer meanwhile.
	holdsHorizon bool
}

// eachOverdue runs a test before the crossover, where one lane's report lingers, and after it, where f+1 hold the horizon.
func eachOverdue(t *testing.T, test func(*testing.T, overdue)) {
	t.Helper()
	for name, way := range map[string]overdue{
		"edition 7": {(*world).stayBeforeCrossover, []int{1}, false},
		"edition 8": {func(*world) {}, []int{1, 2}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, way)
		})
	}
}

// timeouts is how many a question about the pending transaction gets.
func (way overdue) timeouts() int {
	if way.holdsHorizon {
		return 0
	}
	return 1
}

func (way overdue) write(w *world, item pool.Item) {
	for _, operator := range way.listers {
		w.machines[operator].process.write([]pool.Item{item}, 0, false)
	}
}

// answers has a transaction listed whose body no peer can fetch. Long
// after its expiry, ask puts a question to an operator. Then the body gets through, and is ordered.
// It returns how often `expired` and `timeout` were said: at once, or in the end if the horizon was held.
func (way overdue) answers(t *testing.T, ask func(w *world, pending pool.Item)) (expired, timeout int) {
	t.Helper()
	var seen map[string]int
	direct(t, story(3*second), func(w *world) {
		way.edition(w)
		w.clients.stopped = true
		w.runUntil(4 * second) // past the storm, in which doors shed
		w.withholdBodies()
		item := w.fresh(500 * ms)
		for _, m := range w.machines {
			m.process.write(nil, 0, false) // opens the connection
		}
		way.write(w, item)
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
		if way.holdsHorizon {
			if early := seen["refusals: expired"]; early > 0 {
				t.Errorf("%d were called expired while the horizon was held", early)
			}
			seen = maps.Clone(w.outcome.Seen)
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
	eachOverdue(t, askAboutWhatIsPending)
}

func askAboutWhatIsPending(t *testing.T, way overdue) {
	resend := func(w *world, operator int, item pool.Item) {
		w.machines[operator].process.write([]pool.Item{item}, 0, false)
	}
	for name, c := range map[string]struct {
		ask              func(*world, pool.Item)
		expired, timeout int
	}{
		"a resend":                          {func(w *world, item pool.Item) { resend(w, 0, item) }, 0, way.timeouts()},
		"a watch":                           {func(w *world, item pool.Item) { w.machines[0].process.watchAtOnce(item.ID) }, 0, way.timeouts()},
		"a watch where the body is":         {func(w *world, item pool.Item) { w.machines[1].process.watchAtOnce(item.ID) }, 0, way.timeouts()},
		"a new signature where the body is": {func(w *world, item pool.Item) { resend(w, 1, w.resign(item)) }, 0, way.timeouts()},
		"a resend of another of its expiry": {func(w *world, item pool.Item) { resend(w, 0, w.expiringWith(item)) }, 1, 0},
		"a watch of another of its expiry":  {func(w *world, item pool.Item) { w.machines[0].process.watchAtOnce(w.expiringWith(item).ID) }, 1, 0},
		"a watch of another expiry":         {func(w *world, _ pool.Item) { w.machines[0].process.watchAtOnce(w.fresh(-12 * second).ID) }, 1, 0},
	} {
		if expired, timeout := way.answers(t, c.ask); expired != c.expired || timeout != c.timeout {
			t.Errorf("%s got %d expired and %d timeout, want %d and %d", name, expired, timeout, c.expired, c.timeout)
		}
	}
}

func TestANewSignatureOfWhatIsPendingWithoutABodyIsNotCalledExpired(t *testing.T) {
	t.Parallel()
	eachOverdue(t, func(t *testing.T, way overdue) {
		expired, timeout := way.answers(t, func(w *world, item pool.Item) {
			w.machines[0].process.write([]pool.Item{w.resign(item)}, 0, false)
		})
		if expired != 0 || timeout != way.timeouts() {
			t.Errorf("%d expired and %d timeout, for an ID that was then ordered under the first signature", expired, timeout)
		}
	})
}
