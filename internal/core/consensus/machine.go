package consensus

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/core/standing"
	"tidewater/protocol"
)

// Machine is one operator's part in agreement. Call Restore for each stored
// record, then Start, then Tick at least once a tick. Every now is read from one
// monotonic clock.
type Machine struct {
	genesis *protocol.Genesis
	self    int
	key     *protocol.PrivateKey
	host    Host
	tick    time.Duration
	now     time.Duration

	// committee is the latest that Succeed has given, and key this operator's in it.
	committee *protocol.Genesis
	// change is approved and waits, since changeAt, for a block to name it.
	change   *protocol.Change
	changeAt time.Duration

	firstEdition protocol.Edition

	// Durable state, with the blocks and commit certificates of the chain.
	promises promises
	promised bool // they have been stored, so the disk is not Blank
	high     *Prepared
	opening  *Opening // the highest held, or nil

	view     viewState
	chain    chain
	prepares tally[Name]
	commits  tally[protocol.Commit]
	peers    []peerState // this operator's own entry holds what it last signed
	pace     pace
	standing *standing.Table
	repair   repair
	startup  *startup // nil once the exchange is over
	nonce    uint64   // of the latest exchange
	greeted  uint64   // the height of the highest certificate when it ended
	// votesFrom is the first view in which no earlier process can have voted with this key.
	votesFrom uint64
	exchanged *startup // the exchange that gave votesFrom
	leases    leases
	relays    relays

	keepFrom        uint64 // see KeepFrom
	onlyCheckpoints bool   // see CommitOnlyCheckpoints
	knownToHaveRun  bool   // see MarkHasRun
	keyHasRun       bool   // see MarkKeyHasRun

	renewableAt time.Duration // when few enough disks were last stale
	viewChanges uint64
	deposed     uint64
	conflicts   []Conflict
	err         error
	// changed is set by whatever may let the machine order, finalize or vote.
	changed bool

	// What Needs reads.
	sharedHigh  atomic.Pointer[Prepared]
	sharedFinal atomic.Uint64
}

// peerState is all that is kept about one operator, apart from counted votes.
type peerState struct {
	prepare *Prepare
	commit  *Commit
	pledge  *Pledge

	wish     uint64
	wishedAt time.Duration
	// renewal is the view that its last Renew leads to.
	renewal   uint64
	renewalAt time.Duration

	service  budget // for answering it
	renewals budget
	// renewing is one more than the view that it was granted a renewal of.
	renewing uint64
	// asked is one more than the last view that it asked to have renewed, at askedAt.
	asked   uint64
	askedAt time.Duration
	// progress is the last that it sent, at progressAt.
	progress   Progress
	progressAt time.Duration
	// abreastAt is when it last said that it was in this node's view.
	abreastAt time.Duration
	word      word

	tenant tenancy
	// lease has the views in which it vouches for this process.
	lease views

	// hungUpAt is the time of the peer's last Disconnected, or zero while the
	// peer is connected.
	hungUpAt time.Duration
}

// New returns a machine that knows only the genesis block.
func New(config Config, host Host) *Machine {
	g := config.Genesis
	m := &Machine{
		genesis:   g,
		committee: g,
		self:      config.Self,
		key:       config.Key,
		host:      host,
		standing:  config.Standing,
		tick:      g.Params.Tick.Duration(),
		prepares:  newTally[Name](g),
		commits:   newTally[protocol.Commit](g),
		peers:     make([]peerState, g.N()),
		nonce:     config.Nonce,
		keepFrom:  math.MaxUint64,
		startup:   &startup{answers: make([]*Answer, g.N())},
	}
	if config.Nonce == 0 {
		m.nonce = rand.Uint64()
	}
	m.firstEdition = config.FirstEdition
	m.leases = leases{process: m.nonce}
	m.begin(0)
	m.chain = newChain(m.tick, limitsShrunkBy(config.Shrink))
	m.repair.wanted = map[protocol.Hash]bool{}
	m.setHigh(&Prepared{Name: GenesisBlock(g.N()).Name()})
	return m
}

// KeepFrom has Start keep the blocks from a height below its base, since that is where peers can join.
func (m *Machine) KeepFrom(height uint64) { m.keepFrom = height }

