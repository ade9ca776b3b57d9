package sim

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/knownbug"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// TestStudyALateMachine prints what a needed machine that is short of time does in a step.
func TestStudyALateMachine(t *testing.T) {
	if !*study {
		t.Skip("run it with -study")
	}
	for _, share := range []float64{0.33, 0.5, 8, 16} {
		for seed := *storySeed; seed < *storySeed+5; seed++ {
			t.Run(fmt.Sprint(share, "/", seed), func(t *testing.T) {
				t.Parallel()
				var used time.Duration
				m := playMarket(t, seed, 0, func(m *market) {
					m.machines[4].lose()
					m.play(marketUsual, 2*second)
					slow := m.machines[3].process
					if share > 1 {
						slow.processor.dearChecks = int(share)
					} else {
						m.fits(3, share, 100*ms, 10*second)
					}
					for range 20 {
						before, was, refused := slow.replica.Counts(), slow.processor.used, m.outcome.Seen["refusals: busy"]
						m.play(marketStep, second/2)
						s := slow.replica.Status()
						if used += slow.processor.used - was; *verbose {
							fmt.Printf("leader %d trail %v paused %d ", s.Consensus.Leader, (slow.clock.Now() - slow.horizon).Duration().Round(ms), m.outcome.Seen["streams paused"])
							fmt.Printf("%v %v admit %t used %v door %v lag %v budget %.0f listed %d relayed %d wanted %d checked %d gated %d busy %d\n", m.now, s.State, s.PeersAdmit, (slow.processor.used - was).Round(ms), slow.desk.DoorWait().Round(ms), m.lag().Round(ms), m.wishes[:4],
								s.Counts.Listed-before.Listed, s.Counts.Relayed-before.Relayed, s.Counts.Wanted-before.Wanted, s.Counts.Checked-before.Checked, s.Counts.OutOfTurn-before.OutOfTurn, m.outcome.Seen["refusals: busy"]-refused)
						}
					}
				})
				all, c := m.between(4*second, 14*second), m.status(3).Counts
				fmt.Printf("%.2f %3d  leader %d ordered %5d  longest %4.1f s  used %.2f  wanted %5d  checked %5d  relayed %5d  gated %5d  busy %5d\n", share, seed, m.status(0).Consensus.Leader,
					all.rate, all.longest.Seconds(), used.Seconds()/10/min(share, 1), c.Wanted, c.Checked, c.Relayed, c.OutOfTurn, m.outcome.Seen["refusals: busy"])
			})
		}
	}
}

// A door that is over a second late has its frames turned away, and its operator then fetches some that the door still holds.
func TestANeededMachineThatIsShortChecksLittleTwice(t *testing.T) {
	t.Parallel()
	m := playMarket(t, 103, 0, func(m *market) {
		m.machines[4].lose()
		m.play(marketUsual, 2*second)
		m.machines[3].process.processor.dearChecks = 8
		m.play(marketStep, 5*second)
	})
	var seen error
	if c := m.status(3).Counts; c.Checked > c.Listed/20 {
		seen = fmt.Errorf("it listed %d bundles, and checked %d that it had fetched", c.Listed, c.Checked)
	}
	knownbug.Sometimes(t, seen)
}

// joinBesideALateLane holds up the order of the operator with a place among the leaders, until it joins. Another's lane
// comes 1.1 s late. It fails if the joiner asks for a segment of that lane which it has been sent already.
func joinBesideALateLane(t *testing.T, place int) (seen error) {
	t.Helper()
	const tagRequest = 4
	s := story(13 * second)
	s.Hasty, s.Gap, s.Tick = true, 50*ms, 20*ms
	direct(t, s, func(w *world) {
		w.startsSafely = true
		w.runUntil(2 * second)
		joiner, late := w.genesis.Leaders[place], w.genesis.Leaders[3]
		requests, delivered := 0, uint64(0)
		w.network.loses = func(from, to int, message []byte) bool {
			if from == joiner && message[0] == tagRequest && message[1] == byte(late) && binary.BigEndian.Uint64(message[2:]) <= delivered {
				requests++
			}
			held := from == late && message[0] == replica.TagSegment
			if held {
				w.after(1100*ms, func() {
					if w.deliver(from, to, message); to == joiner {
						delivered = max(delivered, lane.ReadHeader(protocol.NewReader(message[1:]), w.genesis).Height)
					}
				})
			}
			return held
		}
		w.runUntil(4500 * ms)
		w.machines[joiner].process.stageDue[replica.Order] = w.now + 3*second
		w.runUntil(w.Storm)
		w.network.loses = nil
		if joins := w.status(joiner).Counts.Joins; joins != 1 {
			t.Errorf("it joined %d times", joins)
		}
		if requests > 0 {
			seen = fmt.Errorf("it asked %d times for what it had dropped", requests)
		}
	})
	return seen
}

// The checkpoint's cut ends that lane a second before the watermark. The joiner once dropped what followed, and asked for it again.
// It also went on asking for what the blocks before the checkpoint had needed.
func TestAJoinerSkipsNothingThatItNeedsOfALateLane(t *testing.T) {
	t.Parallel()
	if err := joinBesideALateLane(t, 4); err != nil {
		t.Error(err)
	}
}

// Nothing becomes final until it has been replaced, so it falls back from the next checkpoint to the last.
func TestALeaderThatJoinsSkipsNothingThatItNeeds(t *testing.T) {
	t.Parallel()
	seen := joinBesideALateLane(t, 0)
	knownbug.Sometimes(t, seen)
}
