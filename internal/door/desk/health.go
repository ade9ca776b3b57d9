package desk

import (
	"fmt"
	"time"
)

const (
	// maxLead is how far the feed's time may be ahead of the clock of a node that is in step.
	maxLead = time.Second
	// readyLag is how late the feed of a ready node may be. It goes on admitting up to admit.MaxLag.
	readyLag = 2 * time.Second
)

// state is the backend's. A node whose clock is behind the feed would stamp all that it admits past its expiry.
func (d *Desk) state() State {
	state := d.config.Backend.State()
	if state.Behind == "" && state.Lag < -maxLead {
		state.Behind = fmt.Sprintf("the feed's time is %s ahead of the clock", -state.Lag.Round(100*time.Millisecond))
	}
	return state
}

// lateness is the lag, less what a long tick adds to that of a healthy network.
func (*Desk) lateness(state State) time.Duration { return max(state.lag()-state.Excused, 0) }

// Unready says why clients should not send to the node now, or nothing if they may.
// Heads, the health calls, the status and the metrics all go by it.
func (d *Desk) Unready() string { return d.unready(d.state()) }

// unready says why a node should not be relied on, or nothing if it may be. Take
// the state before reading the archive: a node may catch up in between.
func (d *Desk) unready(state State) string {
	if state.Behind == "" && d.lateness(state) > readyLag {
		if state.lag() == state.Clock.Duration() {
			return "waiting for its first final block"
		}
		return fmt.Sprintf("the feed trails the clock by %s", state.lag().Round(100*time.Millisecond))
	}
	// Admission sees the lag up to admit.Interval late.
	if state.Behind == "" && d.shut.Load() {
		return "it is not admitting transactions"
	}
	return state.Behind
}
