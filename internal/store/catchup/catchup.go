// Package catchup brings a node that is behind up to date, and helps others.
//
// Joining finds the newest certified checkpoint and fetches it, with the feed's
// entries that restoring it needs. Backfill then fills the archive's holes with
// bodies, newest first. Both ask many peers at once and believe nothing that a
// certificate does not prove, so one honest peer that has the data is enough.
// Serving is rate-limited, and keeps nothing for a request once it is answered.
//
// A Service is a state machine: messages and time go in, and messages come out.
// Unless it is given turns it has no goroutine or clock, and the same calls give the same messages. It
// is safe for concurrent use, so that Handle, which hashes and reads the disk,
// can run on each peer's own reader goroutine. The other methods may wait for it.
package catchup

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	joining "tidewater/internal/core/join"
	"tidewater/internal/core/ledger"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// Config is what a Service is built from.
type Config struct {
	Genesis *protocol.Genesis
	Self    int
	Archive *archive.Archive
	// Send queues a message for a peer, and owns the bytes. It must not block
	// or call the Service, and it may lose the message. It is called from any
	// goroutine that calls the Service.
	Send func(to int, message []byte)
	// Fail is told of a certified checkpoint that cannot be read, or whose window the disk cannot take. It is called as Send is.
	Fail func(error)
	// Current reports whether a peer is connected, and runs a release after 0.6.0. If it is nil, all do. It is called as Send is.
	Current func(peer int) bool

	// Nonce must differ at every start: peers may still be answering the last process.
	Nonce uint64

	// ServeRate is the bytes a second served to all peers while the links have queues. Peers
	// get equal shares, of at most half. The default is 48 MiB. Free links raise it: see pace.
	ServeRate int
	// BackfillRate is the same for what backfill fetches. The default, 80 MiB, is about 260,000 transactions.
	BackfillRate int

	// Shrink, unless zero, divides the thresholds of size, so that a small feed reaches the code
	// behind them. It is for the simulator, and must be the same as every peer's archive.Options.Shrink.
	Shrink uint64

	// decode stands in for ledger.DecodeCheckpoint in tests.
	decode func([]byte) (*ledger.Checkpoint, error)
	// fault stands in for that of UseTurns in tests.
	fault func(peer int, err error)
}

func (c *Config) shrunk(threshold uint64) uint64 { return max(threshold/max(c.Shrink, 1), 1) }

// Status is a Service's progress, for logs and metrics.
type Status struct {
	Joining bool
	// Wanted counts the entries that the join still lacks, and Missing those
	// that backfill does.
	Wanted, Missing uint64
	// These are totals since the start.
	FetchedBytes, ServedBytes, BadAnswers uint64
	// Witnessed counts the positions whose signatures needed no check.
	Witnessed uint64
}

// Target is the checkpoint that a join is fetching. It is zero if none is chosen.
type Target struct {
	joining.Offer
	// Certificate is of its own block, and has been verified. It is nil for the node's own.
	Certificate *protocol.Certificate
	// Joined is nil until it is whole.
	Joined *Joined
}

// Service is one node's catch-up. Times are monotonic, from any origin.
type Service struct {
	config  Config
	server  *server
	pace    *pace
	errands *Errands     // or nil
	now     atomic.Int64 // Of the last Tick.
	// Backfill waits while yielding is set, and copies of reports while copiesYield is.
	yielding, copiesYield atomic.Bool

	mu        sync.Mutex
	scheduler *scheduler
	backfill  *backfill
	anchors   *anchors
	join      *join // Nil unless joining.
	status    Status
}

// New returns a Service that serves and backfills.
func New(config Config) *Service {
	config.ServeRate = cmp.Or(config.ServeRate, 48<<20)
	config.BackfillRate = cmp.Or(config.BackfillRate, 80<<20)
	if config.decode == nil {
		config.decode = ledger.DecodeCheckpoint
	}
	if config.Current == nil {
		config.Current = func(int) bool { return true }
	}
	p := new(pace)
	return &Service{config: config, pace: p, server: newServer(config, p), scheduler: newScheduler(config), backfill: newBackfill(config, p), anchors: newAnchors(config)}
}

// Offer makes a checkpoint available to peers, whenever the archive holds all of its window. The certificate
// must be of the checkpoint's own block. The newest few are kept, and their bytes must not change.
func (s *Service) Offer(now time.Duration, certificate *protocol.Certificate, checkpoint []byte) {
	s.server.offer(now, certificate, checkpoint)
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	s.server.uncertified = nil
}

// Passed says that the ledger goes on from a stored checkpoint of this size. Until then its log may
// refill a hole below that, so no peer is told that the node has gone on without those positions.
func (s *Service) Passed(size uint64) { s.server.passed.Store(size) }

