package admit

import (
	"time"

	"tidewater/internal/core/backlog"
)

// route is how a call reaches the other operators.
type route uint8

const (
	direct    route = iota // from its client, so that each of them judges it too
	forwarded              // from this one, so that only this one does
	routes
)

// These times are in seconds.
const (
	// The room that is left for forwarded calls may be filled in forwardTime. The lane's bound is two seconds of the fastest relays.
	forwardTime = 1
	// Peers may relay far slower than that. Once they are seen to, what waits for them is kept to relayQueue of what they do relay.
	relayQueue = 0.5
)

// forwarding limits the calls that no other operator's admission sees. It is this operator's alone, and needs no Poll.
type forwarding struct {
	// level keeps them within the lane's bound, so that the lane need not refuse them blindly.
	level Level
	// The rates of last.Own and last.Relayed, and that at which Own is output or dies.
	own, relayed, done float64
	last               backlog.Forwards
}

func (f *forwarding) observe(now backlog.Forwards, d *demand, elapsed time.Duration) {
	dt := elapsed.Seconds()
	follow(&f.own, (now.Own-f.last.Own)/dt, dt, smoothing.Seconds())
	follow(&f.relayed, (now.Relayed-f.last.Relayed)/dt, dt, smoothing.Seconds())
	follow(&f.done, (now.Own-now.Waiting-f.last.Own+f.last.Waiting)/dt, dt, forwardTime)
	f.last = now
	budget := unlimited
	if now.Waiting > now.Bound/4 || f.level.Sheds() {
		budget = (now.Bound - now.Waiting) / forwardTime
	}
	if now.Overdue > backlog.Least || f.level.Sheds() {
		budget = min(budget, f.done+(relayQueue*f.done+backlog.Least-now.Passed)/forwardTime)
	}
	f.level = d.divide(max(budget, minRate), f.level, elapsed, func(l Level) float64 { return d.at([routes]Level{l, l})[forwarded] })
}

// spread returns what the network takes on for each call that this operator forwards, if the others keep in step with it.
// It is at most the number of lanes, so no lane can squeeze another's clients below an equal part, whatever it lists.
func (f *forwarding) spread() float64 {
	return min(1+f.relayed/max(f.own, leastRate), float64(max(f.last.Lanes, 1)))
}

// levels returns those of each route, given the network's.
func (f *forwarding) levels(l Level) [routes]Level { return [routes]Level{l, l.within(f.level)} }

// levelOf returns the level that holds for a connection.
func (c *Controller) levelOf(conn *Connection) Level { return c.forwarding.levels(c.level)[conn.route] }

// spends returns how much of the network's budget a level would use.
func (c *Controller) spends(l Level) float64 {
	sums := c.demand.at(c.forwarding.levels(l))
	return sums[direct] + c.forwarding.spread()*sums[forwarded]
}
