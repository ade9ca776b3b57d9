package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/client/sender"
)

// A Stream loses the time for which every door refuses it, and about a round trip more.
func TestAHoleCostsAStreamAboutARoundTrip(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		spell, gap   time.Duration
		ignoreAdvice bool
	}{{60 * ms, 10 * ms, false}, {60 * ms, 10 * ms, true}, {second, 10 * ms, false}, {second, 10 * ms, true}, {200 * ms, 150 * ms, false}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			var offered []time.Duration // when each call was, that was then not ordered within a second
			scenario := story(0)
			scenario.Bundles = true
			direct(t, scenario, func(w *world) {
				w.clients.stopped, w.shedsNothing, w.startsSafely = true, true, true
				s := w.newStreamerWith(sender.Config{IgnoreAdvice: c.ignoreAdvice}, w.bundlers.accounts...)
				w.runUntil(3 * second)
				from := w.now + second
				for ; w.now < from+7*second; w.runUntil(w.now + c.gap) {
					w.shedsAll = w.now >= from && w.now < from+c.spell
					at, call := w.now, s.send(2, nil)
					w.after(max(from+c.spell-at, 0)+second, func() {
						if !call.ordered() {
							offered = append(offered, at-from)
						}
					})
				}
				w.runUntil(w.now + second)
				w.Storm = w.now
			})
			if lost := time.Duration(len(offered)) * c.gap; lost > c.spell+5*scenario.Delay {
				t.Errorf("it lost %v of trading, from %v to %v", lost, offered[0], offered[len(offered)-1])
			}
		})
	}
}