// Awaited reports whether a peer has long been asking for a checkpoint, and the newest here lacks some of its window.
func (s *Service) Awaited(now time.Duration) bool { return s.server.awaited(now) }

// Join starts to look for a checkpoint at or above a height. Backfill pauses while
// one is fetched. If a join is under way, it only raises that height.
func (s *Service) Join(now time.Duration, lowest uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.join != nil {
		s.join.lowest = max(s.join.lowest, lowest)
		return
	}
	s.join = newJoin(s.config, s.scheduler, now)
	s.join.lowest = lowest
	s.advance(now)
}

// Recover starts a join that fetches only what the archive lacks of the window of the node's own
// checkpoint. If the peers cannot supply that, it goes on as Join does.
func (s *Service) Recover(now time.Duration, own *ledger.Checkpoint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.join = newJoin(s.config, s.scheduler, now)
	s.join.own = own
	s.join.window.fit(now, own, nil)
}

// Target describes what the join is fetching.
func (s *Service) Target(now time.Duration) Target {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.join == nil {
		return Target{}
	}
	return s.join.target(now)
}

// Outlook is what a joining node knows from agreement.
type Outlook struct {
	// Size is one that the final feed has reached.
	Size uint64
	// Base is the ledger's last final checkpoint, or nil. Its ledger.Legacy has the window up to there, even if the archive does not.
	Base *ledger.Checkpoint
	// AwaitNext has a join that has its checkpoint wait for a newer one, if it has a round left.
	AwaitNext bool
	// Unproven has the results of the blocks to fetch proofs of, in order: see proofs. Each block has entries.
	Unproven []protocol.Result
}

// Expect gives a join the latest outlook.
func (s *Service) Expect(now time.Duration, outlook Outlook) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.join != nil {
		s.join.outlook = outlook
		s.join.proofs.want(now, outlook.Unproven)
	}
}

// Pause says how much of the fetching of old data waits.
type Pause uint8

const (
	// PauseNothing ends a pause.
	PauseNothing Pause = iota
	// PauseMost spares small holes in the feed, since clients may await receipts in them.
	PauseMost
	// PauseAll spares nothing.
	PauseAll
)

// Yield pauses backfill and copies of reports, or ends the pause. A node that has just joined needs its
// processor and its links to reach the head, before the peers let go of the way there.
func (s *Service) Yield(pause Pause) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copiesYield.Store(pause != PauseNothing)
	s.yielding.Store(pause == PauseAll || pause != PauseNothing && count(s.backfill.wanted()) > s.config.shrunk(smallHoles))
}

// Cancel ends the join, if there is one.
func (s *Service) Cancel() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.join = nil
}

// Tick sends what is due. Call it every 10 to 100 ms.
func (s *Service) Tick(now time.Duration) {
	s.mu.Lock()
	s.now.Store(int64(now))
	paused := s.yielding.Load() && len(s.backfill.wanted()) > 0
	if s.pace.steer(now, paused); paused {
		s.backfill.budget = bucket{filled: now}
	}
	s.advance(now)
	s.judge(now)
	overdue := s.backfill.overdue(now)
	s.mu.Unlock()
	for _, h := range overdue {
		s.conclude(h)
	}
	s.settleDoubts(now)
}

// Connected says that a peer's connection is new, so earlier requests are lost.
func (s *Service) Connected(peer int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.scheduler.reconnect(peer)
	s.anchors.scheduler.reconnect(peer)
}

// Status reports progress.
func (s *Service) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := s.status
	status.ServedBytes, status.Missing = s.server.served.Load(), count(s.config.Archive.Missing())
	if j := s.join; j != nil {
		status.Joining, status.Wanted = true, count(j.window.wanted())
	}
	return status
}

func (s *Service) advance(now time.Duration) {
	var jobs []job
	if s.join != nil {
		jobs = s.join.advance(now, s.scheduler)
	}
	if jobs == nil && !s.yielding.Load() {
		jobs = []job{s.backfill}
	}
	s.scheduler.run(now, jobs...)
}

// Handle takes a message from a peer, and keeps the bytes. It may read the
// disk. An error means that the peer is faulty, and is only for logging: the
// Service stops asking that peer for a while.
func (s *Service) Handle(now time.Duration, from int, data []byte) error {
	if from < 0 || from >= s.config.Genesis.N() || from == s.config.Self {
		return fmt.Errorf("catch-up message from %d, which is not a peer", from)
	}
	decoded, err := decode(data)
	switch m := decoded.(type) {
	case *ask, *getChunk, *getEntries, *getDigest:
		return s.handleRequest(now, from, m)
	case *offers:
		err = s.handleOffers(from, m)
	case *refusal:
		s.mu.Lock()
		s.scheduler.refused(now, from, m)
		s.anchors.scheduler.refused(now, from, m)
		s.mu.Unlock()
		s.testify(now, from, m.id, nil)
	case *digest:
		s.testify(now, from, m.id, &m.sum)
	case *abridged:
		return s.handleAnswer(now, from, m.id, m, len(data))
	case *chunk:
		return s.handleAnswer(now, from, m.id, m, len(data))
	case *bundlePages:
		return s.handleAnswer(now, from, m.id, m, len(data))
	case *entries:
		return s.handleAnswer(now, from, m.id, m, len(data))
	}
	return s.handled(now, from, err)
}

