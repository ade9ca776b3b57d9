package replica

import (
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// A liar and a dead lane can hold the horizon, and so keep a maker from learning that its cancel has expired.
func TestTrapMarksWaitUntilAnExpiredCancelCanBePlacedAgain(t *testing.T) {
	const step, start = 100 * time.Millisecond, 1000 * protocol.Second
	var r reopening
	for _, heldFor := range []time.Duration{0, time.Minute, time.Second} {
		r.refused += time.Hour
		waited := time.Duration(0)
		for ; ; waited += step {
			now := Moment{Time: lane.Time{Since: r.refused + waited, Clock: start + protocol.SpanOf(r.refused+waited)}}
			horizon := now.Clock
			if waited < heldFor {
				horizon -= protocol.SpanOf(waited)
			}
			if r.over(now, horizon) {
				break
			}
		}
		if want := max(heldFor, advice.ResendWithin) + advice.ReplaceWithin; waited != want {
			t.Errorf("with the horizon held for %v, marks waited %v, not %v", heldFor, waited, want)
		}
	}
}

// A door that hangs holds the frontier back, while blocks still become final. The cancels that it then refuses came first.
func TestAMarkThatWaitedForAHungDoorIsDropped(t *testing.T) {
	const hung, early, late = 100 * protocol.Second, 98 * protocol.Second, 99 * protocol.Second
	const pass = advice.Hiccup / 2
	for openFor, want := range map[time.Duration]protocol.Stamp{time.Hour + pass: late, 0: early, time.Millisecond: early} {
		b := newBench(t).ready()
		writer, acks := b.listing.own.writer, make([]uint64, b.Genesis.N())
		b.now.Since, b.now.OpenFor, b.listing.stillness.moved = time.Hour, time.Hour, time.Hour
		b.listing.noteRefusing()
		writer.Mark(lane.Marks{Seen: early}, hung)
		writer.Mark(lane.Marks{Seen: late}, hung+protocol.Millisecond)
		writer.Seal(hung, acks)
		b.now.Since, b.now.OpenFor = time.Hour+pass, openFor
		b.listing.noteRefusing()
		if got := writer.Seal(hung+protocol.Second, acks).Marks.Seen; got != want {
			t.Errorf("with the doors open for %v, the lane marks %v, not %v", openFor, got, want)
		}
	}
}

func TestAStallHoldsMarksForAsLongAgainAndLongerOnlyIfItDidHarm(t *testing.T) {
	const began, stall = time.Hour, 800 * time.Millisecond
	for harmed, counts := range map[time.Duration]bool{began - time.Second: false, began: true, began + stall*3/2: true, began + stall*5/2: false} {
		b := newBench(t).ready()
		sg := &b.listing.signer
		sg.stillness.moved = began
		for since := began + stall; since < began+3*stall; since += stall / 8 {
			b.now.Since, b.now.OpenFor, b.now.CalmFor = since, since, since
			if since >= harmed {
				b.now.CalmFor = since - harmed
			}
			sg.noteRefusing()
			if sg.stillness.moved = since; sg.stillness.listens(since) != (since < began+2*stall) {
				t.Fatalf("%v after the stall, it listens: %v", since-began-stall, sg.stillness.listens(since))
			}
		}
		if refused := sg.reopening.refused; refused >= began != counts {
			t.Errorf("with harm %v after the stall began, the makers' time counts from %v", harmed-began, refused)
		}
	}
}
