package door

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// session is the door's time with one desk. It implements deskapi.Door.
type session struct {
	door    *Door
	desk    deskapi.Desk
	over    atomic.Bool
	state   atomic.Pointer[state] // nil until the desk has spoken
	beats   atomic.Int64
	lease   lease
	tally   tally
	granted granted
	// crowded is crowdWaits, as of the last beat.
	crowded atomic.Bool

	// The credit is spent as frames are read, and what the checks drop is given back.
	items, bytes account
}

func (d *Door) newSession() *session {
	s := &session{door: d}
	s.lease.Heard, s.lease.ticked = d.config.Now(), d.config.Now()
	return s
}

type account struct{ granted, spent atomic.Int64 }

// state is the desk's last, and when it came.
type state struct {
	head    protocol.Head
	advice  float32
	sheds   bool
	moved   uint64
	issuers *protocol.Issuers // nil if there are none, and the same until they change
	doors   []string
	changes uint32 // of doors
	several bool   // the desk has other doors, if only at the same URL
	came    time.Duration
	floor   protocol.Stamp // the clock that Heads had reached when it came
	// For these, see deskapi.State.
	unheard       time.Duration
	needlessUntil protocol.Stamp
	peersAdmit    bool
}

// headAt returns the Head to send now. A desk that has fallen silent is not ready.
func (s *state) headAt(now time.Duration) protocol.Head {
	head := s.head
	// States take different times to come. A longer step back is the node's own, as when it sets its clock at the start.
	if head.Clock += protocol.SpanOf(now - s.came); s.floor-s.head.Clock < protocol.SpanOf(deskapi.MaxHold) {
		head.Clock = max(head.Clock, s.floor)
	}
	head.Ready = head.Ready && now-s.came < 2*protocol.SlowHeartbeat
	return head
}

// needless reports whether the node has no use for a frame that is read now.
func (s *state) needless(now time.Duration) bool {
	return s.needlessUntil > 0 && s.headAt(now).Clock < s.needlessUntil
}

// swamped reports whether the feed is so late that next to nothing should be admitted.
func (s *state) swamped() bool { return !s.head.Ready && s.head.Clock-s.head.Time > protocol.MaxLag }

// cutOff reports whether the desk has fallen silent or does not hear the door, and clients would do better at another of its doors.
// One that is shedding may be as slow to all of them.
func (s *state) cutOff(now time.Duration) bool {
	patience := protocol.Heartbeat
	if s.sheds {
		patience = deskPatience
	}
	return s.several && now-s.came+s.unheard >= patience
}

// live returns the session, if there is one and its desk has spoken.
func (d *Door) live() *session {
	if s := d.session.Load(); s != nil && s.state.Load() != nil {
		return s
	}
	return nil
}

func (a *account) grant(total uint64) {
	for old := a.granted.Load(); old < int64(total) && !a.granted.CompareAndSwap(old, int64(total)); {
		old = a.granted.Load()
	}
}

func (a *account) spend(amount int) bool {
	return a.spent.Add(int64(amount))-int64(amount) < a.granted.Load()
}

// spend takes a frame's credit, if any is left.
func (s *session) spend(items, bytes int) bool {
	hadItems, hadBytes := s.items.spend(items), s.bytes.spend(bytes)
	if !hadItems || !hadBytes {
		s.refund(items, bytes)
	}
	return hadItems && hadBytes
}

func (s *session) refund(items, bytes int) {
	s.items.spent.Add(-int64(items))
	s.bytes.spent.Add(-int64(bytes))
}

// Backlog implements deskapi.Door.
func (s *session) Backlog() int { return 0 }

