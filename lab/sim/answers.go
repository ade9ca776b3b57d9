package sim

import "fmt"

// unanswered names a transaction to which a running operator owes an answer: it
// admitted the transaction, which has neither a position nor a refusal, or it
// was asked for the receipt and sent nothing.
func (j *judge) unanswered(m *machine) string {
	if uint64(len(j.sequence)) < j.head.Result.Size {
		return "" // retention ran ahead of the judge
	}
	for _, item := range j.clients.units {
		_, placed := j.positions[item.ID]
		for _, w := range m.process.allWires {
			if w.waiting[item.ID] && !w.closed && (!placed || w.receipts && !m.damaged) {
				return fmt.Sprintf("has not answered for %s", j.describe(item.ID, j.reports))
			}
		}
	}
	return ""
}
