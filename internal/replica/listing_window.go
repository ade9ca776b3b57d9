package replica

import (
	"tidewater/internal/fifo"
	"tidewater/protocol"
)

// Doors admit bundles at the rate that the network carries, but those behind a hole wait for seconds, and their turns come
// together, even if the doors have shut since. To list them all at once could break promise 4. So they wake only
// while less waits to be final than has just become final. What finds no room before it dies was promised nothing.

const (
	// A bundle needs no room if it has waited under staleAfter. A chain that peers list then soon needs no more relays.
	staleAfter = 2 * relayRetry
	// The lane's window is the calls that have become final in the last windowSpan.
	windowSpan = protocol.Second
	// leastWindow calls that were held may always be on their way, so that no chain is stuck for want of room.
	leastWindow = maxWoken
)

// window follows the own lane's calls until the final watermark has passed them.
type window struct {
	// These count all since the start, those that are final, and those that were final a windowSpan ago.
	all, final, earlier tally
	// waiting has all as of each pass that listed any, and so is bounded by the lane's room. passed has final as of each block.
	waiting, passed fifo.Queue[tally]
	marked          int
}

type tally struct {
	at            protocol.Stamp
	listed, woken int
}

func (w *window) hasRoom() bool {
	return w.all.woken-w.final.woken < leastWindow || w.all.listed-w.final.listed < w.final.listed-w.earlier.listed
}

// mark ends a pass.
func (w *window) mark(now protocol.Stamp) {
	if w.all.at = now; w.all.listed > w.marked {
		w.marked = w.all.listed
		w.waiting.Push(w.all)
	}
	for w.passed.First() != nil && w.passed.First().at < now-windowSpan {
		w.earlier = w.passed.Pop()
	}
}

// pass takes a final block's watermark.
func (w *window) pass(watermark, now protocol.Stamp) {
	for w.waiting.First() != nil && w.waiting.First().at <= watermark {
		w.final = w.waiting.Pop()
	}
	w.final.at = now
	w.passed.Push(w.final)
}
