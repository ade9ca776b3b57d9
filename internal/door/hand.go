package door

import (
	"slices"
	"time"
	"unsafe"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
	"tidewater/protocol/prefetch"
)

// handNext hands over one batch, and reports whether any was ready.
func (d *Door) handNext() bool {
	b := &d.batches
	b.handing.Lock()
	defer b.handing.Unlock()
	readUpTo := d.readUpTo()
	b.mu.Lock()
	batch := b.takeReady()
	b.carrying = batch != nil
	sent, pending := d.ages(readUpTo)
	b.mu.Unlock()
	if batch == nil {
		return false
	}
	batch.out.Sent, batch.out.Pending = sent, pending
	d.hand(batch)
	batch.reset()
	b.mu.Lock()
	b.free = append(b.free, batch)
	b.mu.Unlock()
	return true
}

// readUpTo returns a time before which all that was read has reached a tray.
// It must come before looking at the trays.
func (d *Door) readUpTo() time.Duration {
	if !d.served.Load() {
		return d.config.Now()
	}
	return d.sockets.ReadUpTo().Sub(d.began)
}

// ages returns a batch's Sent and Pending. It needs the batches' lock, so that no frame is between a tray and a batch.
func (d *Door) ages(readUpTo time.Duration) (sent, pending time.Duration) {
	classes, now := &d.batches.classes, d.config.Now()
	complete := min(now, readUpTo, d.oldestOnTrays(), time.Duration(classes[proven].oldest.Load()), time.Duration(classes[unproven].oldest.Load()))
	d.batches.told.Store(int64(complete))
	return now, now - complete
}

// takeReady takes the older of the classes' next batches, so that a flood in one does not keep the other waiting.
func (b *batches) takeReady() (batch *Batch) {
	for c := range b.classes {
		q, other := &b.classes[c], &b.classes[1-c]
		if len(q.batches) > 0 && q.batches[0].checked && q.batches[0].after <= other.handed && (batch == nil || q.batches[0].oldest < batch.oldest) {
			batch = q.batches[0]
		}
	}
	if batch != nil {
		q := &b.classes[batch.class]
		q.batches, q.claimed, q.handed = slices.Delete(q.batches, 0, 1), q.claimed-1, batch.number
		q.noteOldest()
	}
	return batch
}

// Pulse tells the desk how far the door has read, unless a batch is about to. It waits for nothing.
func (d *Door) Pulse() {
	if oldest := d.oldestOnTrays(); oldest != never && oldest-time.Duration(d.batches.told.Load()) < passedLittle && d.config.Now()-oldest < d.maxLinger() {
		return // the frames that linger hold the time where the desk has it
	}
	if b := &d.batches; b.handing.TryLock() {
		defer b.handing.Unlock()
		readUpTo := d.readUpTo()
		if s := d.live(); s != nil && b.mu.TryLock() {
			b.pulse.Events = nil
			b.pulse.Sent, b.pulse.Pending = d.ages(readUpTo)
			b.mu.Unlock()
			s.hand(&b.pulse)
		}
	}
}

// handEvents hands over events that need no check and may overtake frames.
func (d *Door) handEvents(s *session, events []deskapi.Event) {
	b := &d.batches
	b.handing.Lock()
	defer b.handing.Unlock()
	for part := range slices.Chunk(events, deskapi.MaxEvents) {
		readUpTo := d.readUpTo()
		b.mu.Lock()
		b.pulse.Events = part
		b.pulse.Sent, b.pulse.Pending = d.ages(readUpTo)
		b.mu.Unlock()
		if !s.over.Load() {
			s.hand(&b.pulse)
		}
	}
}

// hand gives the desk what is good in a batch, and answers the rest.
func (d *Door) hand(b *Batch) {
	session := d.live()
	b.out.Items = b.items[:0]
	prefetch.List(b.frames)
	prefetch.List(b.items)
	prefetch.Room(b.out.Events, len(b.frames))
	for i := range b.frames {
		b.frames[min(i+ahead, len(b.frames)-1)].stream.expect()
		f, s := &b.frames[i], b.frames[i].stream
		event := deskapi.Event{Stream: s.id, Address: s.address, Age: b.out.Sent - f.read, Kind: f.kind, Flags: f.flags | s.options, From: f.from, Strand: f.strand}
		switch {
		case s.session != session:
		case f.kind == deskapi.Submit:
			if event.Count = d.sift(b, f); event.Count > 0 {
				f.passed = true
				b.out.Events = append(b.out.Events, event)
			}
		case s.dropped.Load() && f.kind != deskapi.Closed:
		case f.pass != nil:
			b.handPass(f)
		case f.failure != nil:
			d.refusals.Count([]protocol.Refusal{{Code: f.failure.Code}})
			b.replies = append(b.replies, letter{to: s.id, frame: f.failure.AppendFrame(nil)})
		default:
			event.Count = uint32(len(f.ids))
			b.out.Events, b.out.IDs = append(b.out.Events, event), append(b.out.IDs, f.ids...)
		}
	}
	d.post(len(b.replies), func(i int) letter { return b.replies[i] })
	if session != nil {
		session.follow(b.frames)
		d.refuseLost(session.lease.note(&b.out))
		session.hand(&b.out)
	}
	d.post(len(b.dismissals), func(i int) letter { return b.dismissals[i] })
	var weights [2]int64
	for i := range b.frames {
		f := &b.frames[i]
		weights[f.charged] += f.weight
		if f.stream.inHand.Add(-f.weight); f.stream.paused.Load() {
			f.stream.steer()
		}
	}
	for c, weight := range weights {
		d.batches.classes[c].weight.Add(-weight)
	}
}

// ahead is how many turns of a loop take as long as memory does to answer.
const ahead = 12

// expect starts to fetch what every frame needs of a stream.
func (s *Stream) expect() { prefetch.Start(s, unsafe.Offsetof(s.conn)) }

// sift passes on the good units of a frame, and returns how many there are.
func (d *Door) sift(b *Batch, f *frame) uint32 {
	s, before := f.stream, len(b.out.Items)
	var refusals []protocol.Refusal
	dropped, forged := s.dropped.Load(), false
	for i := f.first; i < f.first+f.count && !dropped; i++ {
		switch code := b.codes[i]; code {
		case 0:
			b.out.Items = append(b.out.Items, b.items[i])
		case unchecked:
		default:
			refusals, forged = append(refusals, protocol.Refusal{ID: b.items[i].ID, Code: code}), forged || code == protocol.CodeBadSignature
		}
	}
	good, signatures := len(b.out.Items)-before, f.signatures
	if good < f.count {
		var calls, bytes int
		signatures = 0
		for _, item := range b.out.Items[before:] {
			calls, signatures, bytes = calls+item.Body.Calls(), signatures+signaturesOf(item.Body), bytes+len(item.Body)
		}
		s.session.refund(f.calls-calls, f.size-bytes)
	}
	if s.good.Load() < maxProof {
		s.good.Add(int64(signatures))
	}
	if len(refusals) > 0 {
		d.refusals.Count(refusals)
		b.replies = append(b.replies, letter{to: s.id, frame: (&protocol.Refusals{Items: refusals}).AppendFrame(nil)})
	}
	if forged && !s.dropped.Swap(true) {
		b.dismissals = append(b.dismissals, letter{to: s.id, frame: errForgery.AppendFrame(nil), last: true})
	}
	return uint32(good)
}