// Deliver implements deskapi.Door.
func (s *session) Deliver(delivery *deskapi.Delivery) {
	d := s.door
	s.items.grant(delivery.Credit.Items)
	s.bytes.grant(delivery.Credit.Bytes)
	frame := func(index int32) []byte {
		if index == deskapi.NoFrame {
			return nil
		}
		return delivery.Frames[index]
	}
	d.post(len(delivery.Sends), func(i int) letter {
		send := &delivery.Sends[i]
		return letter{to: send.Stream, frame: frame(send.Frame), certificate: frame(send.Certificate),
			wasted: send.Wasted, mark: send.Mark, last: send.Close, confirm: send.Frame == deskapi.NoFrame}
	})
	if delivery.Undecided > 0 {
		s.decide(delivery.Undecided)
	}
	if news := delivery.State; news != nil {
		next := &state{head: news.Head, advice: news.Advice, sheds: news.Advice > 0, moved: news.Moved, several: len(news.Doors) > 1,
			came: d.config.Now(), unheard: news.Unheard, needlessUntil: news.NeedlessUntil, peersAdmit: news.PeersAdmit, issuers: news.Issuers}
		if s.crowdWaits(news) && next.advice == 0 {
			next.advice = admit.AccountLimit
		}
		d.sockets.SetCrowded(next.sheds)
		next.head.Ready = next.head.Ready && !s.lease.lapsed.Load()
		if last := s.state.Load(); last != nil {
			next.doors, next.changes, next.floor = last.doors, last.changes, last.headAt(next.came).Clock
			if last.issuers != nil && next.issuers != nil && last.issuers.Equal(next.issuers) {
				next.issuers = last.issuers
			}
		}
		var doors []string
		for _, url := range news.Doors {
			if !slices.Contains(doors, url) {
				doors = append(doors, url)
			}
		}
		if !slices.Equal(next.doors, doors) {
			next.doors, next.changes = doors, next.changes+1
		}
		if last := s.state.Swap(next); last != nil && (last.moved != next.moved || last.issuers != next.issuers) {
			d.post(len(d.outlets), func(i int) letter { return letter{to: deskapi.Stream(i), all: true} })
		}
		if news.Granting {
			s.grant(news.Grants)
		}
		if news.Beat && !s.over.Load() {
			s.beat(news.Waiting)
		}
	}
}

// crowdWaits reports whether a crowd waits behind a late feed. Its heartbeats, probes and Watches would make the
// feed later still. So it is advised as in an overload, which has it ask less and holds nothing back.
func (s *session) crowdWaits(news *deskapi.State) bool {
	if news.Beat {
		late := (news.Head.Clock - news.Head.Time - 4*s.door.config.Genesis.Latest().Params.Tick).Duration() > crowdPatience
		s.crowded.Store(late && len(news.Waiting) > crowdedStreams)
	}
	return s.crowded.Load()
}

// beat sends Heads to the streams that expect one, and reads again from those that have paid their debts.
func (s *session) beat(waiting []deskapi.Stream) {
	d, beat, now := s.door, s.beats.Add(1), s.door.config.Now()
	// A write costs about as much as an admission, and in an overload a whole crowd waits or is refused.
	slow := s.state.Load().advice > 0 && d.open.Load() > crowdedStreams
	d.sockets.SetSwamped(slow && d.served.Load() && s.state.Load().swamped())
	hearers := d.batches.busyStreams(now)
	busy := len(hearers)
	for _, stream := range waiting {
		if !slow || slowTurn(stream, beat) {
			hearers = append(hearers, stream)
		}
	}
	d.post(len(hearers), func(i int) letter { return letter{to: hearers[i], beat: beat, slow: slow && i >= busy} })
	d.post(len(d.outlets), func(i int) letter { return letter{to: deskapi.Stream(i), beat: beat, all: true, slow: slow} })
	d.meters.forgive(now)
}

// slowTurn spreads the streams over the beats of a protocol.SlowHeartbeat.
func slowTurn(stream deskapi.Stream, beat int64) bool {
	return (int64(stream/maxOutlets)+beat)%int64(protocol.SlowHeartbeat/protocol.Heartbeat) == 0
}
