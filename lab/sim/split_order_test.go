package sim

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/internal/replica"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// Two operators are cut off from the other three, which then refuse one call, as when they shed for the lag.
// The later calls are of other accounts, and their wait behind that refusal runs out before the split ends.
func TestASplitSwapsNoCallsOfDifferentAccounts(t *testing.T) {
	t.Parallel()
	s := story(9*second, Fault{Kind: Partition, Who: everyone[:2], At: 3 * second, For: 3500 * ms})
	s.Delay, s.Tick, s.MaxExpiry = 10*ms, 20*ms, 10*second
	direct(t, s, func(w *world) {
		w.clients.stopped, w.shedsNothing = true, true
		w.runUntil(4550 * ms)
		m := w.newMaker(set.Set{})
		for i := range byte(3) {
			for _, machine := range w.machines[2:] {
				machine.process.refusing = i == 0
			}
			w.clients.key = protocol.KeyFromSeed([32]byte{0xaa, i})
			m.call(1)
			w.runUntil(w.now + 2*w.Delay)
		}
		w.runUntil(6500 * ms)
		m.expectCallsInOrder(t)
	})
}

// The relay of an expired call waits for a block, and only its own account's calls wait with it.
func TestACallThatExpiresBeforeItsRelayKeepsItsTurnAmongOtherAccounts(t *testing.T) {
	t.Parallel()
	var seen error
	direct(t, story(5*second), func(w *world) {
		w.clients.stopped = true
		w.runUntil(2*second + 100*ms)
		first, until := w.fresh(50*ms), w.now+100*ms
		w.clients.key = protocol.KeyFromSeed([32]byte{0xaa})
		next := w.fresh(4 * second)
		w.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagSupply && w.now < until }
		w.admit(first, 0)
		w.admit(next, 0)
		w.runUntil(3 * second)
		if w.judge.positions[next.ID] < w.judge.positions[first.ID] {
			seen = fmt.Errorf("a later call passed %s", w.judge.describe(first.ID, w.judge.reports))
		}
	})
	knownbug.Sometimes(t, seen)
}
