package spare

import "context"

// Stint is a long job, which gives up its turn whenever it waits for something else. It belongs to one goroutine.
type Stint struct {
	Turns *Turns
	Party uint32
	end   func()
}

// Work ends any turn, and waits for the next.
func (s *Stint) Work(ctx context.Context) (err error) {
	s.Pause()
	s.end, err = s.Turns.awaitHere(ctx, s.Party)
	return err
}

// Pause ends any turn.
func (s *Stint) Pause() {
	if s.end != nil {
		s.end()
		s.end = nil
	}
}
