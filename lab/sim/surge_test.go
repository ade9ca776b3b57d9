package sim

import (
	"fmt"
	"testing"
)

// A simulator that charges nothing for work cannot collapse.
func TestTrapASurgeFromClientsWithNoWindowCollapsesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const from, to = 5 * second, 13 * second
			s := story(to, Fault{Kind: Surge, Who: everyone[:1], At: from, For: to - from})
			s.Seed, s.Slowness, s.MaxExpiry = s.Seed+seed, crowdSlowness, 12*second
			var traders *crowd
			direct(t, s, func(w *world) { traders = w.crowd })
			_, ordered := traders.served(to-6*second, to, orderWithin)
			rate := ordered * callsEach / 6
			t.Logf("it carried %d a second", rate)
			if rate < usualRate {
				t.Errorf("that is under the %d that it carried before the surge", usualRate)
			}
		})
	}
}
