package door_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

// counting is a backend that counts the IDs that it is asked about.
type counting struct {
	desk.Backend
	asked int
}

func (c *counting) Positions(ids []protocol.ID, positions []uint64) {
	c.asked += len(ids)
	c.Backend.Positions(ids, positions)
}

func TestAnUncheckedFrameIsRefusedWholeAndNothingOfItIsLookedUp(t *testing.T) {
	backend, reads := new(counting), 0
	r := newRig(t, func(outer *door.Config, c *desk.Config) {
		halving(outer, c)
		backend.Backend, c.Backend, c.Go = c.Backend, backend, func(func()) { reads++ }
	})
	r.wait(5 * time.Second)
	frame := append(r.unreserved(1), r.SignUntil(1, 8, r.clock()-protocol.Second), r.SignUntil(2, 8, r.clock()-60*protocol.Second), r.Sign(1000, 8))
	w := r.spent(1)
	backend.asked = 0
	w.ask(frame...)
	r.wait(2 * time.Second)
	if w.refused(protocol.CodeBusy) != len(frame) || backend.asked != 1 || reads > 0 || len(r.admitted()) > 0 {
		t.Errorf("%d IDs were looked for, the archive was read %d times, and the client heard %v", backend.asked, reads, w.heard)
	}
}

func TestARefusedFrameThatOthersAdmitGetsAllItsReceipts(t *testing.T) {
	r := overloaded(t)
	frame, w := append(r.unreserved(1), signMany(r.sequencer, 1010, 9, 8)...), r.spent(1)
	w.ask(frame...)
	r.run()
	r.seal(frame[:4]...)
	r.seal(frame[4:]...)
	receipts := 0
	for _, proven := range heard[*protocol.Receipts](w) {
		receipts += len(proven.Entries)
	}
	if receipts != len(frame) || w.refused(protocol.CodeBusy) != len(frame) {
		t.Errorf("the client got %d receipts and %d refusals", receipts, w.refused(protocol.CodeBusy))
	}
}

func TestManyRefusalsDoNotWaitForTheHeartbeat(t *testing.T) {
	r := overloaded(t)
	w, rest := r.spent(1), signMany(r.sequencer, 1010, 199, 8)
	for _, first := range r.unreserved(3) {
		w.submit(slices.Insert(slices.Clone(rest), 0, first)...)
		r.run()
	}
	if w.refused(protocol.CodeBusy) != 600 {
		t.Errorf("the client has heard of %d refusals", w.refused(protocol.CodeBusy))
	}
}

// BenchmarkRefusal times frames of streams that ask for receipts, from the socket to the backend. One of them has spent
// its allowance. A refusal includes its answer. An admission leaves out the lane, the order and the receipt.
func BenchmarkRefusal(b *testing.B) {
	const round = 2048
	for _, size := range []int{1, 16, 256} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			timeRefusals(b, size, func(r *rig, i int) (frames [][]byte) {
				for at := 0; at < round; at += size {
					submit := protocol.Submit{Receipts: true}
					for k := at; k < at+size; k++ {
						submit.Txs = append(submit.Txs, r.SignUntil(uint64(251*(i*round+k)+1+k%250), 72, r.clock()+10*protocol.Second))
					}
					frames = append(frames, submit.AppendFrame(nil))
				}
				return frames
			})
		})
	}
}

// timeRefusals has one door admit each round of frames, and another refuse it.
func timeRefusals(b *testing.B, size int, round func(r *rig, i int) [][]byte) {
	admitting := newRig(b, nil)
	refusing := newRigOn(admitting.sequencer, b, halving)
	refusing.wait(time.Second)
	free, spent := admitting.dial(1), refusing.spent(1)
	admitting.discard, refusing.discard = true, true
	var admissions, refusals timed
	for i := 0; b.Loop(); i++ {
		frames := round(admitting, i)
		admissions.read(free, frames, size*len(frames))
		refusals.read(spent, frames, size*len(frames))
		admitting.wait(admit.Interval)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(admissions.each(), "ns/admission")
	b.ReportMetric(refusals.each(), "ns/refusal")
	b.ReportMetric(refusals.each()/admissions.each(), "refusal/admission")
}

type timed struct {
	took time.Duration
	txs  int
}

func (t *timed) read(w *wire, frames [][]byte, txs int) {
	began := time.Now()
	for _, frame := range frames {
		w.Read(frame, w.now)
	}
	w.run()
	w.take()
	t.took, t.txs = t.took+time.Since(began), t.txs+txs
}

func (t *timed) each() float64 { return float64(t.took) / float64(t.txs) }
