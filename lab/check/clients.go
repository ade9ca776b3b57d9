package check

import (
	"context"
	"fmt"
	"math"
	"slices"

	"tidewater/lab/record"
	"tidewater/protocol"
)

// pair is the references of a probe's two halves; one that was not sent is zero.
type pair struct{ first, second [32]byte }

// unplaced is a valid transaction that took no position.
type unplaced struct {
	row
	frame uint64
}

// readTxs joins what the clients sent and heard to the sequence.
func (c *checker) readTxs(ctx context.Context) error {
	c.frames, c.pairs = make([][]rowNumber, len(c.generators)), map[uint64]*pair{}
	c.replayed = map[rowNumber]bool{}
	rest := make([][]unplaced, len(c.generators))
	err := together(len(c.generators), func(g int) error {
		c.frames[g] = slices.Repeat([]rowNumber{noRow}, int(min(c.generators[g].Frames, maxRows)))
		var count uint64
		err := record.Txs.Read(ctx, c.run.Generators[g], func(tx *record.Tx) error {
			count++
			switch number := c.judgeTx(tx); {
			case !tx.Kind.Valid():
				if tx.Kind == record.Replay && number != noRow {
					c.noteReplay(number)
				}
			case number == noRow:
				r := row{id: tx.ID, ref: tx.Ref}
				if r.hear(tx); r.outcome == record.Unasked {
					r.outcome = record.Unanswered
				}
				rest[g] = append(rest[g], unplaced{r, tx.Frame})
			case c.rows[number].recorded:
				return fmt.Errorf("transaction %x is recorded twice", tx.ID)
			default:
				c.rows[number].hear(tx)
				c.chain(g, tx.Frame, number)
			}
			c.notePair(tx)
			return nil
		})
		if err == nil && count != c.generators[g].Txs {
			c.fail("%s holds %d transactions, but says %d", c.run.Generators[g], count, c.generators[g].Txs)
		}
		return err
	})
	for g, list := range rest {
		for i := range list {
			c.rows = append(c.rows, list[i].row)
			c.chain(g, list[i].frame, rowNumber(len(c.rows)-1))
		}
	}
	// A bundle is found as its first row. Any other repeated reference is a repeated ID, and was counted with those.
	c.byRef = newIndex(len(c.rows), func(i rowNumber) *[32]byte { return &c.rows[i].ref }, func(_, _ rowNumber) {})
	return err
}

func (r *row) hear(tx *record.Tx) {
	r.notSent, r.never, r.inOrder, r.streamed, r.signatures = tx.NotSent, tx.Never, tx.InOrder, tx.Streamed, uint16(tx.Signatures)
	r.recorded, r.kind, r.outcome, r.site = true, tx.Kind, tx.Outcome, int16(tx.Site)
	r.scheduled, r.sent, r.answered = tx.Scheduled, tx.Sent, tx.Answered
	r.lateMicros, r.index = int32(min((tx.Sent-tx.Due).Microseconds(), math.MaxInt32)), uint16(tx.Index)
}

// chain adds a row to the list of those that travelled in a frame.
func (c *checker) chain(generator int, frame uint64, number rowNumber) {
	if frames := c.frames[generator]; frame < uint64(len(frames)) {
		c.rows[number].nextInFrame, frames[frame] = frames[frame], number
	}
}

// judgeTx checks what a client was told, and returns the transaction's position if it has one.
func (c *checker) judgeTx(tx *record.Tx) rowNumber {
	number := rowNumber(tx.Position)
	if tx.Outcome != record.Receipted || !c.holds(tx.ID, tx.Place) {
		number = c.byID.find(&tx.ID)
		switch {
		case tx.Outcome != record.Receipted:
		case number == noRow:
			c.violate(promiseSaved, 1, "%x has a receipt for position %d and is not in the feed", tx.ID, tx.Position)
		default:
			c.violate(promiseSaved, 1, "%x has a receipt for %+v and is at %+v", tx.ID, tx.Place, c.place(uint64(number)))
		}
	}
	// A badly signed bundle has the names of its true copy. Every bundle in the feed has its signatures checked.
	spoiled := tx.Kind == record.Malformed || tx.Kind == record.BadSignature && !protocol.ID(tx.ID).InBundle()
	if spoiled && number != noRow && c.rows[number].ref == tx.Ref {
		c.violate(promiseSequence, 1, "position %d holds a transaction that had to be rejected", number)
	}
	return number
}

func (c *checker) noteReplay(number rowNumber) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.replayed[number] = true
}

func (c *checker) notePair(tx *record.Tx) {
	if tx.Kind != record.ProbeFirst && tx.Kind != record.ProbeSecond {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.pairs[tx.Pair]
	if p == nil {
		p = new(pair)
		c.pairs[tx.Pair] = p
	}
	if tx.Kind == record.ProbeFirst {
		p.first = tx.Ref
	} else {
		p.second = tx.Ref
	}
}

// readLookups judges the clients' later requests for receipts that they already held.
func (c *checker) readLookups(ctx context.Context) error {
	var unanswered int
	for _, source := range c.run.Generators {
		err := record.Lookups.Read(ctx, source, func(l *record.Lookup) error {
			c.report.Checked.Lookups++
			switch {
			case l.Outcome == record.Unanswered:
				unanswered++
			case l.Outcome == record.Refused:
				c.violate(promiseSaved, 1, "at %v the network denied the receipt for position %d", brief(l.Asked), l.Held.Position)
			case l.Found != l.Held:
				c.violate(promiseSaved, 1, "at %v the receipt for %+v had become %+v", brief(l.Asked), l.Held, l.Found)
			case !l.Body:
				c.violate(promiseSaved, 1, "at %v the body of position %d could not be fetched", brief(l.Asked), l.Held.Position)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if unanswered > 0 {
		c.note("%d of %d lookups got no answer", unanswered, c.report.Checked.Lookups)
	}
	return nil
}
