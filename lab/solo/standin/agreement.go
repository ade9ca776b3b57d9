package standin

import (
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/rules"
	"tidewater/protocol"
)

// maxUnfinal is how many blocks a leader may propose past the last final one.
const maxUnfinal = 512

// never is the time of a dead operator's vote. It leaves room for adding delays.
const never = protocol.MaxStamp / 2

// agreement works out when each stand-in would vote. There is one view, and every block is valid.
type agreement struct {
	*Network
	committed, time atomic.Int64 // the height and the time of the subject's last result

	// These belong to the stand-in that leads.
	parent    consensus.Name
	stretches []stretch

	mu       sync.Mutex
	opened   uint64           // the highest block so far
	prepared []protocol.Stamp // when each operator last did
	// certified has, for each block that the subject has yet to commit, when each operator holds a quorum of prepares.
	certified map[uint64][]protocol.Stamp
}

func newAgreement(n *Network) *agreement {
	count := n.genesis.N()
	return &agreement{
		Network: n, parent: consensus.GenesisBlock(count).Name(), stretches: make([]stretch, count),
		prepared: make([]protocol.Stamp, count), certified: map[uint64][]protocol.Stamp{},
	}
}

func (a *agreement) agreedTime() protocol.Stamp { return protocol.Stamp(a.time.Load()) }

func encode(m consensus.Message) []byte { return consensus.Encode([]byte{tagConsensus}, m) }

func (s *standIn) propose(now protocol.Stamp) {
	a := s.agreement
	// A subject that sees a certificate while it starts votes only from the next view, and there is none.
	if !s.chains.subjectBegan() || a.parent.Height >= uint64(a.committed.Load())+maxUnfinal {
		return
	}
	block := &consensus.Block{Height: a.parent.Height + 1, Parent: a.parent.Block, Edition: rules.Known.Newest(), Cut: s.chains.cut(a.stretches, s.self, now)}
	a.parent = block.Name()
	signature := s.genesis.Sign(s.key, protocol.PurposePrepare, a.parent.Message())
	a.open(block, now+syncTime)
	s.sendTwice(urgent, now+syncTime, 0, encode(&consensus.Proposal{Block: block, Signature: signature}))
}

// open has each stand-in prepare a block, once it would hold the proposal and every segment of the cut.
func (a *agreement) open(block *consensus.Block, proposed protocol.Stamp) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if block.Height <= a.opened || len(block.Cut) != a.genesis.N() {
		return
	}
	a.opened = block.Height
	name, tips, leader := block.Name(), a.chains.sent(block.Cut), a.leader()
	votes := make([]protocol.Stamp, len(tips))
	for voter, s := range a.standIns {
		ready := proposed + a.delays[leader][voter]
		for author, sent := range tips {
			ready = max(ready, sent+a.delays[author][voter])
		}
		left := max(ready+syncTime, a.prepared[voter])
		a.prepared[voter], votes[voter] = left, left
		switch {
		case voter == leader:
			votes[voter] = proposed
		case a.dead(voter, left):
			votes[voter] = never
		case voter != subject:
			s.post.at(left, func() {
				signature := s.genesis.Sign(s.key, protocol.PurposePrepare, name.Message())
				s.sendTwice(urgent, left, s.tick, encode(&consensus.Prepare{Name: name, Signature: signature}))
			})
		}
	}
	certified, heard := make([]protocol.Stamp, len(votes)), make([]protocol.Stamp, len(votes))
	for operator := range certified {
		for voter, left := range votes {
			heard[voter] = left + a.delays[voter][operator]
		}
		slices.Sort(heard)
		certified[operator] = heard[a.genesis.Quorum()-1]
	}
	a.certified[block.Height] = certified
}

// copyResult has each stand-in sign the subject's result. Each takes as long
// over the block as the subject did, counted from when it had its own
// certificate. So a stand-in's commit may count as sent in the past, and
// arrives that much sooner.
func (a *agreement) copyResult(commit protocol.Commit, now protocol.Stamp) {
	a.mu.Lock()
	defer a.mu.Unlock()
	certified, first := a.certified[commit.Result.Height]
	if !first {
		return
	}
	delete(a.certified, commit.Result.Height)
	a.committed.Store(int64(commit.Result.Height))
	a.time.Store(int64(commit.Result.Time))
	took := max(now-certified[subject], 0)
	for voter, s := range a.standIns {
		if left := certified[voter] + took; voter != subject && !a.dead(voter, left) {
			s.post.at(left, func() {
				signature := s.genesis.Sign(s.key, protocol.PurposeCommit, commit.Message())
				s.sendTwice(commits, left, s.tick, encode(&consensus.Commit{Commit: commit, Signature: signature}))
			})
		}
	}
}
