package follower

import (
	"fmt"
	"slices"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/protocol"
)

var starting = "starting"

// pace tells how far the follower trails. An idle feed has no pages to date, so
// it compares positions with the sizes that upstream nodes report.
type pace struct {
	target  uint64    // a size that the feed had reached
	seen    time.Time // when it had
	reached time.Time // when the feed had the last size that the follower has reached
	logged  time.Time
}

// judge decides whether the follower is in step.
func (f *follower) judge() error {
	var sizes []uint64
	reason := "no upstream node is ready"
	var cause error
	for _, node := range f.client.Status() {
		if node.Healthy {
			sizes = append(sizes, node.Head.Size)
		} else if node.Err != nil && protocol.CodeOf(cause) == 0 {
			cause = fmt.Errorf("%s: %w", node.URL, node.Err)
		}
	}
	slices.Sort(sizes)
	p, now, next := &f.pace, time.Now(), f.next.Load()
	if len(sizes) > 0 {
		size := sizes[(len(sizes)-1)/2] // the median, which a few liars cannot move
		if next >= p.target {
			p.reached, p.target, p.seen = p.seen, size, now
		}
		p.target = min(p.target, size)
		reason = fmt.Sprintf("catching up: at position %d of %d", next, size)
	}
	if now.Sub(p.reached) <= admit.MaxLag {
		reason = ""
	}
	was := *f.behind.Swap(&reason)
	switch {
	case reason == "" && was != "":
		f.config.Logger.Info("in step with the network", "position", next)
	case reason != "" && (was == "" || now.Sub(p.logged) > 5*time.Second):
		// The cause names upstream nodes, so it is for the log and not for clients.
		if len(sizes) == 0 && cause != nil {
			f.config.Logger.Warn("behind the network", "reason", reason, "cause", cause)
		} else {
			f.config.Logger.Info("behind the network", "reason", reason)
		}
		p.logged = now
	}
	return nil
}
