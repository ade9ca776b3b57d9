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
	var proven *protocol.Proven
	decoded, _ := o.decoder.Decode(bytes.Clone(frame)) // the node has just encoded it
	switch decoded := decoded.(type) {
	case *protocol.Receipts:
		proven = &decoded.Proven
	case *protocol.Page:
		proven = &decoded.Proven
	}
	if proven != nil {
		if forged := lies[forger].forge(o.number, proven); forged != nil {
			*proven = *forged
			write(forged.Certificate.AppendFrame(nil))
			frame = decoded.AppendFrame(nil)
		}
	}
	write(frame)
}
