package sim

import "fmt"

// unanswered names a transaction that a running operator admitted, and that has
// neither a position nor a refusal from it, or that it was asked the receipt of and has not answered.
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
