package check

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/lab/venue"
	"tidewater/protocol"
)

// judgeSettled checks that whatever every honest operator had received by a
// settled time was ordered before that time was given, and that the settled
// time never falls. It ignores entries' settled times until a certificate has
// given one.
func (c *checker) judgeSettled() {
	commits := slices.SortedFunc(maps.Keys(c.certificates.seen), func(a, b protocol.Commit) int { return cmp.Compare(a.Result.Size, b.Result.Size) })
	var told, claimed protocol.Stamp
	for i := range c.rows {
		for ; len(commits) > 0 && commits[0].Result.Size <= uint64(min(i, c.placed)); commits = commits[1:] {
			settled := commits[0].Result.Settled()
			told, claimed = max(told, settled.WholeMilliseconds()), max(claimed, claimOf(settled))
		}
		r := &c.rows[i]
		if i < c.placed && told > 0 {
			settled := (&protocol.Entry{Time: r.agreed}).Settled().WholeMilliseconds()
			if settled < told {
				c.violate(promiseSequence, 1, "position %d gives a settled time of %v, after one of %v", i, brief(c.at(settled)), brief(c.at(told)))
			}
			told, claimed = settled, max(claimed, settled)
		}
		if r.key > claimed || r.continues() {
			continue
		}
		var last protocol.Stamp
		honest := c.honestTo(i, c.honesty.at(c.at(r.key)))
		for _, lane := range honest {
			last = max(last, c.vector(i)[lane])
		}
		if honest != nil && last <= claimed && c.inTime(i, last) {
			c.violate(promiseSeparated, 1, "%x reached every honest operator by %v, and had no position at a settled time of %v",
				r.id, brief(c.at(last)), brief(c.at(claimed)))
		}
	}
}

// claimOf returns the time that a Delay takes a certificate to give. A limited one is written a millisecond early for each step of its code.
func claimOf(settled protocol.Stamp) protocol.Stamp {
	return settled.WholeMilliseconds() + settled%protocol.Millisecond*protocol.Millisecond
}

// inTime reports whether a row counts as received by a lane that lists it at a stamp.
func (c *checker) inTime(number int, stamp protocol.Stamp) bool {
	id := protocol.ID(c.rows[number].id)
	return !c.crossover.ByHorizon(id) || stamp <= id.UnitExpiry()
}

// measureCancels plays all the liars' races, whatever their leads, at a venue that delays takers. Each victim stands for a cancel.
// It fails the run if a taker beats one that was prompt.
func (c *checker) measureCancels(ctx context.Context) error {
	type duel struct {
		cancel, taker int
		twins         bool
		seen          record.Time
	}
	var duels []duel
	var declined, taken int
	takers := map[int]bool{}
	for _, source := range c.run.Operators {
		err := record.Races.Read(ctx, source, func(r *record.Race) error {
			d := duel{int(c.byRef.find(&r.VictimRef)), int(c.byRef.find(&r.ThiefRef)), r.Twins(), r.Seen}
			decoy := int(c.byRef.find(&r.DecoyRef))
			executes := d.taker >= 0 && d.taker < c.placed && (decoy < 0 || d.taker < decoy)
			if r.VictimRef == [32]byte{} {
				declined, taken = declined+1, taken+int(one(executes))
			} else if executes && d.cancel >= 0 {
				duels, takers[d.taker] = append(duels, d), true
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if declined > 0 {
		c.note("of %d takers that a liar did not choose, %d came before their decoys all the same", declined, taken)
	}
	if len(duels) == 0 {
		return nil
	}
	book := venue.Run(c.placed, func(position int) protocol.Stamp { return c.rows[position].agreed }, takers)
	lost := 0
	for _, d := range duels {
		lost += int(one(book.Beats(d.taker, d.cancel) && c.prompt(d.cancel, d.seen)))
		needed := report.Infinite
		if d.cancel < c.placed {
			needed = report.MillisOf(book.Needed(d.taker, d.cancel))
		}
		for _, figures := range c.figures(c.when(&c.rows[d.cancel])) {
			score := &figures.Cancels
			if d.twins {
				score = &figures.CancelsAgainstTwins
			}
			score.Raced++
			score.Beaten += one(d.taker < d.cancel)
			score.BeatenWithDelay += one(book.Beats(d.taker, d.cancel))
			score.LeastDelay = max(score.LeastDelay, needed)
		}
	}
	if lost > 0 {
		c.fail("liars beat %d cancels despite a delay of %v", lost, venue.Delay)
	}
	return nil
}

// prompt reports whether more than f honest operators received a cancel within the venue's delay of a liar's seeing it.
func (c *checker) prompt(cancel int, seen record.Time) bool {
	received := 0
	for _, lane := range c.honesty.at(seen) {
		stamp := c.vector(cancel)[lane]
		received += int(one(stamp != missing && c.at(stamp) < seen+venue.Delay && c.inTime(cancel, stamp)))
	}
	return received > c.f
}
