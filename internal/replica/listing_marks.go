package replica

import (
	"slices"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// stillness follows the stalls in which this operator refuses nothing, but hears nothing either: it stands still, a door
// hangs, or its network is cut. Cancels may be waiting then, so it listens for as long again before it marks.
type stillness struct {
	heard protocol.Stamp // how far its doors and most lanes have come
	moved time.Duration  // when that last grew
	// The last stall may have harmed makers from began to ended, and any harm that can be seen shows by shown.
	began, ended, shown time.Duration
}

// note takes each pass, and reports whether the operator is in a stall or listens after one.
func (s *stillness) note(now time.Duration, heard protocol.Stamp) bool {
	if still := now - s.moved; still >= advice.Hiccup {
		s.began, s.ended, s.shown = s.moved-advice.Hiccup, now, max(s.shown, now+min(still, maxLag.Duration()))
	}
	if heard != s.heard {
		s.heard, s.moved = heard, now
	}
	return s.listens(now)
}

func (s *stillness) listens(now time.Duration) bool { return now < s.shown }

// bunching dates the marks of blocks that become final sooner after each other than their watermarks are apart, as
// after any stall. A cancel that was sent before a taker was final still needs the time for its way, which the taker's
// delay is to cover. So a mark waits from each earlier block for as long as the watermark has moved since.
// That ends after maxLag, since a longer stall makes the operator refuse cancels, and so is a spell.
type bunching struct {
	recent []finalBlock // those with calls, of the last maxLag
}

type finalBlock struct{ at, watermark protocol.Stamp }

// date returns from when a watermark may be marked.
func (b *bunching) date(now, watermark protocol.Stamp) protocol.Stamp {
	from := now
	b.recent = slices.DeleteFunc(b.recent, func(f finalBlock) bool { return (now - f.at).Duration().Abs() >= maxLag.Duration() })
	for _, f := range b.recent {
		from = max(from, f.at+min(watermark-f.watermark, maxLag))
	}
	return from
}

// note takes each block as it is published.
func (b *bunching) note(now protocol.Stamp, o *ledger.Ordered) {
	// Of blocks that come together, the first waits longest.
	if last := len(b.recent) - 1; len(o.Txs) > 0 && (last < 0 || b.recent[last].at != now) {
		b.recent = append(b.recent, finalBlock{now, o.Watermark})
	}
}

// heard returns the time up to which the doors and 2f+1 lanes have reported. No f liars can hold it back.
func (sg *signer) heard() protocol.Stamp {
	var space [protocol.MaxOperators]protocol.Stamp
	frontiers := space[:sg.Genesis.N()]
	for number := range frontiers {
		if latest := sg.lanes.Latest(number); latest != nil {
			frontiers[number] = latest.Frontier
		}
	}
	slices.Sort(frontiers)
	return min(sg.now.Clock, frontiers[2*sg.Genesis.F()])
}

// noteRefusing is called in each pass, before the lane is sealed. A stall is a spell, since a maker's connections can
// die in it unseen. If it has cost some client its cancel or its connection, it counts even if the rest between two
// ticks made it up. Anyone can send a late cancel, so that counts at no other time.
// A door that hangs holds the frontier back, and shows only later. So all drop the marks that the frontier has yet to reach.
func (sg *signer) noteRefusing() {
	now, openFor, r, stall := sg.now.Since, sg.now.OpenFor, &sg.reopening, &sg.stillness
	if !sg.own.reporting() {
		openFor = 0
	}
	listens, full := stall.note(now, sg.heard()), sg.fullness.note(now, now-sg.now.RoomFor)
	harmed, from := now-sg.now.CalmFor, stall.began+advice.Hiccup
	if sure := stall.ended-from >= advice.Hiccup+sg.period().Duration(); listens && (sure || harmed >= stall.began) {
		r.keptOut(max(stall.ended, harmed), advice.ResendWithin)
	}
	if full {
		r.keptOut(sg.fullness.last, sg.fullness.pause())
	}
	if broke := r.open(now, openFor); broke || listens || full {
		sg.own.writer.Unmark()
	}
}

func (ls *listing) noteDecided(o *ledger.Ordered) {
	ls.gate.noteDecided(o)
	ls.bunching.note(ls.now.trueClock(), o)
}

// notePublished renews the own lane's marks, once a final block is executed.
func (sg *signer) notePublished(o *ledger.Ordered) {
	marks := lane.Marks{Lost: sg.lost}
	if sg.execution.result().Size == 0 {
		sg.reopening.empty, sg.stillness.shown = sg.now.Since, 0
	}
	from := sg.bunching.date(sg.now.trueClock(), o.Watermark)
	if sg.reopening.over(sg.now, o.Horizon) && !sg.stillness.listens(sg.now.Since) {
		marks.Seen = o.Watermark
	}
	if o.Rules.Marks {
		sg.own.writer.Mark(marks, from)
	}
}

// withdrawBodiless raises the lane's mark over each report of which this operator has no valid body. It asks
// only the ledger and the pool, so it covers any loss of a disk, and a seat's earlier holder too.
func (sg *signer) withdrawBodiless(reports []ownReport, pending *ledger.Frozen) {
	answerable := func(c ledger.Copy) bool {
		tx := sg.pool.Best(c.Tx)
		if tx.Body != nil && tx.Check.Verdict() == pool.Unknown && !sg.vetting.checks.full() {
			sg.vetting.checks.add(tx) // it may be a liar's forgery, which the next checkpoint will know
		}
		return tx.Body != nil && tx.Check.Verdict() != pool.Invalid || tx.Done
	}
	var copies []ledger.Copy
	for _, r := range reports {
		if copies = pending.Copies(r.unit, copies); r.stamp > sg.lost && !slices.ContainsFunc(copies, answerable) {
			sg.lost = r.stamp
		}
	}
}
