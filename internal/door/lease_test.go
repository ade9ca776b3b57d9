package door_test

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// cutLink joins a second door to the rig's desk. Either direction can stall, and then clears at once.
type cutLink struct {
	*rig
	deskapi.Door
	far              *door.Door
	line             *desk.Line
	upCut, downCut   bool
	upward, downward []func()
}

func newCutLink(t *testing.T) *cutLink {
	l := &cutLink{rig: newRig(t, nil)}
	l.far = door.New(l.config)
	l.Door = l.far.Join(l)
	l.line = l.desk.Attach(l)
	l.pass(time.Second)
	return l
}

func (l *cutLink) Hand(b *deskapi.Batch) {
	kept := &deskapi.Batch{Sent: b.Sent, Pending: b.Pending, Lapsed: b.Lapsed, Events: slices.Clone(b.Events), Items: slices.Clone(b.Items), IDs: slices.Clone(b.IDs)}
	l.upward = append(l.upward, func() { l.line.Hand(kept) })
}

func (l *cutLink) Deliver(d *deskapi.Delivery) {
	kept := &deskapi.Delivery{Frames: slices.Clone(d.Frames), Sends: slices.Clone(d.Sends), Credit: d.Credit, State: d.State, Undecided: d.Undecided}
	l.downward = append(l.downward, func() { l.Door.Deliver(kept) })
}

func (l *cutLink) Renew(lease deskapi.Lease) {
	l.downward = append(l.downward, func() { l.Door.Renew(lease) })
}

func carry(messages *[]func(), cut bool) {
	for ; !cut && len(*messages) > 0; *messages = (*messages)[1:] {
		(*messages)[0]()
	}
}

// pass lets time pass for the door and for its core.
func (l *cutLink) pass(span time.Duration) {
	for range span / door.TickInterval {
		l.wait(door.TickInterval)
		for batch, _ := l.far.Next(); batch != nil; batch, _ = l.far.Next() {
			l.far.Finish(batch)
		}
		l.far.Tick()
		carry(&l.upward, l.upCut)
		carry(&l.downward, l.downCut)
		l.take()
		l.far.Flush()
	}
}

func (w *wire) expectBehind(when string, count int) {
	w.Helper()
	if got := w.refused(protocol.CodeBehind); got != count {
		w.Fatalf("%s, %d are refused as behind, and not %d", when, got, count)
	}
}

func TestADoorWithoutALeaseRefuses(t *testing.T) {
	for _, downCut := range []bool{false, true} {
		l := newCutLink(t)
		w, txs := l.dialAt(l.far, 1, true), signMany(l.sequencer, 0, 5, 8)
		w.submit(txs[0])
		l.pass(deskapi.MaxTrail)
		l.upCut, l.downCut = true, downCut
		read := l.clock()
		w.submit(txs[1])
		l.pass(deskapi.LeaseTerm - door.TickInterval)
		w.expectBehind("while the lease runs", 0)
		l.pass(door.TickInterval)
		w.expectBehind("when it lapses", 1)
		if l.take() >= read {
			t.Error("the lane passed the frame before the door refused it")
		}
		w.submit(txs[2])
		w.submit(txs[3])
		l.pass(door.TickInterval)
		w.expectBehind("without a lease", 3)

		l.pass(time.Second)
		l.upCut, l.downCut = false, false
		l.pass(deskapi.MaxTrail)
		w.submit(txs[4])
		l.pass(deskapi.MaxTrail)
		w.expectBehind("with a new lease", 3)
		l.expectListed(txs[0], txs[4])
	}
}

// Takers wait for the cancels that a door refused, so its core must learn of that though it hears the door well.
func TestADoorThatCannotHearItsCoreBreaksTheOpening(t *testing.T) {
	for _, cut := range []time.Duration{deskapi.LeaseTerm / 2, deskapi.MaxHold} {
		l := newCutLink(t)
		pass := func(span time.Duration) {
			for range span / door.TickInterval {
				l.pass(door.TickInterval)
				l.desk.Tick()
			}
		}
		pass(2 * time.Second)
		l.downCut = true
		pass(cut)
		l.downCut = false
		pass(deskapi.MaxTrail)
		if open := l.desk.OpenFor(); open < time.Second != (cut > deskapi.LeaseTerm) {
			t.Errorf("after a cut of %v, the node has been open for %v", cut, open)
		}
	}
}

func TestADoorWithoutALeaseSendsItsClientsAwayOnlyIfThereIsAnother(t *testing.T) {
	for _, doors := range [][]string{{"http://a"}, {"http://a", "http://b"}} {
		l := newCutLink(t)
		l.desk.SetDoors(doors)
		l.pass(deskapi.MaxTrail)
		trader, idler := l.dialAt(l.far, 1, true), l.dialAt(l.far, 2, true)
		l.upCut, l.downCut = true, true
		trader.submit(l.Sign(1, 8))
		l.pass(deskapi.MaxHold)
		trader.expectBehind("after the lapse", 1)
		if trader.closed != (len(doors) > 1) || idler.closed {
			t.Errorf("with %d doors, the trader's stream is closed: %v, and the idle one: %v", len(doors), trader.closed, idler.closed)
		}
	}
}

func TestADoorThatWasPausedRefusesOnlyWhatTheLaneHasPassed(t *testing.T) {
	for corePaused, refused := range map[bool]int{false: 1, true: 0} {
		l := newCutLink(t)
		w, txs := l.dialAt(l.far, 1, true), signMany(l.sequencer, 0, 2, 8)
		w.submit(txs[0])
		if corePaused {
			l.now += 2 * deskapi.MaxHold
		} else {
			l.passes(2 * deskapi.MaxHold)
		}
		w.submit(txs[1])
		l.pass(time.Second)
		w.expectBehind("after the pause", refused)
		l.expectListed(txs[refused:]...)
	}
}

func TestADoorThatStoodStillEndsOnlyStreamsWithALongBacklogFromThen(t *testing.T) {
	const long, short = deskapi.MaxTrail + time.Millisecond, deskapi.MaxTrail
	for name, c := range map[string]struct {
		stall, since, backlog time.Duration
		ends                  bool
	}{
		"a long backlog":  {admit.MaxLag, long, long, true},
		"a short backlog": {admit.MaxLag, short, short, false},
		"a later backlog": {admit.MaxLag, 3 * long, long, false},
		"a short stall":   {admit.MaxLag - time.Millisecond, long, long, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			w, tx := r.dial(1), r.Sign(1, 8)
			r.now += c.stall
			r.door.Tick()
			r.now, w.unread = r.now+c.since, c.backlog
			w.submit(tx)
			if r.run(); w.closed != c.ends || (len(r.drafted) == 0) != c.ends {
				t.Errorf("closed: %v, and the node got %d frames", w.closed, len(r.drafted))
			}
			later := r.dial(2)
			later.unread = c.backlog
			if later.submit(tx); later.closed {
				t.Error("it ends a stream that began after the stall")
			}
		})
	}
}
