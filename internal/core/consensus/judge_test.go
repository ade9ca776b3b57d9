package consensus

import (
	"bytes"
	"hash/fnv"
	"slices"

	"tidewater/protocol"
)

// judge sees every message that leaves a node, and shares no rule with the machine.
type judge struct {
	*network
	liars map[int]bool
	// swapped marks an operator that has started on another disk and not yet rejoined.
	swapped map[int]bool
	signed  map[int]*signed
	blocks  map[protocol.Hash]*Block
	// committers has the honest voters of each commit.
	committers map[protocol.Commit][]int
	chain      []protocol.Hash  // the final blocks, by height
	pledges    []OperatorPledge // every timeout
	counts     map[kind]int
	history    uint64
	// watch, if set, is shown every message.
	watch func(from int, m Message)
}

// signed is what one operator has signed, on all its disks.
type signed struct {
	prepares map[Rank]protocol.Hash
	timedOut uint64
	// committed is the highest commit since a stale disk was last exposed, and forgotten the highest before.
	committed, forgotten Rank
}

func newJudge(w *network) *judge {
	return &judge{
		network: w, liars: map[int]bool{}, swapped: map[int]bool{}, signed: map[int]*signed{}, counts: map[kind]int{},
		blocks: map[protocol.Hash]*Block{}, committers: map[protocol.Commit][]int{},
		chain: []protocol.Hash{GenesisBlock(w.genesis.N()).Hash()},
	}
}

// rejoined excuses the timeouts of an operator whose old disk no answering peer could
// expose. It is then one of the faulty, but must still not vote twice at one rank.
func (j *judge) rejoined(operator int, stale bool) {
	if past := j.signed[operator]; past != nil && j.swapped[operator] && !stale {
		*past = signed{prepares: past.prepares}
	}
	if past := j.signed[operator]; past != nil && stale {
		if past.committed.Above(past.forgotten) {
			past.forgotten = past.committed
		}
		past.committed = Rank{}
	}
	delete(j.swapped, operator)
}

func (j *judge) sent(from int, m Message) {
	if j.counts[m.kind()]++; j.watch != nil {
		j.watch(from, m)
	}
	// Checking every steady vote would take most of the time.
	if !j.unchecked && j.counts[m.kind()]%32 == 1 {
		j.checkWire(from, m)
	}
	if proposal, ok := m.(*Proposal); ok {
		m = &Prepare{Name: proposal.Block.Name()}
	}
	if timeout, ok := m.(*Timeout); ok {
		defer func() { j.pledges = append(j.pledges, OperatorPledge{from, timeout.Pledge}) }()
	}
	if j.liars[from] {
		return
	}
	if j.signed[from] == nil {
		j.signed[from] = &signed{prepares: map[Rank]protocol.Hash{}}
	}
	past := j.signed[from]
	switch m := m.(type) {
	case *Prepare:
		earlier, repeated := past.prepares[m.Rank]
		if repeated && earlier != m.Block || !repeated && m.View < past.timedOut {
			j.t.Fatalf("operator %d prepares %v, against an earlier prepare or its timeout to view %d", from, m.Rank, past.timedOut)
		}
		past.prepares[m.Rank] = m.Block
	case *Commit:
		j.commit(from, past, m)
	case *Timeout:
		if past.committed.Above(m.High) {
			j.t.Fatalf("operator %d times out at %v after committing %v", from, m.High, past.committed)
		}
		if past.forgotten.Above(m.High) && !j.abandoned(past.forgotten.View, m.High) {
			j.t.Fatalf("operator %d times out at %v, though its forgotten commit at %v may be final", from, m.High, past.forgotten)
		}
		past.timedOut = max(past.timedOut, m.Next)
	}
}

// abandoned reports whether a quorum has already left a view naming high or less.
// Then no block above high, in that view or an earlier one, can have a quorum of commits.
func (j *judge) abandoned(view uint64, high Rank) bool {
	left := map[int]bool{}
	for _, pledge := range j.pledges {
		if pledge.Next > view && !pledge.High.Above(high) {
			left[pledge.Operator] = true
		}
	}
	return len(left) >= j.genesis.Quorum()
}

func (j *judge) checkWire(from int, m Message) {
	data := Encode(nil, m)
	decoded, err := Decode(data)
	if err == nil {
		err = Verify(j.genesis, from, decoded)
	}
	if err != nil || !bytes.Equal(Encode(nil, decoded), data) {
		j.t.Fatalf("a %T does not survive the wire: %v", m, err)
	}
	digest := fnv.New64()
	digest.Write(data)
	j.history = j.history*31 + digest.Sum64() + uint64(j.now)
}

func (j *judge) commit(from int, past *signed, m *Commit) {
	voters := j.committers[m.Commit]
	if slices.Contains(voters, from) {
		return
	}
	if m.View < past.timedOut {
		j.t.Fatalf("operator %d commits in view %d after timing out to view %d", from, m.View, past.timedOut)
	}
	rank := Rank{m.View, m.Result.Height}
	if rank.Above(past.committed) {
		past.committed = rank
	}
	j.committers[m.Commit] = append(voters, from)
	// The liars could now make a receipt, whether or not any node ever sees it.
	if len(voters)+1+len(j.liars) == j.genesis.Quorum() && !j.unchecked {
		j.final(Name{rank, m.Block})
	}
}

// final demands that a block is on one chain with all that were final before.
func (j *judge) final(name Name) {
	var added []protocol.Hash
	hash, height := name.Block, name.Height
	for ; height >= uint64(len(j.chain)); height-- {
		added, hash = append(added, hash), j.blocks[hash].Parent
	}
	if j.chain[height] != hash {
		j.t.Fatalf("final block %v conflicts with the final block at height %d", name.Rank, height)
	}
	slices.Reverse(added)
	j.chain = append(j.chain, added...)
}
