package consensus

import (
	"time"

	"tidewater/protocol"
)

const (
	// Votes can outrun their block, so a block is missed for a while before it is fetched.
	fetchDelay    = 30 * time.Millisecond
	fetchInterval = 150 * time.Millisecond
	fetchSources  = 2
	// A final block that stays missing for giveUpTime is taken to be pruned.
	giveUpTime = 1500 * time.Millisecond

	// Each peer may have serviceBurst of requests outstanding, at these prices.
	serviceBurst = 200 * time.Millisecond
	requestCost  = 10 * time.Millisecond
	blockCost    = 250 * time.Microsecond
)

// repair is the state of fetching and resending.
type repair struct {
	// oldest is for the gap that holds up the host, newest for the gap under the
	// highest certificate, and proposal for the gap that holds up voting.
	oldest, newest, proposal search
	// wanted has the blocks asked for, and whether each is certified.
	wanted map[protocol.Hash]bool
	source int

	behind bool

	finalAt, resentAt time.Duration
	// headAt is when it last learned of a higher final block, and timelyAt when it last held one, of those that were recent.
	headAt, timelyAt time.Duration
}

// search is a standing attempt to fill one kind of gap.
type search struct {
	gap            gap
	since, askNext time.Duration
}

func (r *repair) restart(now time.Duration) {
	r.oldest, r.behind, r.finalAt, r.timelyAt = search{}, false, now, now
}

// due notes the current gap, and reports whether it is time to ask for it.
func (s *search) due(now time.Duration, missing gap) bool {
	if s.gap == (gap{}) {
		s.askNext = now + fetchDelay
	}
	if s.gap != missing {
		s.gap, s.since = missing, now
	}
	if missing == (gap{}) || now < s.askNext {
		return false
	}
	s.askNext = now + fetchInterval
	return true
}

func (m *Machine) fetchGaps() {
	c, r := &m.chain, &m.repair
	var oldest, newest gap
	if len(c.awaited) > 0 {
		_, oldest, _ = c.trace(c.awaited[0].Block, c.awaited[0].Height)
		_, newest, _ = c.trace(m.high.Block, m.high.Height)
	}
	if len(c.pending) > 0 {
		_, oldest, _ = c.trace(c.pending[0].Block, c.pending[0].Result.Height)
		if c.latest.Result.Height > m.high.Height {
			_, newest, _ = c.trace(c.latest.Block, c.latest.Result.Height)
		}
	}
	if r.oldest.due(m.now, oldest) {
		m.fetch(oldest, true)
	}
	if r.newest.due(m.now, newest) && newest != oldest {
		m.fetch(newest, true)
	}
	if r.proposal.due(m.now, m.view.missing) {
		m.fetch(m.view.missing, false)
	}

	r.behind = len(c.pending) > 0 && (!c.reaches(oldest.height) || m.now-r.oldest.since > giveUpTime+m.pace.slack)
}

// fetch asks the next few peers in turn, passing over silent ones unless all are.
// An uncertified block is asked of the leader too, who may be alone in having it.
func (m *Machine) fetch(missing gap, certified bool) {
	r := &m.repair
	// While recent blocks become final, one that is out of reach takes a checkpoint instead. Once they stop, there may be no other.
	if anyDistance := certified && m.now-r.headAt >= m.resendInterval(); !anyDistance && !m.chain.reaches(missing.height) {
		return
	}
	if len(r.wanted) >= maxWanted {
		clear(r.wanted)
	}
	r.wanted[missing.hash] = r.wanted[missing.hash] || certified
	request := &Fetch{Block: missing.hash, Above: m.chain.tip().Height}
	if missing.height <= request.Above {
		request.Above = m.chain.final().Height
	}
	if !certified && m.leader() != m.self {
		m.host.Send(m.leader(), request)
	}
	n := m.genesis.N()
	for tried, asked := 0, 0; asked < fetchSources; tried++ {
		r.source = (r.source + 1) % n
		if r.source != m.self && (tried >= n || m.silence(r.source) <= m.silenceLimit()) {
			m.host.Send(r.source, request)
			asked++
		}
	}
}

// serves reports whether a peer's request is within its ration, and charges for it.
func (m *Machine) serves(peer int) bool {
	service := &m.peers[peer].service
	if !service.allows(m.now, serviceBurst) {
		return false
	}
	service.spend(m.now, requestCost)
	return true
}

