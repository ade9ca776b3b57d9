package sender

import (
	"cmp"
	"slices"
	"time"

	"tidewater/protocol"
)

const (
	// A node is unhealthy if its Head trails the network's by its age and maxLag.
	maxLag = 350 * time.Millisecond
	// A node that is caught out is avoided for minShun, and for twice as long
	// each further time.
	minShun      = 5 * time.Second
	maxDoublings = 6
	// One that picks on some transactions, and so was not merely slow, starts at this many.
	censorDoublings = 3
	// MaxBias is the difference in round trip within which nodes count as equally near.
	MaxBias = 2 * time.Millisecond
)

// health is what the client knows of one node. Nothing in it is proven, so it
// decides only whom to ask, never what to believe.
type health struct {
	up bool
	// intact is when the connection was made.
	intact    time.Time
	roundTrip time.Duration
	lastTrip  time.Duration // of the last ping
	bias      time.Duration

	head       protocol.Head
	heard      time.Time // when head came
	clock      reading
	asked      time.Time // when it was asked for, or would have been
	spoke      time.Time // when any frame last did
	probed     time.Time // when it was sent a probe that it has not answered, or zero
	unanswered int       // frames written since it spoke
	// advice is not zero while it sheds load, and allowance while it limits this connection.
	advice, allowance float32
	lacked            []protocol.PublicKey // see noteLacked
	limit             protocol.Code        // of its last refusal that shed

	// answered is when the latest flight that it gave a receipt for was made, and
	// agreed the latest time in its receipts.
	answered time.Time
	agreed   protocol.Stamp

	refusals int
	strikes  int
	shunned  time.Time // until when
	rested   time.Time // from when it is asked to forward again, after a refusal
	shed     time.Time // when it last said busy
	accused  time.Time // when the node last complained of a bad signature
}

// carried reports whether a frame queued at the given time is on its way.
func (h *health) carried(queued time.Time) bool { return h.up && !h.intact.After(queued) }

// speaking reports whether the node answers when it should.
func (h *health) speaking(now time.Time) bool {
	return h.up && (h.probed.IsZero() || now.Sub(h.probed) < lateAfter+h.roundTrip)
}

func (h *health) healthy(now time.Time, v view) bool {
	return h.speaking(now) && h.head.Ready && now.After(h.shunned) && now.After(h.rested) &&
		h.head.Time >= v.time-protocol.SpanOf(max(now.Sub(h.heard), h.head.Period())+maxLag+h.roundTrip)
}

func (h *health) shun(now time.Time) {
	if now.After(h.shunned) {
		h.shunned = now.Add(minShun << min(h.strikes, maxDoublings))
		h.strikes++
	}
}

func (h *health) shunAsCensor(now time.Time) {
	h.strikes = max(h.strikes, censorDoublings)
	h.shun(now)
}

// view is the state of the network according to the last Heads, however old. Some
// honest operator has reached size and time.
type view struct {
	ready int // how many nodes say that they are
	size  uint64
	time  protocol.Stamp
	// reach turns the stopwatch's time of a send into the time, on the operators'
	// clocks, by which most of them have it.
	reach protocol.Stamp
}

// Vouchers is how many nodes it takes to include an honest one. Relays come
// with no such bound, so each one's word is taken.
func (s *Sender) Vouchers() int {
	if s.config.Relayed {
		return 1
	}
	return min(s.genesis.F()+1, len(s.links))
}

func (s *Sender) look() (v view) {
	var sizeSpace [protocol.MaxOperators]uint64
	var timeSpace, reachSpace [protocol.MaxOperators]protocol.Stamp
	sizes, times, reaches := sizeSpace[:0], timeSpace[:0], reachSpace[:0]
	keeper := s.timekeeper()
	for _, l := range s.links {
		if !l.up {
			continue
		}
		if l.head.Ready {
			v.ready++
		}
		heard := s.stopwatch(l.heard)
		agreed, lead := l.head.Time, l.head.Clock-heard
		if keeper != nil {
			agreed, lead = min(agreed, heard+keeper.clock.lead), keeper.head.Clock-s.stopwatch(keeper.heard)
		}
		sizes, times, reaches = append(sizes, l.head.Size), append(times, agreed), append(reaches, lead+protocol.SpanOf(l.roundTrip))
	}
	k := len(sizes) - s.Vouchers()
	if k < 0 {
		return v
	}
	slices.Sort(sizes)
	slices.Sort(times)
	slices.Sort(reaches)
	return view{ready: v.ready, size: sizes[k], time: times[k], reach: reaches[len(reaches)/2]}
}

// rank orders links, best first: healthy, then speaking, then connected, and the nearest among equals.
type rank struct {
	grade int
	trip  time.Duration
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.grade, other.grade), cmp.Compare(r.trip, other.trip))
}

func (h *health) rank(now time.Time, v view) rank {
	r := rank{trip: h.roundTrip + h.bias}
	switch {
	case h.healthy(now, v):
	case h.speaking(now) && now.After(h.shunned):
		r.grade = 1
	case h.up:
		r.grade = 2
	default:
		r.grade = 3
	}
	return r
}

// Ranked returns the numbers of all nodes, the best to ask first.
func (s *Sender) Ranked(now time.Time) []int {
	var ranks [protocol.MaxOperators]rank
	numbers := make([]int, len(s.links))
	for number, l := range s.links {
		numbers[number], ranks[number] = number, l.rank(now, s.view)
	}
	slices.SortFunc(numbers, func(a, b int) int { return ranks[a].compare(ranks[b]) })
	return numbers
}

// best returns the best link that is up and not in except, or nil.
func (s *Sender) best(now time.Time, except set) (first *link) {
	var top rank
	for _, l := range s.links {
		if !l.up || except.has(l.number) {
			continue
		}
		if r := l.rank(now, s.view); first == nil || r.compare(top) < 0 {
			first, top = l, r
		}
	}
	return first
}

// chooseSource keeps a healthy source unless another is much nearer.
func (s *Sender) chooseSource(now time.Time) {
	first, old := s.best(now, set{}), s.source
	if first != old && (first == nil || old == nil || !old.healthy(now, s.view) || first.roundTrip+2*MaxBias < old.roundTrip*3/4) {
		s.source, s.upset = first, now
		s.reviewAllowance(now)
	}
}

// survey follows a Head, or a change in the connections.
func (s *Sender) survey(now time.Time) {
	s.view = s.look()
	s.measureClock()
	s.chooseSource(now)
}

func (s *Sender) onHead(l *link, head *protocol.Head, now time.Time) {
	l.hear(head, now)
	// A Head that comes after a probe may be a heartbeat that was on its way already.
	if l.asked = l.heard.Add(-l.lastTrip); !l.probed.IsZero() && l.probed.Before(l.asked) {
		l.asked = l.probed
	}
	// A rewind visits every open flight, so a node may not cause them at will.
	if l.turnedAway && head.Ready && l.heard.Sub(l.rewound) > quickRetry {
		l.rewound = l.heard
		l.rewindFor(l.missed)
	}
	s.survey(now)
	s.regroup(0, now)
}
