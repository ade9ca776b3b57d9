package liar

import (
	"slices"
	"sync"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// maxTwins bounds the memory of what was signed twice. Past it the second history starts afresh.
const maxTwins = 1 << 14

// equivocate gives the smaller group a second history that is valid by itself.
// The larger group and the allies get the first history, so that it is likely
// to win and leave the smaller group on a losing branch.
func equivocate(l *Liar, fault workload.Fault) *lie {
	t := &twins{Liar: l, hashes: map[protocol.Hash]protocol.Hash{}, messages: map[protocol.Hash][]byte{}}
	misled := fault.Groups[1]
	if len(misled) > len(fault.Groups[0]) {
		misled = fault.Groups[0]
	}
	told := &lie{send: func(m message, next func(message)) {
		if slices.Contains(misled, m.to) {
			m = t.twin(m, slices.Contains(fault.What, votes))
		}
		next(m)
	}}
	if slices.Contains(fault.What, reports) {
		told.sealed = t.fork
	}
	if slices.Contains(fault.What, proposals) {
		told.proposing = t.remember
	}
	if slices.Contains(fault.What, receipts) {
		told.forge = func(stream uint64, truth *protocol.Proven) *protocol.Proven {
			return l.forgery(stream, truth, fault.Operators)
		}
	}
	return told
}

// twins is the second history.
type twins struct {
	*Liar
	mu sync.Mutex
	// By the hash of a segment or a block: that of its twin, and the message that carries the twin.
	hashes   map[protocol.Hash]protocol.Hash
	messages map[protocol.Hash][]byte
	parents  [][]consensus.Tip // of the latest cuts
}

func (t *twins) pair(hash, twin protocol.Hash, message []byte) {
	if len(t.hashes) == maxTwins {
		clear(t.hashes)
		clear(t.messages)
	}
	t.hashes[hash], t.messages[hash] = twin, message
}

func (t *twins) parent(hash protocol.Hash) protocol.Hash {
	if twin, forked := t.hashes[hash]; forked {
		return twin
	}
	return hash
}

// fork signs a segment that has the same runs backwards.
func (t *twins) fork(s *lane.Segment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	header, entries := s.Header, s.Entries.List()
	header.Parent = t.parent(s.Parent)
	header.Acks = append([]uint64{s.Acks[0] ^ 1}, s.Acks[1:]...) // so that an empty one differs too
	slices.Reverse(entries)
	for i, used := 0, 0; i < len(entries); i++ {
		entries[i].Stamp = s.Entries.At(0).Stamp + protocol.Stamp(used)
		used += len(entries[i].Run.Txs)
	}
	_, key := t.Scene.Signer(t.Self, lane.TermOf(header.Height))
	twin := lane.Sign(t.g, key, header, entries)
	t.pair(s.Hash, twin.Hash, twin.Pack([]byte{replica.TagSegment}, func(int) pool.Form { return pool.Named }))
}

func (t *twins) remember(parent []consensus.Tip) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.parents = append(t.parents[max(len(t.parents)-64, 0):], parent)
}

func (t *twins) twin(m message, doubleVotes bool) message {
	t.mu.Lock()
	defer t.mu.Unlock()
	if m.is(replica.TagSegment) {
		header := lane.ReadHeader(protocol.NewReader(m.bytes[1:]), t.g)
		if twin := t.messages[header.Sum()]; twin != nil {
			m.bytes = twin
		}
	}
	switch said := m.agreement().(type) {
	case *consensus.Proposal:
		return t.proposal(m, said.Block)
	case *consensus.Prepare:
		if doubleVotes {
			said.Block[0]++
			said.Signature = t.sign(t.Self, said.View, protocol.PurposePrepare, said.Message())
			return m.saying(said)
		}
	case *consensus.Commit:
		if doubleVotes {
			said.Result.Root[0]++
			said.Signature = t.sign(t.Self, said.View, protocol.PurposeCommit, said.Message())
			return m.saying(said)
		}
	}
	return m
}

// proposal returns a block of a chain that takes every cut one block later.
func (t *twins) proposal(m message, b *consensus.Block) message {
	hash := b.Hash()
	if t.messages[hash] == nil && len(t.parents) > 0 {
		// The parent's cut is the last that the block has gone past, or else the block's own.
		twin := &consensus.Block{View: b.View, Height: b.Height, Parent: t.parent(b.Parent), Edition: b.Edition, Cut: t.parents[len(t.parents)-1]}
		if i := slices.IndexFunc(t.parents, func(cut []consensus.Tip) bool { return slices.Equal(cut, b.Cut) }); i >= 0 {
			twin.Cut = t.parents[max(i-1, 0)]
		}
		signature := t.sign(t.Self, b.View, protocol.PurposePrepare, twin.Name().Message())
		t.pair(hash, twin.Hash(), m.saying(&consensus.Proposal{Block: twin, Signature: signature}).bytes)
	}
	if twin := t.messages[hash]; twin != nil {
		m.bytes = twin
	}
	return m
}
