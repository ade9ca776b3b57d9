package catchup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

const (
	askEvery = 200 * time.Millisecond
	// awaitSupport is how long to wait for f+1 peers to make one offer before trying
	// one with fewer, and patience how long each such offer may take.
	awaitSupport = 500 * time.Millisecond
	patience     = 2 * time.Second
	// stallAfter is how long a round may get nothing before another is tried.
	stallAfter = 5 * time.Second
	// maxRounds bounds the moves to a newer checkpoint. Each round is shorter
	// than the last unless fetching is no faster than the feed.
	maxRounds = 4
	// maxEarlyEntries bounds what is fetched before a checkpoint tells its window.
	maxEarlyEntries = 1 << 20
	// maxDoubtfulBytes bounds a checkpoint that only liars may be offering. Its length
	// is just their claim until the whole is in memory.
	maxDoubtfulBytes = 256 << 20
	// maxRemembered bounds the verified results of a join.
	maxRemembered = 256
)

// Joined is all that ledger.Restore needs.
type Joined struct {
	// Certificate is of the checkpoint's own block. It is nil for the one that was given to Recover.
	Certificate *protocol.Certificate
	Checkpoint  *ledger.Checkpoint
	// Proofs has what the peers gave for Outlook.Unproven, in order, and last the checkpoint's.
	Proofs []*Proof

	runs    []run
	archive *archive.Archive
}

// Window is the checkpoint's ledger.Window. It reads from the archive what was
// not fetched. If that proves damaged it fails, and a new Join fetches it.
func (j *Joined) Window(from, to uint64) ([]protocol.Entry, error) {
	const mostFromDisk = 1 << 18
	if i := after(j.runs, from); i < len(j.runs) {
		run := &j.runs[i]
		if run.From <= from {
			loaded, err := run.inMemory()
			if err != nil {
				return nil, err
			}
			return loaded.entries(from, min(to, run.To), j.Checkpoint.Remembered()), nil
		}
		to = min(to, run.From)
	}
	return j.archive.Entries(from, min(to, from+mostFromDisk))
}

// join works in rounds. Each fetches one checkpoint and what its window lacks.
// The feed moves on meanwhile, so a newer checkpoint then starts another round,
// which needs only the entries since the last.
type join struct {
	config Config
	lowest uint64
	peers  []joinPeer
	asked  time.Duration
	window *window
	proofs *proofs
	// own is the node's last checkpoint, while only its window is being fetched. No round begins meanwhile.
	own *ledger.Checkpoint

	outlook Outlook
	// stored is a size of the feed that peers have had the time to store, and seen the one that they will have next.
	stored, seen uint64

	// The round: checkpoint is nil between rounds, and decoded until it is whole.
	checkpoint *checkpoint
	decoded    *ledger.Checkpoint
	started    time.Duration // Of the round, or of the wait for one.
	rounds     int           // Finished.
	finished   bool

	verifiedMu sync.Mutex
	verified   map[protocol.Result]*protocol.Certificate
}

type joinPeer struct {
	offers   []*offer
	owed     int // Answers to asks. Others are dropped unchecked.
	failures int // Rounds given up in which it made the offer.
}

func newJoin(config Config, s *scheduler, now time.Duration) *join {
	w := newWindow(config)
	return &join{
		config: config, peers: make([]joinPeer, config.Genesis.N()), asked: now - askEvery, window: w, proofs: newProofs(w, s), started: now,
		verified: map[protocol.Result]*protocol.Certificate{},
	}
}

func (j *join) expect(peer int) bool {
	p := &j.peers[peer]
	if p.owed == 0 {
		return false
	}
	p.owed--
	return true
}

// verifyOffers runs outside the Service's lock.
func (j *join) verifyOffers(m *offers) error {
	for _, o := range m.list {
		result := o.certificate.Result
		if !result.HasCheckpoint() {
			return errors.New("the offered block took no checkpoint")
		}
		o.claim = sha256.Sum256(o.appendClaim(result.Append(nil)))
		j.verifiedMu.Lock()
		known := j.verified[result]
		j.verifiedMu.Unlock()
		if known != nil {
			o.certificate = known
			continue
		}
		if err := o.certificate.Verify(j.config.Genesis); err != nil {
			return fmt.Errorf("the offer at height %d: %w", result.Height, err)
		}
		j.verifiedMu.Lock()
		if len(j.verified) >= maxRemembered {
			clear(j.verified)
		}
		j.verified[result] = o.certificate
		j.verifiedMu.Unlock()
	}
	return nil
}

