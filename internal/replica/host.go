package replica

import (
	"slices"
	"time"

	"tidewater/internal/consensus"
	"tidewater/internal/lane"
	"tidewater/internal/peer"
	"tidewater/protocol"
)

// host is the replica as agreement sees it: see consensus.Host.
type host struct{ *Replica }

func (h host) Propose(parent *consensus.Block) ([]consensus.Tip, bool) {
	backlog := h.lanes.Supported()-parent.Watermark() > 2*protocol.SpanOf(idleTick)
	if h.joining.active() || h.idle() && !backlog && h.now.Since-h.proposed < idleTick {
		return nil, false
	}
	cut, ok := h.Author.Propose(h.lanes, parent.Cut)
	if ok {
		h.proposed = h.now.Since
	}
	return slices.Clip(cut), ok
}

func (h host) Check(parent, b *consensus.Block) consensus.Verdict {
	return h.lanes.Check(parent.Cut, b.Cut, consensus.Leader(h.Genesis, b.View))
}

func (h host) Supported() protocol.Stamp { return h.lanes.Supported() }

func (h host) Silent(operator int) time.Duration { return h.lanes.Silent(operator) }

func (h host) Flooding(operator int) bool { return h.lanes.Flooding(operator) }

func (h host) Forked(operator int) bool { return h.lanes.Benched(operator) }

func (h host) Store(record []byte) { h.recorder.Consensus(record) }

func (h host) Send(to int, m consensus.Message) {
	h.sendSynced(to, peer.Urgent, consensus.Encode([]byte{TagConsensus}, m))
}

func (h host) Broadcast(m consensus.Message) { h.Send(Everyone, m) }

func (h host) Certified(b *consensus.Block) { h.certified(b) }

func (h host) Final(blocks []*consensus.Block, c *protocol.Certificate) { h.finalized(blocks, c) }

func (h host) Behind(*protocol.Certificate) { h.startJoining("the peers no longer hold the blocks") }

func (h host) Latest(operator int) []byte {
	if header := h.lanes.Latest(operator); header != nil {
		return header.Append(nil)
	}
	return nil
}

func (h host) Forgot(evidence []byte) bool {
	in := protocol.NewReader(evidence)
	header := lane.ReadHeader(in, h.Genesis)
	if in.Finish() != nil || header.Lane != h.Self || !h.own.writer.Forgot(&header) || !header.Verify(h.Genesis) {
		return false
	}
	h.own.writer.Resume(&header)
	return true
}

func (h host) Rejoined(stale bool) {
	if h.own.rejoined, h.own.stale = true, stale; stale {
		h.Logger.Warn("the disk lacks something that this operator signed; it will vote again in a later view")
		// An old disk's reports are long ordered, and peers would have to fetch them.
		h.restartLane(func(protocol.Ref) bool { return true })
	}
}
