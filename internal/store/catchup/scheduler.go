package catchup

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater/protocol"
)

const (
	// A peer has from one to maxWindow requests open, more as it proves itself.
	firstWindow, maxWindow = 2, 16
	// maxOpen requests that are not late carry 400 MB/s over 200 ms.
	maxOpen = 160
	// A request is late after three times the median wait, within these bounds.
	// Another peer is then asked too, and the first answer counts.
	minLate, firstLate, maxLate = 250 * time.Millisecond, time.Second, 5 * time.Second
	// lostAfter is how long an unanswered request fills its peer's window.
	lostAfter = 15 * time.Second

	busyPause = 100 * time.Millisecond
	banFor    = time.Minute
	// An answer that ends early is a scrap if it has under scrapBytes and under scrapUnits. An honest
	// peer reads up to MaxProvenBytes of bodies for one, which is twice as many of the longest calls.
	scrapBytes = 64 << 10
	scrapUnits = protocol.MaxProvenBytes / protocol.MaxPayload / 2

	// What a peer said it lacks is believed for a while, and at most maxLacks spans of it.
	lacksFor, prunedFor = 2 * time.Second, time.Minute
	maxLacks            = 32
	// It is remembered for longer, so that a verdict stands while the peer is asked again.
	rememberFor = 10 * time.Second
)

// job is something to fetch, in numbered units: chunks or positions.
type job interface {
	// wanted returns the units still lacking, sorted. The highest go first.
	wanted() []span
	// offeredBy reports whether a peer may be asked.
	offeredBy(peer int) bool
	// request asks for a last part of a span, or returns nil to wait.
	request(now time.Duration, id uint64, free span) (message, span)
	// check verifies an answer, and returns the end of the units in it. It runs
	// outside the Service's lock.
	check(asked span, answer message) (end uint64, err error)
	// accept takes an answer that check passed.
	accept(now time.Duration, answer message)
}

type request struct {
	id  uint64
	job job
	span
	sent   time.Duration
	outrun bool // Another peer answered first.
	// arrived says that its answer came after wait, and is being checked.
	arrived bool
	wait    time.Duration
}

type lack struct {
	job job
	span
	until  time.Duration
	pruned bool
	passed bool // The peer has gone on without it.
}

func anyLack(lack) bool    { return true }
func isPruned(l lack) bool { return l.pruned }
func isPassed(l lack) bool { return l.passed }

// source is what is known of a peer.
type source struct {
	open        []*request
	window      int
	speed       float64 // Bytes a second, lately. It is infinite until tried.
	rest        rest    // After it was outrun, or sent a scrap.
	busyUntil   time.Duration
	bannedUntil time.Duration
	lacks       []lack
	reach       reach
}

// reach is the most units that a peer is asked for at once, after it has ended an answer to a job early.
// The rest of a long request would take a round trip for each such answer, while other peers stood idle.
type reach struct {
	job   job
	units uint64
}

// scheduler spreads jobs over peers. No peer can hold up a unit for longer than
// it takes to be late, and the fastest are asked first, so slow and silent ones
// cost little.
type scheduler struct {
	send    func(to int, message []byte)
	shrunk  func(uint64) uint64
	sources []source
	order   []int // The peers.
	faulty  int
	absent  int // How many operators a certificate can do without. From 13 up, that is more than faulty.
	lastID  uint64
	waits   []time.Duration // Of the latest answers.
}

func newScheduler(config Config) *scheduler {
	n := config.Genesis.N()
	s := &scheduler{send: config.Send, shrunk: config.shrunk, sources: make([]source, n), faulty: config.Genesis.F(),
		absent: n - config.Genesis.Quorum(), lastID: config.Nonce}
	// Each node starts with a different peer, so that those who return together spread out.
	for i := 1; i < n; i++ {
		peer := (config.Self + i) % n
		s.sources[peer], s.order = source{window: firstWindow, speed: math.Inf(1)}, append(s.order, peer)
	}
	return s
}

func (s *scheduler) late() time.Duration {
	if len(s.waits) == 0 {
		return firstLate
	}
	return min(max(3*slices.Sorted(slices.Values(s.waits))[len(s.waits)/2], minLate), maxLate)
}

// run sends what requests it can, for the earlier jobs first.
func (s *scheduler) run(now time.Duration, jobs ...job) {
	for _, peer := range s.order {
		p := &s.sources[peer]
		p.lacks = slices.DeleteFunc(p.lacks, func(l lack) bool { return l.until+rememberFor <= now })
		p.open = slices.DeleteFunc(p.open, func(r *request) bool {
			lost := now-r.sent >= lostAfter && !r.arrived
			if lost {
				p.measure(0)
				p.window = 1
			}
			return lost
		})
	}
	for _, j := range jobs {
		if free := j.wanted(); len(free) > 0 {
			s.assign(now, j, free)
		}
	}
}

