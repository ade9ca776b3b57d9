package catchup

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"tidewater/internal/spare"
)

// errandBytes bounds one peer's messages that wait for a turn, with the answers that they ask for. Past it the peer's link waits.
const errandBytes = 8 * answerBytes

// Errands does a Service's work on old data in spare turns, beside the links that bring it.
type Errands struct {
	ctx   context.Context //nolint:containedctx // Messages come without one.
	turns *spare.Turns
	fault func(peer int, err error)
	rooms []*semaphore.Weighted // by peer

	mu      sync.Mutex // Orders Wait and the start of an errand.
	running sync.WaitGroup
}

// UseTurns moves the work on old data out of Handle, until ctx ends. What Handle would have returned goes
// to fault, unless it is nil. A node's way back to voting does not wait for turns. Call it before Handle.
func (s *Service) UseTurns(ctx context.Context, turns *spare.Turns, fault func(peer int, err error)) *Errands {
	s.errands = &Errands{ctx: ctx, turns: turns, fault: fault}
	for range s.config.Genesis.N() {
		s.errands.rooms = append(s.errands.rooms, semaphore.NewWeighted(errandBytes))
	}
	return s.errands
}

// run does work that holds so many bytes for a peer. Without Errands it does so at once.
func (e *Errands) run(peer, bytes int, work func() error) error {
	if e == nil {
		return work()
	}
	weight := int64(min(max(bytes, answerBytes), errandBytes))
	if e.rooms[peer].Acquire(e.ctx, weight) != nil {
		return nil //nolint:nilerr // The node is stopping, which is not the peer's fault.
	}
	e.start(peer, func() error {
		defer e.rooms[peer].Release(weight)
		return work()
	})
	return nil
}

// start is run for work that has a limit of its own, and never waits.
func (e *Errands) start(peer int, work func() error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.ctx.Err() == nil {
		e.running.Go(func() {
			if err := e.turns.Do(e.ctx, uint32(peer), work); err != nil && e.ctx.Err() == nil {
				e.fault(peer, err)
			}
		})
	}
}

// Wait returns once the context and all work have ended.
func (e *Errands) Wait() {
	<-e.ctx.Done()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.running.Wait()
}
