// Package venue executes a feed as a venue that delays its takers does, with the Go client's own Delay.
package venue

import (
	"sort"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// Delay is how long the venue holds a taker, as examples/orderbook does.
const Delay = 200 * time.Millisecond

// A Venue knows when each taker of one feed took effect.
type Venue struct {
	timeAt func(position int) protocol.Stamp
	before map[int]int // for a taker's position, the first that took effect after it
}

// Run executes the positions below size. It holds the takers, and applies all else at once.
func Run(size int, timeAt func(position int) protocol.Stamp, takers map[int]bool) *Venue {
	v, held := &Venue{timeAt, map[int]int{}}, client.Delay[int]{Length: Delay}
	for position := range size {
		entry := protocol.Entry{Time: timeAt(position)}
		for _, taker := range held.Due(entry.Settled()) {
			v.before[taker] = position
		}
		if takers[position] {
			held.Add(entry, position)
		}
	}
	return v
}

// Beats reports whether a taker took effect before a cancel. One at the feed's size or beyond took no position.
func (v *Venue) Beats(taker, cancel int) bool {
	next, due := v.before[taker]
	return due && next <= cancel
}

// Needed is the least delay, in whole milliseconds, with which a cancel that has a position takes effect before a taker.
func (v *Venue) Needed(taker, cancel int) time.Duration {
	settled := func(position int) protocol.Stamp { return (&protocol.Entry{Time: v.timeAt(position)}).Settled() }
	// Past a settled time with no limit, the earlier ones tell nothing more.
	var needed int
	for at := cancel; at > taker; at-- {
		longest := max(int((v.timeAt(at)-v.timeAt(taker))/protocol.Millisecond), 0)
		needed = max(needed, sort.Search(longest, func(delay int) bool {
			return !protocol.Releases(settled(at), v.timeAt(taker), time.Duration(delay)*time.Millisecond)
		}))
		if settled(at)%protocol.Millisecond == 0 {
			break
		}
	}
	return time.Duration(needed) * time.Millisecond
}