// later does work that is a peer's to answer for, in a turn if there are turns.
func (s *Service) later(peer int, work func() error) {
	if s.errands != nil {
		s.errands.start(peer, work)
	} else if err := work(); err != nil && s.config.fault != nil {
		s.config.fault(peer, err)
	}
}

// since returns the time for work that may have waited for a turn.
func (s *Service) since(came time.Duration) time.Duration {
	if s.errands == nil {
		return came
	}
	return max(came, time.Duration(s.now.Load()))
}

func (s *Service) handleRequest(now time.Duration, from int, request message) error {
	serve := func() error {
		if answer := s.server.answer(s.since(now), from, request); answer != nil {
			s.config.Send(from, answer)
		}
		return nil
	}
	_, old := request.(*getDigest)
	if m, ok := request.(*getEntries); old || ok && m.bodies {
		return s.errands.run(from, answerBytes, serve)
	}
	return serve()
}

// handled bans the sender of a false message, and sends what is due.
func (s *Service) handled(now time.Duration, from int, err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	// An honest answer may outrun the handover that it needs.
	if err != nil && !errors.Is(err, protocol.ErrUnknownCommittee) {
		s.ban(now, from)
		err = fmt.Errorf("catch-up message from operator %d: %w", from, err)
	}
	s.advance(now)
	return err
}

// ban needs the lock.
func (s *Service) ban(now time.Duration, peer int) {
	s.status.BadAnswers++
	s.scheduler.ban(now, peer)
	s.anchors.scheduler.ban(now, peer)
}

func (s *Service) handleOffers(from int, m *offers) error {
	s.mu.Lock()
	j := s.join
	expected := j != nil && j.expect(from)
	s.mu.Unlock()
	if !expected {
		return nil
	}
	if err := j.verifyOffers(m); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	j.peers[from].offers = m.list
	j.window.heard.Add(from)
	return nil
}

var errWrongAnswer = errors.New("the answer does not match the request")

// handleAnswer checks an answer outside the lock. One that was not asked for
// costs nothing: it may be for a request made before a restart.
func (s *Service) handleAnswer(now time.Duration, from int, id uint64, m message, size int) error {
	s.mu.Lock()
	if r := s.anchors.scheduler.arrive(now, from, id); r != nil {
		s.mu.Unlock()
		return s.handleWaymark(now, from, r, m, size)
	}
	r := s.scheduler.arrive(now, from, id)
	old := r != nil && r.job == job(s.backfill)
	if old {
		s.backfill.unchecked++
	}
	s.mu.Unlock()
	_, bundled := m.(*bundlePages)
	finish := func(m message, err error) error {
		var end uint64
		switch {
		case err != nil:
		case bundled:
			end, err = s.takeBundles(from, r.span, m.(*entries))
		default:
			end, err = r.job.check(r.span, m)
		}
		now := s.since(now)
		s.mu.Lock()
		if old {
			s.backfill.unchecked--
		}
		if r.arrived = err == nil; r.arrived { // Otherwise it is as good as lost.
			s.status.FetchedBytes += uint64(size)
			r.job.accept(now, m)
			s.scheduler.answered(now, from, r, end, size)
		} else if unproved, ok := errors.AsType[unproved](err); ok {
			s.scheduler.refused(now, from, &refusal{r.id, protocol.Code(unproved), r.span})
			err = nil
		}
		s.mu.Unlock()
		return s.handled(now, from, err)
	}
	take := func() error {
		m, err := s.unpack(r, m)
		if pages, ok := m.(*entries); ok && err == nil && s.await(now, from, pages, func(verdict error) error { return finish(m, verdict) }) {
			return nil
		}
		return finish(m, err)
	}
	switch {
	case r == nil:
		return s.handled(now, from, nil)
	case old:
		return s.errands.run(from, size, take)
	}
	return take()
}

// unpack turns the short forms of entries into the full one.
func (s *Service) unpack(r *request, m message) (message, error) {
	switch answer := m.(type) {
	case *bundlePages:
		if r.job != job(s.backfill) {
			return nil, errWrongAnswer
		}
		return answer.unpack(s.config.Genesis.Network())
	case *abridged:
		return answer.expand(r.span)
	}
	return m, nil
}
