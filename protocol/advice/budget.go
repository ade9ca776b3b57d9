package advice

import "time"

const (
	// BudgetRate is how many transactions a second a Budget earns with no receipts.
	BudgetRate = 1000
	// budgetShare is what each receipt earns.
	budgetShare = 0.1
)

// Budget keeps the work that trouble causes, such as resends, to a small share of the work that
// succeeds. It counts transactions. The zero value is ready for use, by one goroutine at a time.
type Budget struct {
	debt    float64
	settled time.Duration
}

// Take reports whether the debt is under credit, and if so adds cost to it. now is the time on a monotonic clock.
func (b *Budget) Take(now time.Duration, cost, credit int) bool {
	b.Repay(BudgetRate * max(now-b.settled, 0).Seconds())
	b.settled = now
	if b.debt >= float64(credit) {
		return false
	}
	b.debt += float64(cost)
	return true
}

// Earn notes that calls got their receipts.
func (b *Budget) Earn(receipts int) { b.Repay(budgetShare * float64(receipts)) }

// Repay takes back the cost of work that proved to be needed.
func (b *Budget) Repay(cost float64) { b.debt = max(b.debt-cost, 0) }
