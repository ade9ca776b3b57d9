package client

import "time"

// pace keeps a minimum gap between two frames, during which calls gather. The
// first call after a longer silence does not wait. The owner's lock guards a
// pace.
type pace struct {
	left  time.Time   // when the last frame left
	timer *time.Timer // runs while calls wait
}

func (p *pace) passed(gap time.Duration) bool { return time.Since(p.left) >= gap }

// due reports whether the gap has passed. If not, it sets a timer to call wake
// at the gap's end. The timer can fire just after restart, so wake must check
// again.
func (p *pace) due(gap time.Duration, wake func()) bool {
	early := gap - time.Since(p.left)
	if early > 0 && p.timer == nil {
		p.timer = time.AfterFunc(early, wake)
	}
	return early <= 0
}

// restart notes that a frame leaves.
func (p *pace) restart() {
	if p.timer != nil {
		p.timer.Stop()
	}
	p.left, p.timer = time.Now(), nil
}
