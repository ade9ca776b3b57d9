package sim

import (
	"slices"
	"time"

	"tidewater/internal/consensus"
	"tidewater/internal/lane"
	"tidewater/internal/pool"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// signer is one operator's key, over all its disks.
type signer struct {
	signed
	swaps int
	// mustBeExposed says that the disk lacks a segment which a quorum holds.
	mustBeExposed bool
}

// signed is the segments that have left an operator, and the votes that it has tried to send.
type signed struct {
	segments   map[uint64]*lane.Header
	prepares   map[consensus.Rank]protocol.Hash
	commits    map[consensus.Rank]protocol.Commit
	earlyVotes map[consensus.Rank]protocol.Commit
	committed  consensus.Rank
	timedOut   uint64
}

func newSigned() signed {
	return signed{segments: map[uint64]*lane.Header{}, prepares: map[consensus.Rank]protocol.Hash{},
		commits: map[consensus.Rank]protocol.Commit{}, earlyVotes: map[consensus.Rank]protocol.Commit{}}
}

// swapped notes that a machine's disk now holds only what it held at an earlier time.
func (j *judge) swapped(m *machine, at time.Duration) {
	s := &j.signers[m.operator]
	s.swaps++
	s.mustBeExposed = !m.twin && !m.damaged && j.finalFrontier(m.operator) > protocol.StampOf(epoch.Add(at+2*time.Second))
}

// rejoined excuses an operator whose old disk no peer that answered could expose.
// It is one of the faulty, and cannot know what it signed.
func (j *judge) rejoined(m *machine, exposed bool) {
	switch s := &j.signers[m.operator]; {
	case exposed:
		j.see("stale disks exposed")
		s.mustBeExposed = false
	case s.mustBeExposed:
		j.violate(RuleStale, "%v takes its disk for current", m)
	default:
		s.signed = newSigned()
	}
}

// sent sees a message leave a machine.
func (j *judge) sent(m *machine, message []byte) {
	switch message[0] {
	case replica.TagSegment:
		in := protocol.NewReader(message[1:])
		if packed := lane.ReadPacked(in, j.genesis); in.Err() == nil && !j.segments[packed.Hash] {
			j.segments[packed.Hash] = true
			j.segment(packed)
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
			switch vote := decoded.(type) {
			case *consensus.Commit:
				j.count(m, vote.Commit, j.commits, j.genesis.Quorum())
			case *consensus.Early:
				j.count(m, vote.Commit, j.earlyVotes, j.genesis.FastQuorum())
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
	reports := j.reports[p.Lane]
	if j.machines[p.Lane].liar != nil {
		return
	}
	if !p.Lookup(j.runs.Find) {
		j.violate(RuleContent, "lane %d lists what no client sent", p.Lane)
	}
	segment, err := p.Unpack()
	if err != nil {
		j.violate(RuleContent, "lane %d: %v", p.Lane, err)
	}
	for _, e := range segment.Entries {
		for i, tx := range e.Run.Txs {
			if first, ok := reports[tx.Ref]; !ok || e.Stamp+protocol.Stamp(i) < first {
				reports[tx.Ref] = e.Stamp + protocol.Stamp(i)
			}
		}
	}
	if j.machines[p.Lane].twin {
		return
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
	past := &j.signers[m.operator]
	switch vote := message.(type) {
	case *consensus.Prepare:
		if earlier, repeated := past.prepares[vote.Rank]; repeated && earlier != vote.Block {
			j.violate(RuleConflict, "%v prepares two blocks at %v", m, vote.Rank)
		}
		past.prepares[vote.Rank] = vote.Block
	case *consensus.Commit:
		rank := consensus.Rank{View: vote.View, Height: vote.Result.Height}
		earlier, repeated := past.commits[rank]
		if repeated && earlier != vote.Commit || !repeated && vote.View < past.timedOut {
			j.violate(RuleConflict, "%v commits at %v, against an earlier commit or its timeout to view %d", m, rank, past.timedOut)
		}
		if past.commits[rank] = vote.Commit; rank.Above(past.committed) {
			past.committed = rank
		}
	case *consensus.Early:
		rank := consensus.Rank{View: vote.View, Height: vote.Result.Height}
		earlier, repeated := past.earlyVotes[rank]
		if repeated && earlier != vote.Commit || !repeated && vote.View < past.timedOut {
			j.violate(RuleConflict, "%v votes early at %v, against an earlier vote or its timeout to view %d", m, rank, past.timedOut)
		}
		past.earlyVotes[rank] = vote.Commit
	case *consensus.Timeout:
		if past.committed.Above(vote.High) {
			j.violate(RuleConflict, "%v times out at %v after committing %v", m, vote.High, past.committed)
		}
		past.timedOut = max(past.timedOut, vote.Next)
	}
}

func (j *judge) count(m *machine, commit protocol.Commit, voters map[protocol.Commit]*pool.Set, quorum int) {
	if voters[commit] == nil {
		voters[commit] = new(pool.Set)
	}
	// The twins could now make a receipt, whether or not any operator ever sees one.
	if voters[commit].Add(m.operator); voters[commit].Len()+len(j.Twins) == quorum {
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
}