func (m *Machine) onFetch(from int, request *Fetch) {
	e := m.chain.find(request.Block)
	if e == nil || e.Height <= request.Above || !m.serves(from) {
		return
	}
	reply := &Blocks{Chain: []*Block{e.Block}}
	for room := MaxMessage - blockHeaderSize - e.size(); len(reply.Chain) < maxFetchBlocks; {
		parent := m.chain.find(e.Parent)
		if parent == nil || parent.Height <= request.Above || !follows(e.Block, parent.Block, parent.hash) {
			break
		}
		if room -= parent.size(); room < 0 {
			break
		}
		e, reply.Chain = parent, append(reply.Chain, parent.Block)
	}
	m.peers[from].service.spend(m.now, blockCost*time.Duration(len(reply.Chain)))
	m.host.Send(from, reply)
}

// onBlocks takes a chain only if it starts at a hash that was asked for, so a
// forged reply takes no room and cannot displace a true one.
func (m *Machine) onBlocks(from int, reply *Blocks) {
	r := &m.repair
	hash := reply.Chain[0].Hash()
	certified, ok := r.wanted[hash]
	if !ok {
		if b := reply.Chain[0]; from == m.leader() && b.View == m.view.number {
			m.admit(b, hash) // it comes ahead of its Proposal: see Host.Send
		}
		return
	}
	delete(r.wanted, hash)
	for _, s := range []*search{&r.oldest, &r.newest, &r.proposal} {
		if s.gap.hash == hash {
			s.askNext = m.now
		}
	}
	for _, b := range reply.Chain {
		if certified && b.Height > m.chain.final().Height {
			m.chain.insert(b, hash).certified = true
		} else if certified || !m.admit(b, hash) {
			break
		}
		hash = b.Parent
	}
	m.changed = true
}

func (m *Machine) resendInterval() time.Duration { return baseSilence + patienceTicks*m.tick }

// recent reports whether a certificate shows that the network goes on. Liars whom the
// quorum needs can keep hundreds to themselves, and let them out one by one during a halt.
func (m *Machine) recent(c *protocol.Certificate) bool {
	return (m.host.Clock() - c.Result.Time).Duration() <= protocol.MaxLag.Duration()+m.pace.rest
}

// resendIfStalled repeats this operator's latest messages while nothing recent becomes
// final. The latest are enough: a vote for a block stands for its ancestors.
func (m *Machine) resendIfStalled() {
	r := &m.repair
	if m.now-max(r.timelyAt, r.resentAt) < m.resendInterval()+m.pace.rest {
		return
	}
	r.resentAt = m.now
	if m.promises.timedOut > m.view.number && m.view.timeout == nil {
		// The last one was signed before a restart, or in an earlier view.
		m.signTimeout(m.promises.timedOut)
	}
	m.resend(m.host.Broadcast)
}

// Connected sends a peer what it may have lost with its last connection.
func (m *Machine) Connected(peer int) {
	m.peers[peer].hungUpAt = 0
	if m.err != nil || peer == m.self || len(m.chain.finals) == 0 {
		return
	}
	m.host.Send(peer, &Claim{m.leases.process})
	if s := m.startup; s != nil && m.now >= s.begins && s.awaits(peer) {
		m.host.Send(peer, &Ask{m.nonce})
	}
	m.resend(func(message Message) { m.host.Send(peer, message) })
}

// resend signs nothing, so it cannot break a promise.
func (m *Machine) resend(send func(Message)) {
	send(&Progress{View: m.view.number, High: m.high.Rank, Final: m.sharedFinal.Load(), Past: m.past(), HasRun: m.hasRun()})
	if m.leader() == m.self && m.high.View < m.view.number {
		send(m.opening)
	}
	own := &m.peers[m.self]
	if own.prepare != nil && own.prepare.Above(m.high.Rank) {
		send(m.prepareMessage(own.prepare))
	}
	if own.commit != nil && m.Needs(own.commit) {
		send(own.commit)
	}
	if m.view.timeout != nil {
		send(m.view.timeout)
	}
	if m.change != nil {
		send(&Change{m.change})
	}
}

func (m *Machine) onProgress(from int, p *Progress) {
	m.peers[from].progress, m.peers[from].progressAt = *p, m.now
	if p.View >= m.view.number {
		m.peers[from].abreastAt = m.now
	}
	var replies []Message
	if m.high.Above(p.High) {
		replies = append(replies, m.high)
	}
	if m.view.number > max(p.View, m.high.View) {
		replies = append(replies, m.opening)
	}
	if latest := m.chain.latest; latest != nil && latest.Result.Height > p.Final {
		replies = append(replies, &Finalized{latest})
	}
	if len(replies) > 0 && m.serves(from) {
		for _, reply := range replies {
			m.host.Send(from, reply)
		}
	}
}
