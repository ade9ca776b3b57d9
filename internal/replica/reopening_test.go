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
		r.keptOut(r.spell+time.Hour, advice.ResendWithin)
		waited := time.Duration(0)
		for ; ; waited += step {
			now := Moment{Time: lane.Time{Since: r.spell + waited, Clock: start + protocol.SpanOf(r.spell+waited)}}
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
		b.now.Since, b.now.OpenFor, b.now.RoomFor, b.listing.stillness.moved = time.Hour, time.Hour, time.Hour, time.Hour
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

func TestAStallHoldsMarksForAsLongAgainAndMakersGetTheirTimeFromItsLastHarm(t *testing.T) {
	const began, stall = time.Hour, 800 * time.Millisecond
	for harmed, want := range map[time.Duration]time.Duration{began - time.Second: began + stall, began: began + stall, began + stall*3/2: began + stall*3/2, began + stall*5/2: began + stall} {
		b := newBench(t).ready()
		sg := &b.listing.signer
		sg.stillness.moved = began
		for since := began + stall; since < began+3*stall; since += stall / 8 {
			b.now.Since, b.now.OpenFor, b.now.CalmFor, b.now.RoomFor = since, since, since, since
			if since >= harmed {
				b.now.CalmFor = since - harmed
			}
			sg.noteRefusing()
			if sg.stillness.moved = since; sg.stillness.listens(since) != (since < began+2*stall) {
				t.Fatalf("%v after the stall, it listens: %v", since-began-stall, sg.stillness.listens(since))
			}
		}
		if from := sg.reopening.resent - advice.ResendWithin; from != want {
			t.Errorf("with harm %v after the stall began, the makers' time counts from %v after that", harmed-began, from-began)
		}
	}
}

// A maker that each spell catches on its way back cannot be seen, so no spell may count for less than the first.
func TestEachSpellGivesMakersTheirWholeTimeAgain(t *testing.T) {
	const pass, start, whole = 50 * time.Millisecond, time.Hour, advice.ResendWithin + advice.ReplaceWithin
	for every := time.Second; every < 2*whole; every += 250 * time.Millisecond {
		var r reopening
		for now := start; now < start+time.Minute; now += pass {
			calm := (now - start) % every
			if calm == 0 {
				r.keptOut(now, advice.ResendWithin)
			}
			clock := protocol.SpanOf(now)
			if over := r.over(Moment{Time: lane.Time{Since: now, Clock: clock}}, clock); over != (calm >= whole) {
				t.Fatalf("with spells %v apart, it marks %v after one: %v", every, calm, over)
			}
		}
	}
}

func TestAFullDoorHoldsMarksForAsLongAsClientsMayPause(t *testing.T) {
	const pass, start = 50 * time.Millisecond, time.Hour
	for length, pause := range map[time.Duration]time.Duration{0: advice.ReofferWithin, time.Second: time.Second, 5 * time.Second: advice.ResendWithin} {
		b := newBench(t).ready()
		sg := &b.listing.signer
		for into := time.Duration(0); into < length+time.Second; into += pass {
			b.now.Since, b.now.OpenFor, b.now.CalmFor, b.now.RoomFor = start+into, start+into, start, max(into-length, 0)
			sg.stillness.moved = b.now.Since
			sg.noteRefusing()
		}
		if got := sg.reopening.resent - start - length; got != pause {
			t.Errorf("after a door was full for %v, cancels get %v to come again, not %v", length, got, pause)
		}
	}
}
