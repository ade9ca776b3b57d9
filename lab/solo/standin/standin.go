package standin

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/net/clock"
	"tidewater/internal/net/peer"
	"tidewater/internal/wait"
	"tidewater/lab/link"
	"tidewater/protocol"
)

// stream is messages that keep their order on the way to the subject.
type stream int

const (
	urgent stream = iota
	// A commit is made after it would have left, when the subject's is known, and must not wait behind later messages.
	commits
	lanes
	// Added to one of the above, copies gives the stream of its copies.
	copies
)

var classOf = [copies]peer.Class{urgent: peer.Urgent, commits: peer.Urgent, lanes: peer.Lane}

// standIn is one operator as the subject sees it.
type standIn struct {
	*Network
	self      int
	key       *protocol.PrivateKey
	roundTrip time.Duration // to the subject
	post      *post
	mesh      atomic.Pointer[peer.Mesh] // nil while it is dead
	// misledUntil is how long the subject gets no short names.
	misledUntil atomic.Int64
	served      *rate.Limiter
	writer      writer // belongs to keepTime

	mu        sync.Mutex
	path      link.Path
	random    *rand.Rand
	lastDue   [2 * copies]protocol.Stamp
	lastTwice [copies]protocol.Stamp // by either route
	lateness  []time.Duration
}

func newStandIn(n *Network, self int) *standIn {
	w := n.scene.Workload
	site, subjectSite := w.SiteOf(self), w.SiteOf(subject)
	return &standIn{
		Network: n, self: self, key: n.scene.OperatorKey(self), roundTrip: w.RoundTrip(site, subjectSite), post: newPost(n.clock),
		served: rate.NewLimiter(servedPerS, servedBurst),
		writer: newWriter(n, self), path: link.ClientPath(w, site, subject), random: n.scene.Random("stand-in link", uint64(self)),
	}
}

// serve listens for the subject whenever this stand-in is alive.
func (s *standIn) serve(ctx context.Context) error {
	for first := true; ctx.Err() == nil; first = false {
		if err := s.live(ctx, first); err != nil {
			return fmt.Errorf("stand-in %d: %w", s.self, err)
		}
		s.await(ctx, false)
	}
	return nil
}

func (s *standIn) await(ctx context.Context, dead bool) {
	for s.dead(s.self, s.clock.Now()) != dead && ctx.Err() == nil {
		wait.Sleep(ctx, s.tick.Duration())
	}
}

func (s *standIn) live(ctx context.Context, first bool) error {
	ctx, die := context.WithCancel(ctx)
	defer die()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", s.scene.Addresses[s.self].Peer())
	if err != nil {
		return err
	}
	mesh, err := peer.New(peer.Config{
		Genesis: s.genesis, Key: s.key, Listener: listener, PongDelay: s.roundTrip, Handle: s.handle,
		// The subject has the lowest number, so it is the one that dials.
		Dial: func(ctx context.Context, _ int, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
		Connected: func(int, peer.Class) {
			if first && s.linksToGo.Add(-1) == 0 {
				close(s.met)
			}
		},
		Disconnected: func(_ int, class peer.Class) {
			if ctx.Err() == nil {
				s.fail("operator 0's %v link to stand-in %d broke, and stand-ins send nothing twice", class, s.self)
			}
		},
	})
	if err != nil {
		listener.Close()
		return err
	}
	s.mesh.Store(mesh)
	defer s.mesh.Store(nil)
	go func() {
		s.await(ctx, true)
		die()
	}()
	mesh.Run(ctx)
	return nil
}

// keepTime seals a segment each tick, and proposes if this stand-in leads.
func (s *standIn) keepTime(ctx context.Context) {
	select {
	case <-s.met:
	case <-ctx.Done():
		return
	}
	// Real operators' ticks are not in phase.
	due := s.clock.Now() + s.tick*protocol.Stamp(s.self)/protocol.Stamp(s.genesis.N())
	for probed := due; wait.Sleep(ctx, (due - s.clock.Now()).Duration()); due = max(due+s.tick, s.clock.Now()) {
		now := s.clock.Now()
		if s.dead(s.self, now) {
			s.miss(now)
			continue
		}
		if s.self == s.leader() {
			s.propose(now)
		}
		s.seal(now)
		if now >= probed+protocol.SpanOf(clock.Interval) {
			probed = now
			s.send(urgent, now, append([]byte{tagClock}, s.clock.Ping()...))
		}
		s.mu.Lock()
		s.lateness = append(s.lateness, (s.clock.Now() - due).Duration())
		s.mu.Unlock()
	}
}

// send delivers a message that left at the given time, and returns when it arrives.
func (s *standIn) send(on stream, left protocol.Stamp, message []byte) protocol.Stamp {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastDue[on] = s.travel(on, left, message)
	s.post.at(s.lastDue[on], func() {
		if mesh := s.mesh.Load(); mesh != nil {
			mesh.Send(subject, classOf[on], message)
		}
	})
	return s.lastDue[on]
}

// travel returns when a message would arrive, behind those of its stream.
func (s *standIn) travel(on stream, left protocol.Stamp, message []byte) protocol.Stamp {
	start := s.start()
	return max(s.lastDue[on], start+protocol.SpanOf(s.path.Arrival((left-start).Duration(), len(message), s.random)))
}

// sendTwice is send for a message whose copy leaves up to hold later. It arrives when the first of the two
// would. The mesh then sends a real copy as well, so the subject has the work of reading it.
func (s *standIn) sendTwice(on stream, left, hold protocol.Stamp, message []byte) {
	sparing := left-s.agreement.agreedTime() > protocol.MaxLag
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastDue[on] = s.travel(on, left, message)
	due := s.lastDue[on]
	if s.roundTrip >= peer.FarEnough && len(message) <= peer.MaxCopied && !sparing {
		s.lastDue[copies+on] = s.travel(copies+on, left+hold, message)
		due = min(due, s.lastDue[copies+on])
	}
	s.lastTwice[on] = max(s.lastTwice[on], due)
	s.post.at(s.lastTwice[on], func() {
		if mesh := s.mesh.Load(); mesh != nil {
			mesh.Spare(sparing)
			mesh.SendTwice(subject, classOf[on], message, 2*hold.Duration())
		}
	})
}
