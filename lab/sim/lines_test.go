package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/client/sender"
	"tidewater/protocol"
)

// sendAlone sends a format 1 call of the usual account.
func (s *streamer) sendAlone() *ticket {
	t := &ticket{Item: s.fresh(s.MaxExpiry - second)}
	flight, err := s.sender.Prepare(sender.Call{
		Txs:     []protocol.Tx{t.Body.Tx()},
		Done:    func(outcomes []sender.Outcome) { t.outcomes = slices.Clone(outcomes) },
		Written: func(int) { s.written[t.ID] = true },
	})
	if err == nil {
		_, err = s.sender.Start(flight, s.clock())
	}
	if err != nil {
		panic(err)
	}
	s.keep(t)
	return t
}

// The judge holds every call to its order and its outcome. The trader sends far too fast, and must be told so.
func TestALiarBringsNoCallAheadOfOneThatSomeOperatorsRefused(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			calls := tradeThroughRefusals(t, seed, func(s *streamer) (calls []*ticket) {
				for range 1 + s.random.IntN(2) {
					calls = append(calls, s.sendAlone())
				}
				return calls
			})
			ordered := 0
			for i, c := range calls {
				if c.ordered() {
					ordered++
				} else if err := c.outcomes[0].Err; !errors.Is(err, sender.ErrTooFast) {
					t.Errorf("call %d ended with %v", i, err)
				}
			}
			if t.Logf("%d of %d have receipts", ordered, len(calls)); ordered < 10 {
				t.Error("that is too few")
			}
		})
	}
}

// tradeThroughRefusals sends for 5 s beside a liar, while operators refuse now by themselves and now all together, and connections are cut.
func tradeThroughRefusals(t *testing.T, seed uint64, send func(*streamer) []*ticket) (calls []*ticket) {
	t.Helper()
	scenario := story(0)
	scenario.Seed, scenario.Tick, scenario.MaxExpiry, scenario.Liars = seed, 20*ms, 12*second, []int{1}
	scenario.Delay = []time.Duration{ms, 10 * ms, 60 * ms}[seed%3]
	streamStory(t, scenario, func(s *streamer) {
		s.machines[1].liar.bundleLies = bundleLies{early: 1, delay: 2}
		for end := s.now + 5*second; s.now < end; s.runUntil(s.now + 20*ms) {
			all := s.oneIn(40)
			for operator, m := range s.machines {
				m.process.refusing = m.liar == nil && (all || m.process.refusing && !s.oneIn(3) || s.oneIn(20))
				if s.oneIn(150) {
					s.Cut(operator)
				}
			}
			calls = append(calls, send(s)...)
		}
		for _, m := range s.machines {
			m.process.refusing = false
		}
	})
	return calls
}