func (s *scheduler) assign(now time.Duration, j job, free []span) {
	late := s.late()
	var able []int
	room := maxOpen
	for _, peer := range s.order {
		p, stuck := &s.sources[peer], false
		for _, r := range p.open {
			if now-r.sent >= late && !r.arrived {
				stuck = true
			} else if r.job == j {
				free, room = subtract(free, r.span), room-1
			}
		}
		if !stuck && p.rest.over(now) && now >= max(p.busyUntil, p.bannedUntil) && j.offeredBy(peer) {
			able = append(able, peer)
		}
	}
	slices.SortStableFunc(able, func(a, b int) int { return cmp.Compare(s.sources[b].speed, s.sources[a].speed) })

	// Every peer gets one request before any gets two.
	for depth := 1; depth <= maxWindow && len(free) > 0; depth++ {
		for _, peer := range able {
			p := &s.sources[peer]
			if len(p.open) >= min(depth, p.window) {
				continue
			}
			held := p.mayHave(now, j, free)
			if len(held) == 0 {
				continue
			}
			if room--; room < 0 {
				return
			}
			last := held[len(held)-1]
			if p.reach.job == j {
				last = lastPart(last, p.reach.units)
			}
			m, asked := j.request(now, s.lastID+1, last)
			if m == nil {
				return
			}
			s.lastID++
			p.open, free = append(p.open, &request{id: s.lastID, job: j, span: asked, sent: now}), subtract(free, asked)
			s.send(peer, encode(m))
		}
	}
}

func (s *scheduler) find(peer int, id uint64) *request {
	for _, r := range s.sources[peer].open {
		if r.id == id && !r.arrived {
			return r
		}
	}
	return nil
}

// arrive returns the request that an answer is the first for, or nil.
func (s *scheduler) arrive(now time.Duration, peer int, id uint64) *request {
	r := s.find(peer, id)
	if r != nil {
		r.arrived, r.wait = true, max(now-r.sent, time.Millisecond)
	}
	return r
}

func (s *scheduler) answered(now time.Duration, peer int, r *request, end uint64, size int) {
	p, wait := &s.sources[peer], r.wait
	p.close(r)
	p.measure(float64(size) / wait.Seconds())
	units, early := end-r.From, end < r.To
	if early {
		p.reach = reach{r.job, max(units, s.shrunk(scrapUnits))}
	} else if p.reach.job == r.job {
		p.reach.units = max(p.reach.units, 2*units)
	}
	if r.outrun || early && uint64(size) < s.shrunk(scrapBytes) && units < s.shrunk(scrapUnits) {
		p.window = 1
		p.rest.fail(now)
	} else {
		p.window = min(p.window+1, maxWindow)
		p.rest.succeed()
		s.waits = append(s.waits[max(0, len(s.waits)-14):], wait)
	}
	for i := range s.sources {
		for _, other := range s.sources[i].open {
			other.outrun = other.outrun || other.job == r.job && other.sent < r.sent && other.From < end && r.From < other.To
		}
	}
}

func (s *scheduler) refused(now time.Duration, peer int, m *refusal) {
	p, r := &s.sources[peer], s.find(peer, m.id)
	if r == nil {
		return
	}
	p.close(r)
	p.measure(0)
	p.busyUntil = now + busyPause
	if m.code == protocol.CodeBusy {
		p.window = max(1, p.window-1)
		return
	}
	l := lack{job: r.job, span: m.lacks, until: now + lacksFor}
	if l.From > r.From || l.To <= r.From {
		l.span = r.span
	} else if m.code == protocol.CodePruned {
		l.until, l.pruned = now+prunedFor, true
	}
	l.passed = l.pruned || m.code == protocol.CodeNotHeld && l.To < math.MaxUint64
	p.lacks = slices.DeleteFunc(p.lacks, func(old lack) bool { return old.job == l.job && l.From <= old.From && old.To <= l.To })
	p.lacks = append(p.lacks[max(0, len(p.lacks)+1-maxLacks):], l)
}

// denied returns those of a job's units that are gone for good. All but f peers must lack them, but those may be voters that have
// yet to archive them. So f+1 must also have pruned them, or more gone on without them than liars and absentees can make.
func (s *scheduler) denied(j job, units []span) []span {
	units = s.refusedByMost(j, units)
	return common([][]span{s.lackedBy(s.faulty+1, j, units, isPruned), s.lackedBy(s.faulty+s.absent+1, j, units, isPassed)}, 1)
}

// refusedByMost returns those of a job's units that all but f peers have lately refused.
func (s *scheduler) refusedByMost(j job, units []span) []span {
	return s.lackedBy(len(s.order)-s.faulty, j, units, anyLack)
}

// lackedBy returns those of a job's units that at least so many peers have lately refused, in a way that counts.
func (s *scheduler) lackedBy(least int, j job, units []span, counts func(lack) bool) []span {
	var lacking [][]span
	for _, peer := range s.order {
		rest := units
		for _, l := range s.sources[peer].lacks {
			if l.job == j && counts(l) {
				rest = subtract(rest, l.span)
			}
		}
		lacking = append(lacking, without(units, rest))
	}
	return common(lacking, least)
}

// ban stops asking a peer that sent something false.
func (s *scheduler) ban(now time.Duration, peer int) {
	p := &s.sources[peer]
	p.open, p.window, p.speed, p.bannedUntil = nil, 1, 0, now+banFor
}

func (s *scheduler) banned(now time.Duration, peer int) bool {
	return now < s.sources[peer].bannedUntil
}

func (s *scheduler) reconnect(peer int) {
	if p := &s.sources[peer]; len(p.open) > 0 {
		p.open = nil
		p.measure(0)
	}
}

// mayHave returns a job's units less those that the peer has lately said that it lacks.
func (p *source) mayHave(now time.Duration, j job, units []span) []span {
	for _, l := range p.lacks {
		if l.job == j && now < l.until {
			units = subtract(units, l.span)
		}
	}
	return units
}

func (p *source) close(r *request) {
	p.open = slices.DeleteFunc(p.open, func(other *request) bool { return other == r })
}

func (p *source) measure(speed float64) {
	if math.IsInf(p.speed, 1) {
		p.speed = speed
	} else {
		p.speed = (p.speed + speed) / 2
	}
}
