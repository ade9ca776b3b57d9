package sender

import (
	"slices"
	"time"

	"tidewater/protocol"
)

// A loaded door stops reading a stream that watches too many IDs, and then no receipt comes at all. So each connection
// has an allowance of half what such a door gives an address: 5,000 IDs a second, and 25,000 at once. A receipt or a
// statement earns one back. A frame costs a door as much as leastWatch IDs, and so counts as no fewer.
const (
	watchCost  = time.Second / 5000
	leastWatch = 10
	watchBurst = 5 * time.Second
)

// watch asks l's node for the outcomes of f, when the allowance permits.
func (l *link) watch(f *Flight) {
	if (l.queueWatch(f) || l.sender.gathering.has(l.number)) && !l.sender.watching.has(l.number) {
		l.wake()
	}
}

// watchSoon is like watch, but gathers a few IDs with others for up to a heartbeat. Use it for
// expired flights: a failed chain has hundreds a second, and separate frames
// and statements would cost more than the bundles did.
func (l *link) watchSoon(f *Flight, now time.Time) {
	if now.Sub(l.watched) >= protocol.Heartbeat || f.open >= leastWatch {
		l.watch(f)
	} else if l.queueWatch(f) {
		l.sender.gathering.add(l.number)
	}
}

// watchNow is watch during a Take.
func (l *link) watchNow(f *Flight, w *Load, now time.Time) {
	l.queueWatch(f)
	l.takeWatches(w, now)
}

func (l *link) queueWatch(f *Flight) bool {
	if !l.up || f.toWatch.has(l.number) {
		return false
	}
	// Each open flight is there once at most, so only those that have ended could make it grow without bound.
	if len(l.watches) > 2*l.sender.open+protocol.MaxFrameItems {
		l.watches = slices.DeleteFunc(l.watches, func(f *Flight) bool { return f.open == 0 })
	}
	f.toWatch.add(l.number)
	l.watches = append(l.watches, f)
	return true
}

func (l *link) mayWatch(now time.Time) bool { return l.watchPaid < now.Sub(l.sender.began)+watchBurst }

// takeWatches puts what the allowance permits in as few frames as it can.
func (l *link) takeWatches(w *Load, now time.Time) {
	var ids []protocol.ID
	for ; len(l.watches) > 0 && l.mayWatch(now); l.watches[0], l.watches = nil, l.watches[1:] {
		f := l.watches[0]
		f.toWatch.remove(l.number)
		for i := 0; i < len(f.items) && f.open > 0; i++ {
			if !f.items[i].ended {
				ids = append(ids, f.items[i].id)
			}
		}
		l.watchPaid = max(l.watchPaid, now.Sub(l.sender.began)) + watchCost*time.Duration(f.open)
	}
	for part := range slices.Chunk(ids, protocol.MaxFrameItems) {
		w.add((&protocol.Watch{IDs: part}).AppendFrame(nil))
		l.watched = now
		l.watchPaid += watchCost * time.Duration(max(leastWatch-len(part), 0))
	}
	if len(l.watches) > 0 {
		l.sender.watching.add(l.number)
	} else {
		l.dropWatches()
	}
}

func (l *link) dropWatches() {
	for _, f := range l.watches {
		f.toWatch.remove(l.number)
	}
	l.watches = nil
	l.sender.watching.remove(l.number)
	l.sender.gathering.remove(l.number)
}

// resumeWatches wakes the links whose allowance has grown, or whose watches have gathered.
func (s *Sender) resumeWatches(now time.Time) {
	if s.watching == (set{}) && s.gathering == (set{}) {
		return
	}
	for _, l := range s.links {
		if s.open == 0 {
			l.dropWatches()
		} else if l.mayWatch(now) && (s.watching.has(l.number) || s.gathering.has(l.number) && now.Sub(l.watched) >= protocol.Heartbeat) {
			l.wake()
		}
	}
}
