package admit

import (
	"math"
	"time"
)

// A Meter lets a connection overdraw its allowance by one frame of any weight, and by urgentLoan. That does not shrink
// with the share, and one that connects again repays nothing. So all such loans together get a fixed part of the budget.
const (
	loanShare = 1.0 / 8
	// A connection borrows once it has passed its Meter at so many times its grant. No burst or long turn does.
	borrowing = 2 * overGrant
)

// loans has the weight that connections have asked to borrow, which fades over a second.
type loans struct {
	at    time.Duration
	asked float64
}

// ask counts a frame, and returns its chance. A lone one is sure.
func (l *loans) ask(now time.Duration, weight, budget float64) float64 {
	l.asked, l.at = l.asked*math.Exp((l.at-now).Seconds())+weight, now
	return (loanShare*budget + weight) / l.asked
}