// Start begins following from base, a final block whose state the host holds
// (nil means the genesis block). Restored blocks above it are handed over again
// before Start returns.
func (m *Machine) Start(now time.Duration, base *Block) {
	if base == nil {
		base = GenesisBlock(m.genesis.N())
	}
	m.now = now
	number := m.high.View
	if m.opening != nil {
		number = max(number, m.opening.View)
	}
	m.begin(number)
	m.pace.tickedAt = now
	m.startup.high = m.high.Rank
	m.rebase(base, min(m.keepFrom, base.Height))
	m.advance()
	m.host.Broadcast(&Claim{m.leases.process})
	m.ask()
}

// Jump continues from b, a final block whose state the host has installed. Final
// blocks above it are handed over, again if need be. The certificate, which may
// be nil, is that of b or of a descendant, and the host has verified it.
// Older blocks are kept for peers until Records says otherwise.
func (m *Machine) Jump(now time.Duration, b *Block, c *protocol.Certificate) {
	m.now = now
	if c != nil {
		m.adoptFinal(c)
	}
	m.rebase(b, m.chain.checkpoint)
	m.advance()
}

// Prove takes a commit certificate that the host has verified. Its source may have kept it from all
// other peers. If its block is held, it counts even beside a higher one, whose chain may be lacking.
func (m *Machine) Prove(now time.Duration, certificate *protocol.Certificate) {
	c := &m.chain
	if m.err != nil {
		return
	}
	m.now = now
	if m.adoptFinal(certificate); c.open[certificate.Block] == nil {
		return
	}
	byHeight := func(c *protocol.Certificate, height uint64) int { return cmp.Compare(c.Result.Height, height) }
	if i, known := slices.BinarySearchFunc(c.pending, certificate.Result.Height, byHeight); !known {
		c.pending, m.changed = slices.Insert(c.pending, i, certificate), true
	}
	m.advance()
}

// Contradicts reports whether b is higher than the last final block but takes
// less of some lane. Such a block cannot descend from the final one, which
// reveals a second history without the blocks in between.
func (m *Machine) Contradicts(b *Block) bool {
	final := m.chain.final()
	for lane, tip := range b.Cut {
		if b.Height > final.Height && tip.Height < final.Cut[lane].Height {
			return true
		}
	}
	return false
}

// Needs reports whether a message could still matter, so that a reader can drop
// late votes without checking their signatures. It is safe on any goroutine.
func (m *Machine) Needs(message Message) bool {
	switch message := message.(type) {
	case *Prepare:
		return message.Above(m.sharedHigh.Load().Rank)
	case *Prepared:
		return message.Above(m.sharedHigh.Load().Rank)
	case *Commit:
		return message.Result.Height > m.sharedFinal.Load()
	case *Finalized:
		return message.Certificate.Result.Height > m.sharedFinal.Load()
	}
	return true
}

// Step takes a message from another operator. It must have passed Verify.
func (m *Machine) Step(now time.Duration, from int, message Message) {
	if m.err != nil || from == m.self {
		return
	}
	m.now = now
	switch message := message.(type) {
	case *Proposal:
		m.onProposal(from, message)
	case *Prepare:
		m.onPrepare(from, message)
	case *Commit:
		m.onCommit(from, message)
	case *Prepared:
		m.adoptHigh(message)
	case *Finalized:
		m.adoptFinal(message.Certificate)
	case *Wish:
		m.onWish(from, message.Next)
	case *Renew:
		m.onRenew(from, message.View)
	case *Timeout:
		m.onTimeout(from, message)
	case *Opening:
		m.onOpening(from, message)
	case *Rejoin:
		m.onRejoin(from, message)
	case *Progress:
		m.onProgress(from, message)
	case *Fetch:
		m.onFetch(from, message)
	case *Blocks:
		m.onBlocks(from, message)
	case *Ask:
		m.onAsk(from, message)
	case *Answer:
		m.onAnswer(from, message)
	case *Claim:
		m.onClaim(from, message)
	case *Lease:
		m.onLease(from, message)
	case *Relay:
		m.onRelay(from, message)
	case *Change:
		m.Offer(now, message.Change)
	}
	m.advance()
}

