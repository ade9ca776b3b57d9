package liar

import (
	"bytes"
	"slices"

	"tidewater/internal/node"
	"tidewater/protocol"
)

// outbox passes what the node tells one client through the lies in force: see node.Outbox.
type outbox struct {
	*Liar
	number  uint64
	decoder protocol.StreamDecoder
}

func (l *Liar) newOutbox() node.Outbox { return &outbox{Liar: l, number: l.streams.Add(1)} }

func (o *outbox) Delivers(id protocol.ID) bool {
	return !slices.ContainsFunc(o.lies, func(told *lie) bool {
		return told.hides != nil && told.Covers(o.Scene.Clock.Now()) && told.hides(id)
	})
}

func (o *outbox) Write(frame []byte, write func([]byte)) {
	kind, lies := protocol.FrameKind(frame[0]), o.telling()
	forger := slices.IndexFunc(lies, func(told *lie) bool { return told.forge != nil })
	if kind != protocol.KindCertificate && forger < 0 {
		write(frame)
		return
	}
	var truth *protocol.Proven
	retell := func(forged *protocol.Proven) protocol.Frame { return &protocol.Receipts{Proven: *forged} }
	decoded, _ := o.decoder.Decode(bytes.Clone(frame)) // the node has just encoded it, and its proofs hold
	switch decoded := decoded.(type) {
	case *protocol.Receipts:
		truth = &decoded.Proven
	case *protocol.BundleReceipts:
		truth, _ = decoded.VerifyProof()
	case *protocol.Page:
		truth, retell = &decoded.Proven, func(forged *protocol.Proven) protocol.Frame { return &protocol.Page{Proven: *forged} }
	case *protocol.BundlePage:
		truth, _ = decoded.VerifyProof(o.g.Network())
		retell = func(forged *protocol.Proven) protocol.Frame { return forged.BundlePage() }
	}
	if truth != nil {
		if forged := lies[forger].forge(o.number, truth); forged != nil {
			write(forged.Certificate.AppendFrame(nil))
			frame = retell(forged).AppendFrame(nil)
		}
	}
	write(frame)
}
