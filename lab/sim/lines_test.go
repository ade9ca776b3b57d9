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
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expectReceiptsOrTooFast(t, tradeThroughRefusals(t, seed, sendOne((*streamer).sendAlone).onceOrTwice))
		})
	}
}

// expectReceiptsOrTooFast demands receipts for half of a stream's bundles. Format 1 carries fewer, and must say so of the rest.
func expectReceiptsOrTooFast(t *testing.T, calls []*ticket) {
	t.Helper()
	ordered, least := 0, len(calls)/2
	for i, c := range calls {
		switch {
		case c.ordered():
			ordered++
		case c == nil || c.ID.InBundle():
		case errors.Is(c.outcomes[0].Err, sender.ErrTooFast):
			least = 10
		default:
			t.Errorf("call %d ended with %v", i, c.outcomes[0].Err)
		}
	}
	if ordered < least {
		t.Errorf("only %d of %d have receipts", ordered, len(calls))
	}
}

func refusalStory(seed uint64) Scenario {
	s := story(0)
	s.Seed, s.Tick, s.MaxExpiry, s.Delay = seed, 20*ms, 12*second, []time.Duration{ms, 10 * ms, 60 * ms}[seed%3]
	return s
}

// tradeThroughRefusals is throughRefusals beside a liar.
func tradeThroughRefusals(t *testing.T, seed uint64, send func(*streamer) []*ticket) (calls []*ticket) {
	t.Helper()
	scenario := refusalStory(seed)
	scenario.Liars = []int{1}
	streamStory(t, scenario, func(s *streamer) {
		s.machines[1].liar.bundleLies = bundleLies{early: 1, delay: 2}
		calls = s.throughRefusals(send)
	})
	return calls
}

// throughRefusals sends for 5 s, while operators refuse now by themselves and now all together, and connections are cut.
func (s *streamer) throughRefusals(send func(*streamer) []*ticket) (calls []*ticket) {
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
	return calls
}
