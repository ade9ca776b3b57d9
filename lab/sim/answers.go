package sim

import "fmt"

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