// Tick proposes, judges the leader, and repeats whatever may have been lost.
func (m *Machine) Tick(now time.Duration) {
	if m.err != nil {
		return
	}
	m.now = now
	m.view.mayPropose, m.changed = true, true
	m.advance()
	m.ask()
	m.judge()
	m.grantRenewals()
	m.timeOutIfWanted()
	m.advance()
	m.claimAgain()
	m.askRelays()
	m.requestRenewal()
	if m.tooManyStale() == nil {
		m.renewableAt = now
	}
	m.fetchGaps()
	m.resendIfStalled()
}

// Retry says that a Check which returned Wait, or a Propose that failed, may now have an answer.
func (m *Machine) Retry(now time.Duration) {
	m.now, m.changed, m.view.mayPropose = now, true, true
	m.advance()
}

// Executed gives the result of a block that Host.Certified handed over. The
// bodies of its output must have been stored.
func (m *Machine) Executed(now time.Duration, block protocol.Hash, result protocol.Result) {
	m.now = now
	if e := m.chain.find(block); e != nil && e.ordered {
		e.result = &result
		m.chain.executed = e.Height
		m.commit()
		m.advance()
	}
}

// CommitOnlyCheckpoints holds back, or lets go, the commits of blocks that take no
// checkpoint. While enough operators hold them back, the next block to get a
// certificate is one that a laggard can join from.
func (m *Machine) CommitOnlyCheckpoints(only bool) {
	m.changed, m.onlyCheckpoints = m.changed || only != m.onlyCheckpoints, only
}

// advance does all that the state allows. Handlers only record what they learn,
// so no step here runs inside another.
func (m *Machine) advance() {
	m.vouch()
	for m.changed && m.err == nil {
		m.changed = false
		m.follow()
		m.prepare()
		m.propose()
		m.commit()
	}
}

// Status returns a snapshot for monitoring.
func (m *Machine) Status() Status {
	return Status{
		View:        m.view.number,
		Leader:      m.leader(),
		Certified:   m.high.Rank,
		Executed:    m.chain.executed,
		Final:       m.chain.finalHeight(),
		Edition:     m.finalEdition(),
		Starting:    m.startup != nil,
		Stale:       m.past() == Lost,
		WasStale:    m.promises.amnesia > 0,
		Voting:      m.mayVote(),
		Behind:      m.repair.behind,
		KeyNotNew:   m.awaitsHistory(),
		Awaited:     m.awaited(),
		Deadlocked:  m.deadlocked(),
		Lag:         m.pace.lag,
		Allowance:   m.allowance(),
		Blame:       m.pace.blame,
		ViewChanges: m.viewChanges,
		Deposed:     m.deposed,
		Conflicts:   m.conflicts[:len(m.conflicts):len(m.conflicts)],
		Err:         m.err,
	}
}

// Newest returns the highest block that the leader is known to have proposed in this view, or nil.
func (m *Machine) Newest() *Block {
	if e := m.view.proposed[m.view.top]; e != nil {
		return e.Block
	}
	return nil
}

// Watermarks returns those of the highest blocks that have been proposed, prepared here and certified.
func (m *Machine) Watermarks() (proposed, prepared, certified protocol.Stamp) {
	certified = m.chain.tip().Watermark()
	of := func(e *entry) protocol.Stamp {
		if e == nil {
			return certified
		}
		return max(e.Watermark(), certified)
	}
	prepared = of(m.chain.find(m.promises.prepared.Block))
	return max(of(m.view.proposed[m.view.top]), prepared), prepared, certified
}

func (m *Machine) leader() int { return Leader(m.genesis, m.view.number) }

// budget rations something to a steady rate, with a burst.
type budget struct{ spentUntil time.Duration }

// allows reports whether no more than burst is still being paid off.
func (b *budget) allows(now, burst time.Duration) bool { return b.spentUntil-now <= burst }

func (b *budget) spend(now, cost time.Duration) { b.spentUntil = max(b.spentUntil, now) + cost }

// Head returns the highest result that is known to be final, though its block may be lacking.
func (m *Machine) Head() protocol.Result {
	if m.chain.latest == nil {
		return protocol.Result{}
	}
	return m.chain.latest.Result
}
