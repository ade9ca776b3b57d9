package crowd

import (
	"errors"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"tidewater/client"
	"tidewater/lab/link"
	"tidewater/protocol"
)

// offer gives two calls to one of a client's streams.
func (s *stage) offer(member *Client, stream uint64, nonce uint64) {
	check(s.T, member.Send(s.twoCalls(stream, nonce)))
}

func (s *stage) twoCalls(stream uint64, nonce uint64) Batch {
	call := protocol.UnsignedCall{Key: s.scene.Key(0), Nonce: nonce}
	return Batch{
		At: s.scene.Clock.Now(), Calls: []protocol.UnsignedCall{call, call}, Stream: stream, Handed: make([]link.Moment, 5),
		Sent: func(time.Duration) {}, Signed: func(protocol.Bundle) {}, Done: func(outcomes []client.Outcome) { s.outcomes <- outcomes[1] },
	}
}

func (s *stage) hearBundle(c *stream) protocol.Bundle {
	for {
		if submit, ok := s.hear(c).(*protocol.SubmitBundle); ok {
			return submit.Bundle
		}
	}
}

func TestTradersShareAConnectionButNoBundleAndNoChain(t *testing.T) {
	s := newStage(t, false, ws.Upgrader{})
	s.crowd.Lifetime = 25 * time.Second
	member := s.crowd.AddShared(0, 0, 1)
	check(t, s.crowd.Connect(s.Context()))
	door := take(s, s.streams[3])
	order := []uint64{1, 2, 1, 2, 3}
	for i, stream := range order {
		s.offer(member, stream, uint64(i))
	}
	last := map[uint64]protocol.ID{}
	for _, stream := range order {
		bundle := s.hearBundle(door)
		header := bundle.Header()
		if after, _ := header.After(); after != last[stream] || header.CallCount() != 2 || !bundle.Verify(s.scene.Genesis.Network(), header.ID()) {
			t.Fatalf("a bundle of stream %d has %d calls and follows %v, or is badly signed", stream, header.CallCount(), after)
		}
		last[stream] = header.ID()
	}
}

func TestAStreamFollowsABundleWhoseOutcomeItNeverLearned(t *testing.T) {
	s := newStage(t, false, ws.Upgrader{})
	s.crowd.Lifetime = 25 * time.Second
	member := s.crowd.AddShared(0, 0, 1)
	check(t, s.crowd.Connect(s.Context()))
	door := take(s, s.streams[3])
	unasked := s.twoCalls(1, 0)
	unasked.Unasked = true
	check(t, member.Send(unasked))
	first := s.hearBundle(door).Header().ID()
	take(s, s.outcomes)
	s.offer(member, 1, 1)
	if after, _ := s.hearBundle(door).Header().After(); after != first {
		t.Fatalf("the next bundle follows %v, and so may pass %v", after, first)
	}
}

func TestANeverCountsOnlyIfItsOperatorSignedIt(t *testing.T) {
	s := newStage(t, false, ws.Upgrader{})
	s.crowd.Lifetime = time.Second
	member, streams := s.join(0)
	s.offer(member, 1, 1)
	id := s.hearBundle(streams[0]).Header().ID()
	time.Sleep(time.Until(id.UnitExpiry().Time()))
	never := func(operator, signer int) *protocol.Never {
		return &s.scene.Genesis.SignNevers(operator, s.scene.OperatorKey(signer), [][]protocol.ID{{id}})[0]
	}
	streams[0].say(never(0, 0))
	streams[1].say(never(1, 0))
	take(s, s.streams[1]) // it has dropped the forger, and dialled again
	if len(s.outcomes) > 0 {
		t.Fatalf("it ended as %+v", <-s.outcomes)
	}
	streams[2].say(never(2, 2))
	if outcome := take(s, s.outcomes); !errors.Is(outcome.Err, client.ErrNever) || outcome.ID != id.Call(1) {
		t.Errorf("it ended as %+v", outcome)
	}
}
