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
	var r comeback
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

func TestAStallHoldsMarksForAsLongAgainAndSetsEarlierMakersBackOnlyIfItDidHarm(t *testing.T) {
	const began, stall = time.Hour, 800 * time.Millisecond
	for harmed, counts := range map[time.Duration]bool{began - time.Second: false, began: true, began + stall*3/2: true, began + stall*5/2: false} {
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
		if r := &sg.reopening; r.last.refused < began+stall || r.counted >= began != counts {
			t.Errorf("with harm %v after the stall began, the makers' time counts from %v, and earlier ones' stood still until %v", harmed-began, r.last.refused, r.counted)
		}
	}
}

// Each spell lasts 400 ms, and they begin 3 s apart unless the case says otherwise.
func TestALaterSpellSetsMakersBackByNoMoreThanItCouldHaveCost(t *testing.T) {
	const pass, length, start, never = 50 * time.Millisecond, 400 * time.Millisecond, time.Hour, time.Minute
	hinders := func(r *reopening, now, began time.Duration) { r.extend(now); r.suspend(began, now) }
	catches := func(r *reopening, now, began time.Duration) { hinders(r, now, began); r.catch(now) }
	kills := func(r *reopening, now, began time.Duration) { hinders(r, now, began); r.lose(now) }
	for name, c := range map[string]struct {
		spell       func(r *reopening, now, began time.Duration)
		every, want time.Duration
	}{
		"it comes once":                         {hinders, time.Hour, 5 * time.Second},
		"it does no harm":                       {func(r *reopening, now, _ time.Duration) { r.extend(now) }, time.Second, 5 * time.Second},
		"it hinders":                            {hinders, 3 * time.Second, 5*time.Second + length},
		"it hinders often":                      {hinders, time.Second, 5*time.Second + 8*length},
		"more wait than are kept":               {hinders, length + pass + pass, 5*time.Second + 49*length},
		"it catches makers":                     {catches, 4 * time.Second, 4*time.Second + quiet},
		"it catches them before they are back":  {catches, quiet, never},
		"a cancel dies":                         {kills, 4500 * time.Millisecond, 4500*time.Millisecond + advice.ReplaceWithin},
		"cancels die before they are replaced":  {kills, 2 * time.Second, never},
		"all are refused before they come back": {func(r *reopening, now, _ time.Duration) { r.open(now, 0) }, 4 * time.Second, never},
	} {
		var r reopening
		clock := protocol.SpanOf
		waited := never
		for now := start + pass; now < start+never && waited == never; now += pass {
			if into := (now - start) % c.every; into > 0 && into <= length {
				c.spell(&r, now, now-into)
				continue
			}
			r.sighted.Add(clock(now), clock(now))
			r.rest(clock(now))
			switch seen := r.markable(Moment{Time: lane.Time{Since: now, Clock: clock(now)}}, clock(now), clock(now)); {
			case seen > clock(start+c.every):
				t.Errorf("%s: it marks a block of the second spell along with the first's", name)
			case seen >= clock(start):
				waited = now - start - length
			}
		}
		if waited < c.want || waited > c.want+length+2*pass {
			t.Errorf("%s: the first spell's blocks wait %v after it, not %v", name, waited, c.want)
		}
	}
}

func TestAFullDoorHoldsMarksAndKillsCancelsOnlyIfItStaysFull(t *testing.T) {
	const pass, start = 50 * time.Millisecond, time.Hour
	for length, kills := range map[time.Duration]bool{0: false, advice.Hiccup - pass: false, advice.Hiccup: true} {
		b := newBench(t).ready()
		sg := &b.listing.signer
		for into := time.Duration(0); into < time.Second; into += pass {
			b.now.Since, b.now.OpenFor, b.now.CalmFor, b.now.RoomFor = start+into, start+into, start, max(into-length, 0)
			sg.stillness.moved = b.now.Since
			if sg.noteRefusing(); sg.reopening.inSpell != (into < length+advice.ReofferWithin) {
				t.Fatalf("%v after a door was full for %v, the spell lasts: %v", into-length, length, sg.reopening.inSpell)
			}
		}
		if r := &sg.reopening; r.last.refused != start+length || r.caught != start+length || r.replacing != nil != kills {
			t.Errorf("after a door was full for %v, the makers' time counts from %v, and a cancel may have died: %v", length, r.last.refused-start, r.replacing != nil)
		}
	}
}
