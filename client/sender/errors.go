package sender

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/protocol"
)

// Package client says what each of these proves.
var (
	ErrFull            = errors.New("too many transactions await an outcome")
	ErrNoReceipt error = protocol.Errorf(protocol.CodeTimeout, "no receipt came in time; the transaction may still be ordered")
	ErrOvertaken       = fmt.Errorf("not sent again, since a later call of its account is ordered: %w", ErrNoReceipt)
	ErrNotSent   error = &RefusedError{Code: protocol.CodeBusy}
)

// ErrUnasked ends a transaction whose receipt was not asked for, and that was not refused.
var ErrUnasked = errors.New("no receipt was asked for")

// RefusedError says that too many operators refused a transaction to expect a
// receipt. It wraps the *protocol.Error that most of them gave.
type RefusedError struct {
	Code protocol.Code
	// Count is how many nodes refused. It is zero in ErrNotSent.
	Count int

	skew time.Duration // by which the clock that Sign goes by is ahead of the nodes'
}

func (e *RefusedError) Error() string {
	if e.Count == 0 {
		return fmt.Sprintf("not sent: %v: the network is overloaded or stalled; try again later", e.Code)
	}
	if AboutTheClock(e.Code) && e.skew.Abs() > MaxSkew {
		return fmt.Sprintf("refused by %d of the nodes: %v (this machine's clock is off by %v from theirs)", e.Count, e.Code.Err(), e.skew.Round(time.Second))
	}
	return fmt.Sprintf("refused by %d of the nodes: %v (not final: it is ordered if any operator admitted it)", e.Count, e.Code.Err())
}

// Unwrap makes protocol.CodeOf and errors.Is see the code.
func (e *RefusedError) Unwrap() error { return e.Code.Err() }

// Commonest returns the code that most nodes gave, ignoring zero.
func Commonest(codes []protocol.Code) protocol.Code {
	if len(codes) > 0 && slices.Min(codes) == slices.Max(codes) {
		return codes[0] // as for each transaction in an overload
	}
	var counts [256]uint8
	var best protocol.Code
	for _, code := range codes {
		if code != 0 {
			if counts[code]++; counts[code] > counts[best] {
				best = code
			}
		}
	}
	return best
}
