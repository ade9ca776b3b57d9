package sim

import (
	"slices"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// signer is one operator's key, over all its disks.
type signer struct {
	signed
	swaps int
	// mayWithdraw lets a story have it withdraw reports, and excuses nothing else.
	mayWithdraw bool
	// mustBeExposed says that the disk lacks a segment which a quorum holds.
	mustBeExposed bool
	// pledges has the lowest rank that it has named in a timeout to each view.
	pledges map[uint64]consensus.Rank
}

// signed is the segments that have left an operator, and the votes that it has tried to send.
type signed struct {
	segments map[uint64]*lane.Header
	prepares map[consensus.Rank]protocol.Hash
	commits  map[consensus.Rank]protocol.Commit
	timedOut uint64
	// committed is the highest commit since a stale disk was last exposed, and forgotten the highest before.
	committed, forgotten consensus.Rank
}

func newSigned() signed {
	return signed{segments: map[uint64]*lane.Header{}, prepares: map[consensus.Rank]protocol.Hash{}, commits: map[consensus.Rank]protocol.Commit{}}
}

// swapped notes that a machine's disk now holds only what it held at an earlier time.
func (j *judge) swapped(m *machine, at time.Duration) {
	s := &j.signers[m.operator]
	s.swaps++
	s.mustBeExposed = !m.twin && !m.damaged && j.finalFrontier(m.operator) > protocol.StampOf(epoch.Add(at+2*time.Second))
}

// rejoined records whether peers exposed a restarted operator's stale disk. If
// none could, the operator is excused its timeouts, and counts as faulty.
// It must still sign nothing twice at one rank or height.
func (j *judge) rejoined(m *machine, exposed bool) {
	switch s := &j.signers[m.operator]; {
	case exposed:
		j.see("stale disks exposed")
		if s.committed.Above(s.forgotten) {
			s.forgotten = s.committed
		}
		s.mustBeExposed, s.committed = false, consensus.Rank{}
	case s.mustBeExposed && !j.rekeyed(m.operator, m.staleSince):
		j.violate(RuleStale, "%v takes its disk for current", m)
	default:
		s.mustBeExposed = false // what it signs from now on is on this disk
		s.signed = signed{segments: s.segments, prepares: s.prepares, commits: s.commits}
	}
}

// sent sees a message leave a machine.
func (j *judge) sent(m *machine, message []byte) {
	switch message[0] {
	case replica.TagSegment:
		in := protocol.NewReader(message[1:])
		if packed := lane.ReadPacked(in, j.genesis); in.Err() == nil {
			j.segment(packed)
		}
	case tagCatchup:
		if hole, denies := deniedIn(message); denies && m.sound() {
			j.disowned(m.process, hole)
		}
		for _, checkpoint := range offersIn(message) {
			if m.sound() {
				j.offered(m.process, checkpoint)
			}
		}
	case replica.TagConsensus:
		decoded, err := consensus.Decode(message[1:])
		if err != nil {
			j.violate(RuleMessage, "%v sends a malformed message: %v", m, err)
		}
		if proposal, ok := decoded.(*consensus.Proposal); ok {
			name := proposal.Block.Name()
			j.blocks[name.Block], decoded = proposal.Block, &consensus.Prepare{Name: name}
		}
		if blocks, ok := decoded.(*consensus.Blocks); ok {
			for _, b := range blocks.Chain {
				j.blocks[b.Hash()] = b
			}
		}
		if !m.twin {
			j.vote(m, decoded)
			if vote, ok := decoded.(*consensus.Commit); ok {
				j.commit(m, vote.Commit)
			}
		}
	}
}

// unsent sees a message that found no link. A vote binds its signer all the same,
// and may be repeated after a timeout, but it counts towards no quorum yet.
func (j *judge) unsent(m *machine, message []byte) {
	if message[0] != replica.TagConsensus || m.twin {
		return
	}
	decoded, err := consensus.Decode(message[1:])
	if err != nil {
		j.violate(RuleMessage, "%v sends a malformed message: %v", m, err)
	}
	if proposal, ok := decoded.(*consensus.Proposal); ok {
		decoded = &consensus.Prepare{Name: proposal.Block.Name()}
	}
	j.vote(m, decoded)
}

func (j *judge) segment(p *lane.Packed) {
	if _, known := j.segments[p.Hash]; known {
		return
	}
	j.segments[p.Hash] = nil
	reports := j.reports[p.Lane]
	if j.machines[p.Lane].liar != nil {
		return
	}
	spelled := slices.Collect(p.Drafts())
	if !p.Lookup(j.runs.Find) || slices.ContainsFunc(spelled, func(run *pool.Run) bool { return j.runs.Find(run.Name()) == nil }) {
		j.violate(RuleContent, "lane %d lists what no client sent", p.Lane)
	}
	segment, err := p.Unpack(j.runs.Adopt)
	if err != nil {
		j.violate(RuleContent, "lane %d: %v", p.Lane, err)
	}
	j.segments[p.Hash], j.reach.frontiers[p.Lane] = segment, p.Frontier
	for _, e := range segment.Entries.All() {
		for i, tx := range e.Run.Txs {
			j.listed(tx.ID)
			if first, ok := reports[tx.ID]; !ok || e.Stamp+protocol.Stamp(i) < first {
				reports[tx.ID] = e.Stamp + protocol.Stamp(i)
				if _, placed := j.positions[tx.ID]; !ok && (len(e.Run.Txs) > 1 && (placed || j.deadAmongLive(tx, e)) || placed && j.signedInTime[report{p.Lane, tx.ID}]) {
					j.repeats[report{p.Lane, tx.ID}] = true
				}
			}
		}
	}
	if j.machines[p.Lane].twin || j.unaware[p.Lane] {
		return
	}
	if s := &j.signers[p.Lane]; p.Marks.Lost > 0 && s.swaps == 0 && !s.mayWithdraw && !j.machines[p.Lane].damaged {
		j.violate(RuleStored, "operator %d withdraws reports, though it has lost no disk", p.Lane)
	}
	past := j.signers[p.Lane].segments
	if past[p.Height] != nil || !chains(past[p.Height-1], &p.Header) || !chains(&p.Header, past[p.Height+1]) {
		j.violate(RuleConflict, "operator %d forks its lane at height %d", p.Lane, p.Height)
	}
	past[p.Height] = &p.Header
}

func chains(parent, child *lane.Header) bool {
	return parent == nil || child == nil || child.Restarts() || child.Parent == parent.Sum() && child.Frontier >= parent.Frontier
}

func (j *judge) vote(m *machine, message consensus.Message) {
	if j.unaware[m.operator] {
		return
	}
	past := &j.signers[m.operator]
	switch vote := message.(type) {
	case *consensus.Prepare:
		earlier, repeated := past.prepares[vote.Rank]
		if repeated && earlier != vote.Block {
			j.violate(RuleConflict, "%v prepares two blocks at %v", m, vote.Rank)
		}
		if !repeated && vote.View < past.timedOut {
			j.violate(RuleConflict, "%v prepares at %v after its timeout to view %d", m, vote.Rank, past.timedOut)
		}
		past.prepares[vote.Rank] = vote.Block
	case *consensus.Commit:
		rank := consensus.Rank{View: vote.View, Height: vote.Result.Height}
		earlier, repeated := past.commits[rank]
		if repeated && earlier != vote.Commit || !repeated && vote.View < past.timedOut {
			j.violate(RuleConflict, "%v commits at %v, against an earlier commit or its timeout to view %d", m, rank, past.timedOut)
		}
		if !repeated && m.process != nil {
			j.committed(m.process, vote.Block)
			if j.promised(m.process, vote.Commit); vote.Result.HasCheckpoint() {
				j.aimer.cue(m.process, CommitsCheckpoint)
			}
		}
		if past.commits[rank] = vote.Commit; rank.Above(past.committed) {
			past.committed = rank
		}
	case *consensus.Timeout:
		if past.committed.Above(vote.High) {
			j.violate(RuleConflict, "%v times out at %v after committing %v", m, vote.High, past.committed)
		}
		if past.forgotten.Above(vote.High) && !j.abandoned(past.forgotten.View, vote.High) {
			j.violate(RuleConflict, "%v times out at %v, though its forgotten commit at %v may be final", m, vote.High, past.forgotten)
		}
		if named, repeated := past.pledges[vote.Next]; !repeated || named.Above(vote.High) {
			past.pledges[vote.Next] = vote.High
		}
		past.timedOut = max(past.timedOut, vote.Next)
	}
}

// abandoned reports whether a quorum has already left a view naming high or less.
// Then no block above high, in that view or an earlier one, can have a quorum of commits.
func (j *judge) abandoned(view uint64, high consensus.Rank) bool {
	left := len(j.Twins) + len(j.Liars)
	for _, s := range j.signers {
		for next, named := range s.pledges {
			if next > view && !named.Above(high) {
				left++
				break
			}
		}
	}
	return left >= j.genesis.Quorum()
}

func (j *judge) commit(m *machine, commit protocol.Commit) {
	if j.commits[commit] == nil {
		j.commits[commit] = new(set.Set)
	}
	// The twins could now make a receipt, whether or not any operator ever sees one.
	if j.commits[commit].Add(m.operator); j.commits[commit].Len()+len(j.Twins)+len(j.Liars) == j.genesis.Quorum() {
		j.final(commit.Block, commit.Result.Height)
	}
}

// final demands that a block is on one chain with all that were final before.
func (j *judge) final(hash protocol.Hash, height uint64) {
	var added []protocol.Hash
	for ; height >= uint64(len(j.chain)); height-- {
		if j.blocks[hash] == nil {
			j.violate(RuleQuorum, "the final block at height %d was never sent", height)
		}
		added, hash = append(added, hash), j.blocks[hash].Parent
	}
	if j.chain[height] != hash {
		j.violate(RuleQuorum, "two blocks are final at height %d", height)
	}
	slices.Reverse(added)
	j.chain = append(j.chain, added...)
	j.noteReach()
}

// deadAmongLive reports whether a final horizon has passed a transaction, though most of its entry is in time.
func (j *judge) deadAmongLive(tx *pool.Tx, e lane.Entry) bool {
	live := 0
	for _, other := range e.Run.Txs {
		if other.Expiry() >= e.Stamp {
			live++
		}
	}
	return j.head != nil && tx.Expiry() < j.horizon[j.head.Result.Height] && 2*live > len(e.Run.Txs)
}
