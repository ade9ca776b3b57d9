package sim

import (
	"fmt"
	"slices"

	"tidewater/internal/core/lane"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// unanswered names a transaction to which a running operator owes an answer: it
// admitted the transaction, which has neither a position nor a refusal, or it
// was asked for the receipt and sent nothing.
func (j *judge) unanswered(m *machine) string {
	for _, item := range j.clients.units {
		for _, w := range m.process.allWires {
			if w.waiting[item.ID] && !w.closed && (!j.output[item.ID] || w.receipts && !m.damaged) {
				return fmt.Sprintf("has not answered for %s", j.describe(item.ID, j.reports))
			}
		}
	}
	return ""
}

// watchedAuthor shows the judge what an honest lane signs.
type watchedAuthor struct {
	replica.Faithful
	signs func(*lane.Segment) // a function, so that a census of the replica does not count the judge
}

// Seal implements replica.Author.
func (a watchedAuthor) Seal(w *lane.Writer, now protocol.Stamp, acks []uint64) *lane.Segment {
	s := a.Faithful.Seal(w, now, acks)
	a.signs(s)
	return s
}

func (j *judge) noteSigned(s *lane.Segment) {
	for _, e := range s.Entries.All() {
		for i, tx := range e.Run.Txs {
			if e.Stamp+protocol.Stamp(i) <= tx.ID.UnitExpiry() {
				j.signedInTime[report{s.Lane, tx.ID}] = true
			}
		}
	}
}

// checkListedInTime demands that a running operator stamped by its expiry all that it admitted. Promise 4 counts no later report.
// What other lanes have ordered first, or the horizon has passed, needs no report, though a later frame that repeats it may be listed whole.
func (j *judge) checkListedInTime(m *machine) {
	for _, item := range j.clients.units {
		at, listed := j.reports[m.operator][item.ID]
		if !listed || at <= item.ID.UnitExpiry() || j.everFaulty(m.operator) || j.repeats[report{m.operator, item.ID}] {
			continue
		}
		if slices.ContainsFunc(m.process.allWires, func(w *wire) bool { return w.admitted[item.ID] && !w.closed }) {
			j.violate(RuleInTime, "%v admitted %s", m, j.describe(item.ID, j.reports))
		}
	}
}
