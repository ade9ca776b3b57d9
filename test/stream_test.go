package test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/client/sender"
	"tidewater/protocol"
)

// streamer keeps the outcome of each call that a Stream takes, in the order of the calls.
type streamer struct {
	*client.Stream
	tickets []*client.Ticket

	mu      sync.Mutex
	slowest time.Duration // from an expiry to its proof of never
}

func openStream(t *testing.T, c *client.Client) *streamer {
	s, err := c.Stream(client.StreamConfig{})
	must(t, err)
	return &streamer{Stream: s}
}

// send returns nil if the calls are held back.
func (s *streamer) send(t *testing.T, calls ...client.Call) *client.Ticket {
	ticket, err := s.Send(func(outcomes []client.Outcome) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if errors.Is(outcomes[0].Err, client.ErrNever) {
			s.slowest = max(s.slowest, (protocol.StampOf(time.Now()) - outcomes[0].ID.UnitExpiry()).Duration())
		}
	}, calls...)
	if errors.Is(err, client.ErrNotSent) {
		return nil
	}
	must(t, err)
	s.tickets = append(s.tickets, ticket)
	return ticket
}

// judge trades until a call is ordered, and then holds each outcome against the whole feed.
func (s *streamer) judge(t *testing.T, c *client.Client, g *protocol.Genesis) {
	t.Helper()
	var ordered, never int
	var size uint64
	eventually(t, "a call is ordered again", func() bool {
		if ticket := s.send(t, client.Call{Key: account}); ticket != nil {
			if outcomes, err := ticket.Wait(within(t)); err == nil {
				size = outcomes[0].Entry.Position + 1
			}
		}
		return size > 0
	})
	feed := readFeed(t, c, size)
	for _, ticket := range s.tickets {
		outcomes, _ := ticket.Wait(within(t))
		for _, outcome := range outcomes {
			switch proven, dead := errors.AsType[*client.NeverError](outcome.Err); {
			case dead:
				never++
				if outcome.Index == 0 {
					must(t, proven.Proof.Verify(g))
				}
			case errors.Is(outcome.Err, client.ErrNotSent):
			case outcome.Err != nil || ordered == len(feed) || feed[ordered] != outcome.Entry:
				t.Fatalf("after %d calls were ordered, the next ended as %+v", ordered, outcome)
			default:
				ordered++
			}
		}
	}
	if ordered != len(feed) {
		t.Errorf("%d calls ended as ordered, and the feed has %d", ordered, len(feed))
	}
	t.Logf("%d calls were ordered and %d never; the slowest proof came %v after its expiry", ordered, never, s.slowest.Round(time.Millisecond))
}

func TestAStreamThatLosesABundleGetsProofsAndTradesAgainWithAnOperatorDead(t *testing.T) {
	n := startNetwork(t)
	c := dial(t, n.Genesis)
	s, other := openStream(t, c), protocol.GenerateKey()
	trade := func(calls int) {
		for range calls {
			s.send(t, client.Call{Key: account}, client.Call{Key: other, Payload: []byte("quote")})
			time.Sleep(2 * time.Millisecond)
		}
	}
	trade(100)
	n.Kill(0)
	trade(100)
	eventually(t, "the client has seen the death", func() bool { return c.Status()[0].Err != nil && c.Pending() == 0 })
	ended := make(chan error, 2)
	done := func(outcomes []client.Outcome) { ended <- outcomes[0].Err }
	lost, err := s.SendBundle(sender.Bundle{Calls: []client.Call{{Key: account}}, To: []int{0}, Done: done})
	must(t, err)
	// This one expires with the lost one, and so surely dies behind it.
	brief, err := c.Stream(client.StreamConfig{Lifetime: time.Millisecond})
	must(t, err)
	_, err = brief.SendBundle(sender.Bundle{Calls: []client.Call{{Key: account}}, Alone: true, After: lost.Header().ID(), Done: done})
	must(t, err)
	trade(200)
	both := errors.Join(<-ended, <-ended)
	if never, dead := errors.AsType[*client.NeverError](both); !errors.Is(both, client.ErrNotSent) || !dead || never.Proof.Verify(n.Genesis) != nil {
		t.Errorf("a bundle for the dead operator alone, and the one behind it, ended with %v", both)
	}
	s.judge(t, c, n.Genesis)
}

// In format 1, such calls end as refused, and some are ordered all the same.
func TestEveryOutcomeOfAStreamOverItsAccountsLimitIsTrue(t *testing.T) {
	n := startNetwork(t)
	c := dial(t, n.Genesis)
	s, call := openStream(t, c), client.Call{Key: account, Payload: make([]byte, n.Genesis.Params.MaxPayload)}
	for range 5000 { // four seconds of the account's limit
		s.send(t, call)
	}
	s.judge(t, c, n.Genesis)
}
