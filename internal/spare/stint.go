package spare

import (
	"context"
	"time"
)

// longestTurn is when Yield ends one.
const longestTurn = 10 * time.Millisecond

// Stint is a long job, which gives up its turn whenever it waits for something else. It belongs to one goroutine.
type Stint struct {
	Turns *Turns
	Party uint32
	end   func()
	began time.Time
}

// Work ends any turn, and waits for the next.
func (s *Stint) Work(ctx context.Context) (err error) {
	s.Pause()
	s.end, err = s.Turns.awaitHere(ctx, s.Party)
	s.began = time.Now()
	return err
}

// Yield is Work if the turn has lasted long enough. It costs little otherwise.
func (s *Stint) Yield(ctx context.Context) error {
	if s.end != nil && time.Since(s.began) < longestTurn {
		return nil
	}
	return s.Work(ctx)
}

// Pause ends any turn.
func (s *Stint) Pause() {
	if s.end != nil {
		s.end()
		s.end = nil
	}
}
