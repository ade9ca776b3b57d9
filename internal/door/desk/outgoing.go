package desk

import (
	"slices"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// outgoing gathers a delivery for one door. Its owners flush it well within deskapi's limits.
type outgoing struct {
	line *Line
	deskapi.Delivery
	bytes int

	certificate *protocol.Certificate // the last among the frames
	certified   int32                 // its index
	entries     []protocol.Entry
	proof       []protocol.Hash
}

// add sends a frame, which rests on certificate unless that is nil.
func (o *outgoing) add(c *Client, frame []byte, certificate *protocol.Certificate) *deskapi.Send {
	send := deskapi.Send{Stream: c.stream, Certificate: deskapi.NoFrame}
	if certificate != nil {
		if o.certificate == nil || o.certificate.Commit != certificate.Commit {
			o.certificate, o.certified = certificate, o.hold(certificate.AppendFrame(nil))
		}
		send.Certificate = o.certified
	}
	send.Frame = o.hold(frame)
	o.Sends = append(o.Sends, send)
	return &o.Sends[len(o.Sends)-1]
}

func (o *outgoing) hold(frame []byte) int32 {
	o.Frames, o.bytes = append(o.Frames, frame), o.bytes+len(frame)
	return int32(len(o.Frames) - 1)
}

func (o *outgoing) refuse(c *Client, refusals []protocol.Refusal) {
	o.line.desk.metrics.refusals.Count(refusals)
	for items := range slices.Chunk(refusals, protocol.MaxFrameItems) {
		o.add(c, (&protocol.Refusals{Items: items}).AppendFrame(nil), nil)
	}
}

// prove sends the receipts of positions, which rise and lie in page. It may overwrite them.
func (o *outgoing) prove(c *Client, page *archive.Page, positions []uint64) {
	delivers, proved := o.line.desk.config.Delivers, positions[:0]
	o.entries = o.entries[:0]
	for _, position := range positions {
		if entry := &page.Entries[position-page.Span.Start()]; delivers == nil || delivers(entry.ID) {
			o.entries, proved = append(o.entries, *entry), append(proved, position)
		}
	}
	if len(proved) > 0 {
		o.proof = page.Span.AppendProof(o.proof[:0], proved)
		o.add(c, (&protocol.Receipts{Proven: protocol.Proven{Entries: o.entries, Proof: o.proof}}).AppendFrame(nil), page.Certificate)
	}
}

// mark counts the last bytes added, which were all for c. It needs the desk's lock.
func (o *outgoing) mark(c *Client, bytes int) {
	if bytes > 0 && c.sent(bytes) {
		o.Sends[len(o.Sends)-1].Mark = true
	}
}

func (o *outgoing) flush() {
	if len(o.Sends) > 0 || o.Credit.Items > 0 {
		o.line.door.Deliver(&o.Delivery)
	}
	o.Delivery, o.bytes, o.certificate = deskapi.Delivery{Frames: empty(o.Frames), Sends: o.Sends[:0]}, 0, nil
}
