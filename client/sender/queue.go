package sender

import (
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// The open flights form one queue, in the order of the calls, and each connection
// has a cursor into it that starts at the oldest. So a transaction is never written
// to a connection before an earlier one that is open and meant for the same node,
// and a slow node needs no queue of its own: it skips what has ended meanwhile.

const (
	// maxQueueBytes bounds the frames of the open flights.
	maxQueueBytes = 1 << 30
	// A link takes frames for one write until it has writeBytes. What it has not
	// taken can still be skipped.
	writeBytes = 256 << 10
	// A connection with maxErrands waiting is not being read, and is replaced.
	maxErrands = 1 << 16
	// A client is busy if it sends more often than every busyGap. No gap counts as more than idleGap.
	busyGap = time.Second / advice.LightRate
	idleGap = time.Second
)

// queue is a list, because flights end in any order.
type queue struct {
	oldest, newest *Flight
	calls          uint64        // how many flights have joined
	bytes          int           // of those that are open
	total          int64         // the bytes of all that have joined
	joined         time.Time     // when the last flight joined
	gap            time.Duration // the recent mean gap between flights, minus idleGap
	unswept        *Flight       // where the last sweep stopped short, or nil
}

// busy reports whether the client sends often, as a market maker does. Other
// clients must react gently to a late call, because tens of thousands of them
// react at once.
func (q *queue) busy() bool { return idleGap+q.gap < busyGap }

// join puts f at the end of the queue.
func (s *Sender) join(f *Flight) {
	q := &s.queue
	q.calls++
	q.bytes += f.bytes
	f.call, f.older = q.calls, q.newest
	if f.older == nil {
		q.oldest = f
	} else {
		f.older.newer = f
	}
	q.gap += (min(f.created.Sub(q.joined), idleGap) - idleGap - q.gap) / 4
	q.newest, q.joined = f, f.created
	f.place = q.total
	q.total += int64(f.bytes)
}

// leave takes f out of the queue.
func (s *Sender) leave(f *Flight) {
	q := &s.queue
	q.bytes -= f.bytes
	if f.older == nil {
		q.oldest = f.newer
	} else {
		f.older.newer = f.newer
	}
	if f.newer == nil {
		q.newest = f.older
	} else {
		f.newer.older = f.older
	}
	if q.unswept == f {
		q.unswept = f.newer
	}
	for _, l := range s.links {
		if l.cursor == f {
			if l.cursor = f.newer; f.unsigned() {
				l.wake()
			}
		}
	}
	f.older, f.newer = nil, nil
}

// offer queues f on l's connection, even if l has carried it before. For a
// roaming flight it queues all older flights too, since their own carriers may
// be slower or may have lost them.
func (l *link) offer(f *Flight, now time.Time) {
	switch {
	case !l.up:
	case f.carried.has(l.number):
		// A second copy would only keep a full connection full.
		if l.cursor == nil || now.Sub(l.cursor.created) < slowRetry/4 {
			l.resend(f)
		} else if l == f.carrier {
			l.watch(f)
		}
	default:
		first := f
		if f.roaming {
			for first.older != nil && first.older.call > l.roamed {
				first = first.older
			}
			l.roamed = max(l.roamed, f.call)
		}
		if l.cursor == nil || first.call < l.cursor.call {
			l.cursor = first
		}
		if !f.unsigned() || l.cursor != f {
			l.wake()
		}
	}
}

// resend has another copy of a flight that the connection has carried leave out of turn.
func (l *link) resend(f *Flight) {
	if l.up && len(l.errands) < maxErrands {
		l.errands = append(l.errands, f)
		l.wake()
	} else if l.up {
		l.sender.transport.Cut(l.number)
	}
}

// rewind has l carry every open flight anew.
func (l *link) rewind() { l.rewindFor(func(*Flight) bool { return true }) }

// rewindFor has l carry anew the open flights that it owes, or that again picks.
func (l *link) rewindFor(again func(*Flight) bool) {
	for _, f := range l.errands {
		l.owe(f)
	}
	for f := l.sender.queue.oldest; f != nil; f = f.newer {
		if again(f) {
			l.owe(f)
		}
	}
	l.errands, l.turnedAway = nil, false
	l.replay()
}

// owe has the next replay carry f, though l has carried it before.
func (l *link) owe(f *Flight) {
	if f.carried.has(l.number) {
		l.sender.noteTaker(f, l)
	}
	f.carried.remove(l.number)
}

// missed reports whether a node that was behind needs another copy of f. A bundle that few have refused reaches it
// through its peers. To send it all that is open would triple its load just as it catches up.
func (l *link) missed(f *Flight) bool {
	for i := range f.items {
		if it := &f.items[i]; !it.ended && it.refusers.has(l.number) && (f.bundle == nil || it.refusers.count() >= l.sender.enough(f)) {
			return true
		}
	}
	return false
}

// owes reports whether f is still to be written to l's connection.
func (l *link) owes(f *Flight) bool {
	return f.addressed.has(l.number) && !f.carried.has(l.number) && (!f.roaming || f.call <= l.roamed)
}

// hasNext reports whether the cursor can move. Nothing passes a bundle that is being signed.
func (l *link) hasNext() bool { return l.cursor != nil && !l.cursor.unsigned() }

// take fills w with what l is to write next.
func (l *link) take(w *Load, now time.Time) {
	if len(l.watches) > 0 {
		l.takeWatches(w, now)
	}
	clock := l.sender.Clock(now)
	for ; len(l.errands) > 0 && w.bytes < writeBytes; l.errands[0], l.errands = nil, l.errands[1:] {
		if f := l.errands[0]; f.open > 0 && l.turnedAway {
			l.owe(f)
		} else if f.open > 0 && !l.carry(f, w, clock, now) {
			return
		}
	}
	first := l.cursor
	for l.hasNext() && w.bytes < writeBytes {
		f := l.cursor
		if l.paced() && w.bytes >= leastReplayBytes && f.created.Sub(first.created) >= replaySpeed*maxReplayPause {
			break
		}
		l.cursor = f.newer
		switch {
		case f.lapsed(clock):
			if l == f.carrier && !f.carried.has(l.number) {
				l.watchNow(f, w, now) // no copy will ask for the receipts, but an earlier copy may have been ordered
			}
			if f == first {
				first = l.cursor // skipped flights do not count toward the replay's pace
			}
		case !l.owes(f):
		case !l.carry(f, w, clock, now):
			l.cursor = f
			return
		case l.replaying:
			w.weights.add(f.heaviestShare())
		}
	}
	l.replaying = l.replaying && l.hasNext()
	if l.paced() {
		w.Pause = l.pause(w.weights.heaviest.Weight, l.cursor.created.Sub(first.created))
	}
}

// carry adds f to w. It returns false instead if f may have the bad signature
// that ended l's last connection.
func (l *link) carry(f *Flight, w *Load, clock protocol.Stamp, now time.Time) bool {
	s := l.sender
	if !f.checked && l.accused.After(f.created) {
		w.Doubtful = f
		return false
	}
	frame, asks := f.submitFrame(), l == f.carrier || f.asking.has(l.number) || f.firstExpiry < clock
	s.noteAttempt(f, l, now)
	if f.isHole() || !s.queue.busy() && f.forAll() && !f.unasked && !l.strained(now) { // a busy client gets Tallies unasked, but seldom
		l.askToConfirm(f)
	}
	if asks {
		f.looked.add(l.number)
		w.addCall(frame.asking, f.written)
	} else {
		f.looked.remove(l.number)
		w.addCall(frame.plain, f.written)
	}
	return true
}
