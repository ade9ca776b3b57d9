package client

import "time"

// pace keeps a gap between two frames, in which calls gather. The first after a longer gap does not wait. Its owner guards it.
type pace struct {
	left  time.Time   // when the last frame did
	timer *time.Timer // runs while calls wait
}

func (p *pace) passed(gap time.Duration) bool { return time.Since(p.left) >= gap }

// due reports whether the gap has passed. If not, wake is called when it has, or maybe just after a restart.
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
