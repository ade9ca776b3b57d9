package replica

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/net/peer"
	"tidewater/protocol"
)

// host is the replica as agreement sees it: see consensus.Host.
type host struct{ *Replica }

func (h host) Propose(parent *consensus.Block) ([]consensus.Tip, bool) {
	if !h.requireRules(parent) {
		return nil, false
	}
	due := func(watermark protocol.Stamp) bool { return h.blockDue(parent.Watermark(), watermark) }
	if h.state == Joining || h.futile(parent, h.view) || !due(h.lanes.Supported()) {
		return nil, false
	}
	h.lanes.Synced(h.listing.syncedHeight())
	h.lanes.SetWideCuts(h.Rules.WideCutsAfter(parent))
	cut, ok := h.Author.Propose(h.lanes, parent.Cut)
	if b := (&consensus.Block{Cut: cut}); !ok || !due(b.Watermark()) || h.awaitsLanes(b) {
		return nil, false
	}
	h.lead = lead{proposed: h.now.Since}
	return slices.Clip(cut), true
}

// futile reports whether too few lanes are growing for a block to move the watermark. A
// quorum may still vote, but no checkpoint would come, and operators that return could neither
// join nor replay so many blocks. A view needs one block all the same, to make the earlier ones final.
func (h host) futile(parent *consensus.Block, view uint64) bool {
	watermark := parent.Watermark()
	return parent.View == view && h.now.Clock-watermark > maxLag && h.lanes.Supported() <= watermark
}

func (h host) Check(parent, b *consensus.Block) consensus.Verdict {
	if !h.requireRules(b) || b.Next != nil && !h.Takes(b.Next) {
		return consensus.Wait
	}
	h.lanes.SetWideCuts(h.Rules.WideCutsAfter(parent))
	verdict := h.lanes.Check(parent.Cut, b.Cut, consensus.Leader(h.Genesis, b.View))
	if newest := h.machine.Newest(); verdict == consensus.Wait && newest != nil && newest.View == b.View && len(newest.Cut) == len(b.Cut) {
		h.lanes.Foresee(parent.Cut, newest.Cut, consensus.Leader(h.Genesis, b.View))
	}
	if verdict == consensus.Valid && b.Watermark() <= parent.Watermark() && h.futile(parent, b.View) {
		return consensus.Wait // for lanes that would give the leader a reason
	}
	return verdict
}

func (h host) Takes(c *protocol.Change) bool { return h.CheckChange(c) == nil }

func (h host) Supported() protocol.Stamp { return h.lanes.Supported() }

func (h host) Certifiable() protocol.Stamp { return h.lanes.Certifiable() }

func (h host) Proposable() protocol.Stamp { return h.lanes.Proposable() }

func (h host) Acknowledged(b *consensus.Block) bool { return h.lanes.Acknowledged(b.Cut) }

func (h host) SupportedBy(operator int) protocol.Stamp { return h.lanes.SupportedBy(operator) }

func (h host) Clock() protocol.Stamp { return h.now.Clock }

func (h host) Delay() time.Duration { return (h.now.Clock - h.lanes.Supported()).Duration() }

func (h host) Rested() time.Duration { return h.lanes.Rested().Duration() }

func (h host) Nearest() time.Duration {
	nearest := time.Duration(math.MaxInt64)
	for operator := range h.Genesis.N() {
		if operator != h.Self {
			nearest = min(nearest, h.RoundTrip(operator))
		}
	}
	return nearest
}

func (h host) Silent(operator int) time.Duration { return h.lanes.Silent(operator) }

func (h host) Store(record []byte) {
	if b := consensus.StoredBlock(record); b != nil {
		h.markFolder(b)
	}
	h.recorder.Consensus(record)
}

func (h host) Send(to int, m consensus.Message) {
	tag := byte(TagConsensus)
	switch m.(type) {
	case *consensus.Claim, *consensus.Lease:
		tag = TagLease
	case *consensus.Relay:
		tag = TagRelay
	}
	h.sendSynced(to, peer.Urgent, consensus.Encode([]byte{tag}, m))
}

func (h host) Broadcast(m consensus.Message) {
	// All voters wait for the leader's block, but a quorum can do without its vote.
	// So the block goes ahead, while the vote waits for the disk.
	switch m := m.(type) {
	case *consensus.Proposal:
		if !h.edition.outdated {
			h.Env.Send(Everyone, peer.Urgent, consensus.Encode([]byte{TagConsensus}, &consensus.Blocks{Chain: []*consensus.Block{m.Block}}))
		}
	case *consensus.Commit:
		h.execution.committed(m.Block)
	}
	h.Send(Everyone, m)
}

func (h host) Certified(b *consensus.Block) { h.execution.certified(b) }

func (h host) Final(blocks []*consensus.Block, c *protocol.Certificate) {
	h.noteFinalRules(blocks[len(blocks)-1])
	h.execution.finalized(blocks, c)
}

func (h host) Latest(operator int) []byte {
	if header := h.lanes.Latest(operator); header != nil {
		return header.Append(nil)
	}
	return nil
}

// Forgot takes no peer's word for a retired key, which a thief may have.
func (h host) Forgot(evidence []byte) bool { return h.listing.forgot(evidence, h.leastHeight()) }

func (h host) Unsigned(height uint64) bool { return h.listing.unsigned(height) }

func (h host) Rejoined(stale bool) {
	h.markKeyRun()
	if stale {
		h.warnOfStaleDisk()
	}
	h.listing.rejoin(stale)
}
