package sender

import (
	"time"

	"tidewater/protocol"
)

// link is what a Sender keeps of one node and of the connection to it.
type link struct {
	sender *Sender
	number int
	health

	woken     bool      // Transport.Wake was called, and Take not since
	lost      time.Time // when the last connection or dial ended
	moving    bool      // that was a connection, and another door is yet to be tried
	mustProbe bool
	tallies   tallies
	patience  time.Duration // of the last probe
	misses    int           // connections in a row that a probe ended
	side      *Side         // nil unless cancels need one
	redialled time.Time     // when WantedDials last named it
	replaying bool          // the cursor has not reached the end since it was put back
	weighed   bool          // modest is known for this replay
	modest    bool          // see Sender.modest
	cursor    *Flight       // the next to consider; nil at the end of the queue
	roamed    uint64        // the roaming flights up to this call are for this connection
	errands   []*Flight     // to be sent again
	watches   []*Flight     // to be watched
	watched   time.Time     // when some last were
	watchPaid time.Duration // by when its allowance will have paid for those that were
	// turnedAway means that the node was behind when it got a copy of a transaction
	// that the caller still waits for. It gets no further copy until it is ready.
	turnedAway bool
	rewound    time.Time // when that last ended
}

func (l *link) wake() {
	if !l.woken {
		l.woken = true
		l.sender.transport.Wake(l.number)
	}
}

// Greeting is what was learnt as a stream opened.
type Greeting struct {
	// Head is the node's first. It came at Heard, on a connection that was dialled at Dialled.
	Head           protocol.Head
	Dialled, Heard time.Time
	RoundTrip      time.Duration
	// Counts says that a Tally came before the Head.
	Counts bool
}

// Up notes a new connection to a node that is down. It is to carry all that is open, oldest first.
func (s *Sender) Up(node int, greeting Greeting, now time.Time) {
	l := s.links[node]
	s.up.add(node)
	l.up, l.intact, l.roundTrip, l.lastTrip = true, now, greeting.RoundTrip, greeting.RoundTrip
	l.hear(&greeting.Head, greeting.Heard)
	l.asked, l.spoke, l.probed, l.mustProbe, l.unanswered = greeting.Dialled, greeting.Heard, time.Time{}, false, 0
	l.advice, l.allowance, l.roamed, s.upset = 0, 0, 0, now
	l.woken, l.tallies.counts = false, greeting.Counts
	l.replay()
	if !greeting.Dialled.IsZero() && greeting.Heard.Sub(greeting.Dialled) > maxBreak {
		l.probe(now) // the first Head may have waited out a pause
	}
	s.survey(now)
	s.reviewAllowance(now)
	s.regroup(+1, now)
}

// Cause says why a connection ended.
type Cause uint8

// The causes.
const (
	Broken Cause = iota // it was closed or cut, or never opened
	Silent              // the node missed a deadline of Transport.Expect
	Forged              // the node sent what no honest one does
)

// Down notes the end of a connection, or of a dial.
func (s *Sender) Down(node int, cause Cause, now time.Time) {
	l := s.links[node]
	l.lost, l.moving = now, l.up && s.transport.HasOtherDoor(node)
	if cause == Forged {
		l.shun(now)
	}
	if !l.up {
		return
	}
	l.misses++
	if cause != Silent || now.Sub(l.intact) > 4*l.patience {
		l.misses = 0
	}
	l.rewind()
	l.dropWatches()
	s.endTallies(l)
	s.up.remove(node)
	l.up, s.upset = false, now
	s.survey(now)
	s.reviewAllowance(now)
	s.regroup(-1, now)
}

// Hear takes a frame from a node. The caller must have verified a Never, and any receipts. It gives
// a BundleReceipts as the Receipts that have the same entries.
func (s *Sender) Hear(node int, frame protocol.Frame, now time.Time) {
	l := s.links[node]
	switch frame := frame.(type) {
	case *protocol.Head:
		s.onHead(l, frame, now)
	case *protocol.Advice:
		l.advice = frame.Rate
		s.reviewAllowance(now)
	case *protocol.Allowance:
		l.allowance = frame.Rate
		s.reviewAllowance(now)
	case *protocol.Receipts:
		s.onReceipts(l, &frame.Proven, now)
	case *protocol.Refusals:
		s.onRefusals(l, frame.Items, now)
	case *protocol.Tally:
		s.onTally(l, frame, now)
	case *protocol.Late:
		s.onLate(l, frame.IDs)
	case *protocol.Never:
		s.onNever(l, frame, now)
	case *protocol.Error:
		if frame.Code == protocol.CodeBadSignature {
			l.accused = now
		}
	}
	s.passTurns(now)
}

// Pinged notes a round trip. Pings wait behind data, so it keeps the least
// that it has seen, and lets that rise slowly.
func (s *Sender) Pinged(node int, trip time.Duration) {
	l := s.links[node]
	l.lastTrip, l.roundTrip = trip, min(trip, l.roundTrip+l.roundTrip/4)
}

// Load is one write to a connection.
type Load struct {
	Frames [][]byte
	// Written has, for each frame, its Call's function or nil.
	Written []func(node int)
	// Doubtful, if set, comes next. Pass it to Weed before the next Take.
	Doubtful *Flight
	// More says to call Take again without waiting to be woken. In any case, wait for Pause first.
	More  bool
	Pause time.Duration

	bytes   int
	weights tally                // in a replay
	lacked  []protocol.PublicKey // see noteLacked
}

func (w *Load) add(frame []byte) { w.addCall(frame, nil) }

func (w *Load) addCall(frame []byte, written func(int)) {
	w.Frames, w.Written, w.bytes = append(w.Frames, frame), append(w.Written, written), w.bytes+len(frame)
}

// Take replaces what w holds with the next write to a node that is up. The frames must not be changed.
func (s *Sender) Take(node int, w *Load, now time.Time) {
	clear(w.Frames)
	clear(w.Written)
	*w = Load{Frames: w.Frames[:0], Written: w.Written[:0]}
	l := s.links[node]
	l.woken = false
	if !now.Before(s.heldUntil) {
		l.take(w, now)
		w.More = l.hasNext() || len(l.errands) > 0
	}
	if len(w.Frames) > 0 {
		w.lacked, l.lacked = l.lacked, nil
	}
	l.noteWrite(w, now)
}
