package sim

import (
	"slices"

	"tidewater/internal/core/consensus"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// blocksInAnswer is the most that a peer reads in one answer to a fetch.
const blocksInAnswer = 256

// padding is what a liar has put in place of the first block of the last view that it led.
type padding struct {
	view uint64
	// chain begins with the new first block, and each is the parent of the one before it. It is nil if the view began honestly.
	chain    []*consensus.Block
	proposal *consensus.Proposal
	votes    []protocol.Vote
}

func (w *world) openPlot() {
	if w.Plot.Pad > 0 {
		w.after(w.Plot.From, w.machines[w.Liars[0]].liar.provoke)
	}
}

func (l *liar) plots() bool { return l.Plot != Plot{} && l.now >= l.Plot.From }

// agreementIn returns the message of agreement that some bytes are, or nil.
func agreementIn(message []byte) consensus.Message {
	if message[0] != replica.TagConsensus {
		return nil
	}
	m, _ := consensus.Decode(message[1:])
	return m
}

func bytesOf(m consensus.Message) []byte { return consensus.Encode([]byte{replica.TagConsensus}, m) }

func (l *liar) sign(purpose protocol.Purpose, message []byte) protocol.Signature {
	committee := l.genesis.Latest()
	return committee.Sign(l.keyOf(committee, l.operator), purpose, message)
}

// provoke asks again and again for the view to be renewed, which gives its leader another first block.
func (l *liar) provoke() {
	if p := l.process; p != nil && !p.paused {
		request := &consensus.Rejoin{View: p.replica.Status().Consensus.View}
		request.Signature = l.sign(protocol.PurposeRejoin, request.Message())
		p.Send(replica.Everyone, peer.Urgent, bytesOf(request))
	}
	if l.now < l.Storm {
		l.after(second+l.upTo(3*second), l.provoke)
	}
}

// keepsFrom reports whether the plot has the liar keep a message from a peer.
func (l *liar) keepsFrom(to int, message []byte) bool {
	if !l.plots() || l.machines[to].liar != nil {
		return false
	}
	shunned := l.Plot.Shuns && to == l.Plot.Laggard
	switch m := agreementIn(message).(type) {
	case nil:
		return message[0] == tagCatchup && l.Plot.Hides == Everything
	case *consensus.Commit:
		return shunned || l.withholds(m.Result)
	case *consensus.Finalized:
		return (!l.Plot.Confides || to != l.Plot.Laggard) && (shunned || l.withholds(m.Certificate.Result))
	}
	return shunned
}

func (l *liar) withholds(result protocol.Result) bool {
	if l.Plot.Withholds == OfAllBlocks || l.Plot.Withholds == OfCheckpoints && result.HasCheckpoint() {
		l.see("lies: a commit withheld")
		return true
	}
	return false
}

// replaces sends the padded proposal in place of a message with one of the blocks that it passes over, and reports whether it did.
func (l *liar) replaces(message []byte) bool {
	if l.Plot.Pad == 0 {
		return false
	}
	var b *consensus.Block
	switch m := agreementIn(message).(type) {
	case *consensus.Proposal:
		b = m.Block
	case *consensus.Blocks:
		b = m.Chain[0]
	default:
		return false
	}
	if b.View > l.padding.view && consensus.Leader(l.genesis, b.View) == l.operator {
		if l.padding = (padding{view: b.View}); l.plots() && b.Next == nil {
			l.pad(b)
		}
	}
	chain := l.padding.chain
	if chain == nil || b.View != chain[0].View || b.Height > chain[0].Height || b.Hash() == chain[0].Hash() {
		return false
	}
	l.process.Send(replica.Everyone, peer.Urgent, bytesOf(l.padding.proposal))
	return true
}

// pad makes, in place of a view's first block, one that follows many from the view before.
func (l *liar) pad(first *consensus.Block) {
	l.see("lies: a padded view")
	next := *first
	for i := range l.Plot.Pad + 1 {
		b := next
		if i < l.Plot.Pad {
			b.View--
		}
		next.Height, next.Parent = b.Height+1, b.Hash()
		l.judge.blocks[next.Parent], l.padding.chain = &b, append(l.padding.chain, &b)
	}
	slices.Reverse(l.padding.chain)
	proposal := &consensus.Proposal{Block: l.padding.chain[0]}
	proposal.Signature = l.sign(protocol.PurposePrepare, proposal.Block.Name().Message())
	l.padding.proposal, l.padding.votes = proposal, []protocol.Vote{{Operator: l.operator, Signature: proposal.Signature}}
}

// intercepts reports whether the plot deals with a message, which the liar's replica then does not see.
func (l *liar) intercepts(from *process, message []byte) bool {
	if !l.plots() {
		return false
	}
	if l.Plot.Hides == Windows && asksForEntries(message) {
		l.see("lies: a window withheld")
		return true
	}
	if l.padding.chain == nil {
		return false
	}
	switch m := agreementIn(message).(type) {
	case *consensus.Fetch:
		return l.servePadding(from.operator, m.Block)
	case *consensus.Prepare:
		l.countPadded(from, m)
	}
	return false
}

func (l *liar) servePadding(to int, top protocol.Hash) bool {
	i := slices.Index(l.padding.chain, l.judge.blocks[top])
	if i < 0 {
		return false
	}
	rest := l.padding.chain[i:]
	l.process.Send(to, peer.Urgent, bytesOf(&consensus.Blocks{Chain: rest[:min(len(rest), blocksInAnswer)]}))
	return true
}

// countPadded gives the liar's replica the certificate of the padded block, so that it goes on from there.
func (l *liar) countPadded(from *process, vote *consensus.Prepare) {
	p := &l.padding
	if vote.Name != p.chain[0].Name() || slices.ContainsFunc(p.votes, func(v protocol.Vote) bool { return v.Operator == from.operator }) {
		return
	}
	if p.votes = append(p.votes, protocol.Vote{Operator: from.operator, Signature: vote.Signature}); len(p.votes) == l.genesis.Quorum() {
		l.see("lies: a padded view is certified")
		slices.SortFunc(p.votes, func(a, b protocol.Vote) int { return a.Operator - b.Operator })
		l.process.decode(from, peer.Urgent, bytesOf(&consensus.Prepared{Name: vote.Name, Votes: p.votes}))
	}
}
