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
	placements  []protocol.Placement
	calls       []uint64 // the positions of those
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

// prove sends the receipts of positions, which rise and lie in page. The first of a bundle stands
// for all its calls. It may overwrite them, and must not have the desk's lock.
func (o *outgoing) prove(c *Client, page *archive.Page, positions []uint64) {
	d, proved := o.line.desk, positions[:0]
	o.entries = o.entries[:0]
	for _, position := range positions {
		entry := entryAt(page, position)
		switch unit := page.Unit(position); {
		case d.config.Delivers != nil && !d.config.Delivers(entry.ID):
		case !namesBundle(entry):
			o.entries, proved = append(o.entries, *entry), append(proved, position)
		case unit.To > page.Span.End():
			d.mu.Lock()
			c.lookUp(lookup{id: entry.ID, hint: position, orElse: protocol.CodeNotHeld}, false)
			d.mu.Unlock()
		default:
			if len(o.calls) > protocol.MaxProvenEntries-protocol.MaxBundleCalls {
				o.provePlacements(c, page)
			}
			o.placements = append(o.placements, placementOf(entry, int(unit.To-unit.From)))
			for ; position < unit.To; position++ {
				o.calls = append(o.calls, position)
			}
		}
	}
	o.provePlacements(c, page)
	if len(proved) > 0 {
		o.proof = page.Span.AppendProof(o.proof[:0], proved)
		o.add(c, (&protocol.Receipts{Proven: protocol.Proven{Entries: o.entries, Proof: o.proof}}).AppendFrame(nil), page.Certificate)
	}
}

func (o *outgoing) provePlacements(c *Client, page *archive.Page) {
	if len(o.placements) > 0 {
		o.proof = page.Span.AppendProof(o.proof[:0], o.calls)
		o.add(c, (&protocol.BundleReceipts{Placements: o.placements, Proof: o.proof}).AppendFrame(nil), page.Certificate)
		o.placements, o.calls = o.placements[:0], o.calls[:0]
	}
}

// receipt sends that of one entry, or those of one bundle's calls from the first.
func (o *outgoing) receipt(c *Client, found *protocol.Proven) {
	var frame protocol.Frame = &protocol.Receipts{Proven: protocol.Proven{Entries: found.Entries, Proof: found.Proof}}
	if first := &found.Entries[0]; namesBundle(first) {
		frame = &protocol.BundleReceipts{Placements: []protocol.Placement{placementOf(first, len(found.Entries))}, Proof: found.Proof}
	}
	o.add(c, frame.AppendFrame(nil), found.Certificate)
}

// namesBundle reports whether an entry is a bundle's first.
func namesBundle(e *protocol.Entry) bool { return e.ID.InBundle() && e.Ref == protocol.Ref(e.ID) }

func placementOf(first *protocol.Entry, calls int) protocol.Placement {
	return protocol.Placement{Position: first.Position, Batch: first.Batch, Time: first.Time, Bundle: first.ID, Calls: calls}
}

// mark counts the last bytes added, which were all for c. It needs the desk's lock.
func (o *outgoing) mark(c *Client, bytes int) {
	if bytes > 0 && c.sent(bytes) {
		o.Sends[len(o.Sends)-1].Mark = true
	}
}

func (o *outgoing) flush() {
	if len(o.Sends) > 0 || o.Credit.Items > 0 || o.Undecided > 0 {
		o.line.door.Deliver(&o.Delivery)
	}
	o.Delivery, o.bytes, o.certificate = deskapi.Delivery{Frames: empty(o.Frames), Sends: o.Sends[:0]}, 0, nil
}

// outgoings gathers a delivery for each of several doors.
type outgoings []*outgoing

// to returns a door's, with room for more.
func (all *outgoings) to(line *Line) *outgoing {
	at := slices.IndexFunc(*all, func(out *outgoing) bool { return out.line == line })
	if at < 0 {
		at, *all = len(*all), append(*all, &outgoing{line: line})
	}
	out := (*all)[at]
	if out.bytes > pageBytes {
		out.flush()
	}
	return out
}

func (all *outgoings) flush() {
	for _, out := range *all {
		out.flush()
	}
}
