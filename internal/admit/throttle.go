package admit

import (
	"maps"
	"time"

	"tidewater/protocol"
)

// throttleBurst is how far an account may run ahead of the advice. It spans the
// pulses of trading flow.
const throttleBurst = 250 * time.Millisecond

// Throttle holds a client's accounts to the operators' advice. What it holds back
// costs the operators nothing, and they cannot disagree about it.
//
// It remembers only accounts that passed within the last second or so. The zero
// value is ready for use, by one goroutine at a time.
type Throttle struct {
	paid  map[protocol.PublicKey]time.Duration // by when each account will have earned what it sent
	swept time.Duration
}

// Pass reports whether to send a transaction while each account is advised to send
// at most advice a second. now is the time on a monotonic clock.
func (t *Throttle) Pass(now time.Duration, advice float64, account protocol.PublicKey, id *protocol.ID) bool {
	if t.paid == nil {
		t.paid = map[protocol.PublicKey]time.Duration{}
	}
	if now-t.swept > 2*throttleBurst {
		t.swept = now
		maps.DeleteFunc(t.paid, func(_ protocol.PublicKey, paid time.Duration) bool { return paid < now })
	}
	paid := max(t.paid[account], now)
	if paid > now+throttleBurst {
		return false
	}
	t.paid[account] = paid + time.Duration(float64(time.Second)/max(advice, lightRate))
	// Light accounts are too many to count, so below their rate they draw lots.
	return float64(lightRate*fraction(id)) < advice
}