// target describes the checkpoint that is being fetched.
func (j *join) target(now time.Duration) (t Target) {
	switch c := j.checkpoint; {
	case j.own != nil:
		t.Height, t.Time, t.Own = j.own.Block.Height, j.own.Time, true
	case c != nil:
		t.Certificate, t.Height, t.Time = c.certificate, c.height(), c.certificate.Result.Time
		t.Vouched, t.Progress = c.makers() > j.config.Genesis.F(), c.progress
	default:
		return t
	}
	t.Progress, t.Whole, t.Proved = max(t.Progress, j.window.progress), j.done(), j.proofs.over()
	switch {
	case t.Whole:
		t.Joined, t.Progress = j.result(), max(t.Progress, j.proofs.progress)
	case j.decoded != nil && j.window.whole():
		t.Progress = now // it awaits the next by choice
	}
	return t
}

func (j *join) done() bool {
	if j.own != nil {
		return j.finished && j.own.Block.Height >= j.lowest
	}
	return j.finished && j.checkpoint.height() >= j.lowest
}

func (j *join) result() *Joined {
	joined := &Joined{Checkpoint: j.own, runs: slices.Clone(j.window.runs), archive: j.config.Archive}
	if j.own == nil {
		joined.Certificate, joined.Checkpoint, joined.Proofs = j.checkpoint.certificate, j.decoded, j.proofs.list()
	}
	return joined
}

// advance moves the join on, and returns the jobs to run.
func (j *join) advance(now time.Duration, s *scheduler) []job {
	if j.ask(now, s); j.done() {
		return []job{j.proofs}
	}
	best, support := j.best(now, s)
	trusted := support > j.config.Genesis.F()
	if j.own != nil && j.reviewOwn(s, best) {
		return []job{j.window}
	}
	if j.checkpoint != nil {
		if j.review(now, s, best, trusted); j.checkpoint == nil { // that may have counted against the best offer's makers
			best, support = j.best(now, s)
			trusted = support > j.config.Genesis.F()
		}
	}
	if j.checkpoint == nil && best != nil && (trusted || now-j.started >= awaitSupport) {
		j.checkpoint, j.started = newCheckpoint(best, len(j.peers), now), now
		j.proofs.checkpoint = best.certificate
		// The window's start is not known yet, but it will take in what follows an earlier one's.
		if j.rounds > 0 {
			size := best.certificate.Result.Size
			j.window.bounds = lastPart(span{From: min(j.window.bounds.To, size), To: size}, j.config.shrunk(maxEarlyEntries))
		}
	}
	if j.checkpoint == nil {
		return nil
	}
	for peer, p := range j.peers {
		if slices.ContainsFunc(p.offers, func(o *offer) bool { return o.claim == j.checkpoint.claim }) {
			j.checkpoint.peers[peer] = true
		}
	}
	// The next checkpoint's window will take in all that becomes final until then.
	if j.window.ahead = 0; j.outlook.AwaitNext && j.decoded != nil {
		j.window.ahead = j.stored
	}
	return []job{j.checkpoint, j.proofs, j.window}
}

// reviewOwn reports whether to go on with the node's own checkpoint. To leave it for a later one
// gives up the blocks in its log, so silence is no reason: the peers must say that they lack the window.
func (j *join) reviewOwn(s *scheduler, best *offer) bool {
	height, lacking := j.own.Block.Height, j.window.wanted()
	later := best != nil && best.height() > height
	if j.finished = len(lacking) == 0; height < j.lowest || later && len(s.denied(j.window, lacking)) > 0 {
		j.own, j.finished = nil, false
	}
	return j.own != nil
}

func (j *join) ask(now time.Duration, s *scheduler) {
	if now-j.asked < askEvery {
		return
	}
	j.asked, j.stored, j.seen = now, j.seen, j.outlook.Size
	for _, peer := range s.order {
		if !s.banned(now, peer) {
			j.peers[peer].owed = min(j.peers[peer].owed+1, 4)
			j.config.Send(peer, encode(&ask{}))
		}
	}
}

