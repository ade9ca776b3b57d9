package standin

import (
	"slices"
	"sync/atomic"

	"tidewater/internal/fifo"
	"tidewater/protocol"
)

// doubts is the frames that the subject may refuse. Real peers would refuse the
// same frames, so the stand-ins list one only after the subject has. That
// spares the subject the few fetches that real disagreements cost. traffic's
// lock guards everything but the flags.
type doubts struct {
	shedding, shut atomic.Bool

	byDigest map[protocol.Hash]*doubt // short names clash among so many
	all      fifo.Queue[*doubt]       // in the order of tapping

	held, released int // frames, so far
}

type doubt struct {
	*frame        // nil once it is released
	next   *doubt // a bundle that waits only because it comes after this one
}

// hold reports whether a frame must wait for the subject.
func (d *doubts) hold(f *frame) bool {
	refusing := d.shedding.Load() || d.shut.Load()
	var before *doubt
	if !refusing {
		before = d.predecessor(f)
	}
	if !refusing && before == nil {
		return false
	}
	held := &doubt{frame: f}
	if before != nil {
		before.next = held
	}
	if d.byDigest == nil {
		d.byDigest = map[protocol.Hash]*doubt{}
	}
	d.byDigest[f.digest] = held
	d.all.Push(held)
	d.held++
	return true
}

// header is for a frame that is a bundle.
func (f *frame) header() *protocol.BundleHeader { return protocol.Bundle(f.data[refSize:]).Header() }

// predecessor returns the bundle that a frame comes after, if that waits.
func (d *doubts) predecessor(f *frame) *doubt {
	if !f.bundle || len(d.byDigest) == 0 {
		return nil
	}
	after, _ := f.header().After()
	return d.byDigest[protocol.Hash(after)]
}

// release appends the frames that waited for the subject to list one. Its predecessors
// go first, since the subject may have listed those before they were tapped. Those that had expired by
// then stay behind: the subject has refused them, and to list them now would only make it fetch the dead.
func (d *doubts) release(frames []*frame, listed *frame, stamp protocol.Stamp) []*frame {
	start := len(frames)
	if held := d.byDigest[listed.digest]; held != nil {
		for before := d.predecessor(held.frame); before != nil && before.header().Expiry() >= stamp; before = d.predecessor(frames[len(frames)-1]) {
			frames = append(frames, d.take(before))
		}
		slices.Reverse(frames[start:])
	}
	for held := d.byDigest[listed.digest]; held != nil && held.frame != nil; held = held.next {
		frames = append(frames, d.take(held))
	}
	d.released += len(frames) - start
	return frames
}

func (d *doubts) take(held *doubt) (f *frame) {
	delete(d.byDigest, held.digest)
	f, held.frame = held.frame, nil
	return f
}

// forget returns the frames from before a time that were never listed.
func (d *doubts) forget(horizon protocol.Stamp) (refused []*frame) {
	for first := d.all.First(); first != nil && ((*first).frame == nil || (*first).sent < horizon); first = d.all.First() {
		if held := d.all.Pop(); held.frame != nil {
			refused = append(refused, d.take(held))
		}
	}
	return refused
}
