// Package standin plays every operator but the first, for a small part of what real ones cost.
//
// A stand-in lists the frames that the generators tap, each when the map says that it would arrive, and sends
// operator 0 what a real peer would, over the real mesh and with real signatures. Stand-ins share memory and do not
// talk to each other: when one would have heard from another is worked out from the map. They check nothing and order
// nothing, and sign the result that operator 0 signed.
//
// Operator 0's links have no delay of their own, so its messages are known here at once. Each stand-in acts on them
// as late as the map says, and holds back its own as long.
package standin

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/core/consensus"
	"tidewater/internal/door/admit"
	"tidewater/internal/net/clock"
	"tidewater/internal/net/peer"
	"tidewater/internal/wait"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

const (
	// subject is the one real operator.
	subject = 0
	// syncTime is how long a stand-in's disk takes before something signed may leave.
	syncTime = 2 * protocol.Millisecond
	// Frames and segments are kept for keepFor behind the subject's last result, and for keepAtMost if it stalls.
	// That is about 1.5 and 6 GB at 400,000 tx/s.
	keepFor    = 8 * protocol.Second
	keepAtMost = 30 * protocol.Second
)

// Network is all the stand-ins of a run.
type Network struct {
	scene   *scene.Scene
	genesis *protocol.Genesis
	// clock is never steered, so the subject steers towards it.
	clock    *clock.Clock
	tick     protocol.Stamp
	delays   [][]protocol.Stamp // the mean, one way, between two operators
	standIns []*standIn         // nil for the subject

	traffic   *traffic
	chains    *chains
	agreement *agreement

	// met is closed once the subject has every link up. Nothing is signed before, so nothing needs sending again.
	met       chan struct{}
	linksToGo atomic.Int32
	failure   atomic.Pointer[string]
}

// New prepares the stand-ins. The first leader must be the subject, or a stand-in that is never dead.
func New(s *scene.Scene) *Network {
	g, w := s.Genesis, s.Workload
	n := &Network{
		scene: s, genesis: g, clock: clock.New(clock.Config{Operators: g.N()}), tick: g.Params.Tick,
		standIns: make([]*standIn, g.N()), met: make(chan struct{}),
	}
	for from := range g.N() {
		row := make([]protocol.Stamp, g.N())
		for to := range row {
			a, b := w.SiteOf(from), w.SiteOf(to)
			if a != b {
				row[to] = protocol.SpanOf(w.Jitter.Duration() / 4)
			}
			if from != to {
				row[to] += protocol.SpanOf(w.RoundTrip(a, b) / 2)
			}
		}
		n.delays = append(n.delays, row)
	}
	n.traffic, n.chains, n.agreement = newTraffic(), newChains(n), newAgreement(n)
	for self := subject + 1; self < g.N(); self++ {
		n.standIns[self] = newStandIn(n, self)
	}
	n.linksToGo.Store(int32((g.N() - 1) * peer.Classes))
	return n
}

// Run plays the stand-ins until ctx ends.
func (n *Network) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range n.standIns[subject+1:] {
		group.Go(func() error { return s.serve(ctx) })
		group.Go(func() error { s.post.run(ctx); return nil })
		group.Go(func() error { s.keepTime(ctx); return nil })
	}
	group.Go(func() error {
		wait.Every(ctx, n.tick.Duration(), func() {
			horizon := max(n.agreement.agreedTime()-keepFor, n.clock.Now()-keepAtMost)
			n.traffic.doubts.shut.Store((n.clock.Now() - n.agreement.agreedTime()).Duration() > admit.MaxLag)
			n.traffic.forget(horizon)
			n.chains.forget(horizon)
		})
		return nil
	})
	return group.Wait()
}

func (n *Network) fail(format string, values ...any) {
	failure := fmt.Sprintf(format, values...)
	n.failure.CompareAndSwap(nil, &failure)
}

// Findings are what the stand-ins have seen of a run.
type Findings struct {
	// Failure says what spoiled the run, or is empty.
	Failure string
	// Lateness is the 99th percentile of how long after their ticks the stand-ins had their segments ready.
	// If it is large, the lab was short of processors and the waits say little about the subject.
	Lateness time.Duration
	// Fetched has, by first reference, the runs that the subject listed on the strength of a supply.
	Fetched map[protocol.Ref]Fetch
	// Doubted counts the frames that waited for the subject to list them, as it might have refused them, and Dropped those that waited in vain.
	Doubted, Dropped int
}

// Findings returns those so far.
func (n *Network) Findings() (f Findings) {
	if failure := n.failure.Load(); failure != nil {
		f.Failure = *failure
	}
	lateness := []time.Duration{0}
	for _, s := range n.standIns[subject+1:] {
		s.mu.Lock()
		lateness = append(lateness, s.lateness...)
		s.mu.Unlock()
	}
	slices.Sort(lateness)
	n.traffic.mu.Lock()
	defer n.traffic.mu.Unlock()
	f.Lateness, f.Fetched = lateness[len(lateness)*99/100], maps.Clone(n.traffic.fetched)
	f.Doubted, f.Dropped = n.traffic.doubts.held, n.traffic.doubts.held-n.traffic.doubts.released
	return f
}

func (n *Network) leader() int { return consensus.Leader(n.genesis, 0) }

// start is the stamp of the run's time 0. It is far in the future until the run's clock is started.
func (n *Network) start() protocol.Stamp { return protocol.StampOf(n.scene.Clock.Wall(0)) }

// fault returns the fault of a kind that hits an operator at a time, or nil. None outlasts the last phase.
func (n *Network) fault(kind string, operator int, at protocol.Stamp) *workload.Fault {
	w := n.scene.Workload
	for i := range w.Faults {
		if f := &w.Faults[i]; f.Kind == kind && f.Hits(operator) {
			if t := (at - n.start()).Duration(); f.Covers(t) && t < w.Duration() {
				return f
			}
		}
	}
	return nil
}

func (n *Network) dead(operator int, at protocol.Stamp) bool {
	return n.fault(workload.Kill, operator, at) != nil
}

// hear takes what all stand-ins learn from a message of the subject's, whichever of them it reaches first.
func (n *Network) hear(message []byte) error {
	switch message[0] {
	case tagSegment:
		return n.hearSegment(message[1:])
	case tagWish:
		wish, err := admit.ParseWish(message[1:])
		n.traffic.doubts.shedding.Store(!math.IsInf(wish.Budget, 1))
		return err
	case tagConsensus:
		m, err := consensus.Decode(message[1:])
		switch m := m.(type) {
		case *consensus.Proposal:
			n.agreement.open(m.Block, n.clock.Now())
		case *consensus.Commit:
			n.agreement.copyResult(m.Commit, n.clock.Now())
		}
		return err
	}
	return nil
}