// best returns the offer to try, and how many peers make it. It prefers the
// newest offer that f+1 peers make, since one of them is honest and the chunks'
// hashes are true. Otherwise it prefers the peers that have failed the fewest
// rounds, so liars cannot starve an honest offer.
func (j *join) best(now time.Duration, s *scheduler) (best *offer, support int) {
	makers := map[protocol.Hash]int{}
	each := func(visit func(peer int, o *offer)) {
		for peer, p := range j.peers {
			for i, o := range p.offers {
				repeat := slices.ContainsFunc(p.offers[:i], func(earlier *offer) bool { return earlier.claim == o.claim })
				if o.height() >= j.lowest && !repeat && !s.banned(now, peer) {
					visit(peer, o)
				}
			}
		}
	}
	each(func(_ int, o *offer) { makers[o.claim]++ })
	var bestRank []int64
	each(func(peer int, o *offer) {
		rank := []int64{0, -int64(j.peers[peer].failures), int64(o.height()), int64(makers[o.claim])}
		if makers[o.claim] > j.config.Genesis.F() {
			rank[0], rank[1] = 1, 0
		} else if o.length > maxDoubtfulBytes || o.certificate.Forgeable(j.config.Genesis) {
			return
		}
		if slices.Compare(rank, bestRank) > 0 {
			best, support, bestRank = o, makers[o.claim], rank
		}
	})
	return best, support
}

// review ends the round if it is complete or hopeless.
func (j *join) review(now time.Duration, s *scheduler, best *offer, trusted bool) {
	c := j.checkpoint
	if j.decoded == nil && len(c.lacking) == 0 && !j.assemble(now) {
		for peer, made := range c.peers {
			if made {
				s.ban(now, peer)
			}
		}
		j.endRound()
		return
	}
	newer := trusted && best.height() > c.height()
	switch {
	case c.height() < j.lowest:
		j.endRound()
	case j.decoded == nil:
		j.reviewChunks(now, best, trusted)
	case !j.window.whole():
		// Peers may have pruned this window, and hold a later one's.
		idle := now - j.window.progress
		if newer && idle >= patience || idle >= stallAfter && best != nil && best.height() > c.height() {
			j.endRound()
		} else if idle >= stallAfter && c.makers() <= j.config.Genesis.F() {
			j.failRound()
		}
	case newer && j.rounds+1 < maxRounds:
		j.rounds++
		j.endRound()
	case !j.outlook.AwaitNext || j.rounds+1 == maxRounds:
		j.finished = true
	}
}

// reviewChunks gives up a checkpoint whose chunks do not come. One that only
// liars may be offering also gets a deadline, as they could trickle it for ever.
func (j *join) reviewChunks(now time.Duration, best *offer, trusted bool) {
	c, failures := j.checkpoint, 0
	for peer, made := range c.peers {
		if made {
			failures = max(failures, j.peers[peer].failures)
		}
	}
	doubtful := c.makers() <= j.config.Genesis.F()
	rival := best != nil && best.claim != c.claim
	if now-c.progress >= stallAfter || doubtful && (rival && trusted || now-j.started >= patience<<min(failures, 6)) {
		j.failRound()
	}
}

// failRound ends the round, and counts that against the peers that made its offer.
func (j *join) failRound() {
	for peer, made := range j.checkpoint.peers {
		if made {
			j.peers[peer].failures++
		}
	}
	j.endRound()
}

func (j *join) endRound() { j.checkpoint, j.decoded, j.finished = nil, nil, false }

// assemble joins the chunks, and reports whether they are the certified checkpoint.
func (j *join) assemble(now time.Duration) bool {
	c := j.checkpoint
	data := slices.Concat(c.parts...)
	c.parts = nil
	if ledger.HashCheckpoint(data) != c.certificate.Result.Checkpoint {
		return false
	}
	decoded, err := j.config.decode(data)
	if err != nil {
		if j.config.Fail != nil {
			j.config.Fail(fmt.Errorf("the network's checkpoint needs a later release of tidewater: %w", err))
		}
		return false
	}
	j.decoded = decoded
	j.window.fit(now, decoded, j.outlook.Base)
	return true
}
