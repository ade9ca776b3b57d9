package client

import (
	"errors"
	"fmt"
	"time"

	"tidewater/protocol"
)

var (
	// ErrClosed ends whatever is under way when a Client closes. A transaction
	// that was already sent may still be ordered.
	ErrClosed = errors.New("client is closed")
	// ErrFull is Send's answer when Config.MaxPending would be passed, or 1 GiB
	// of transactions. Nothing was sent.
	ErrFull = errors.New("too many transactions await an outcome")
	// ErrNoReceipt ends a transaction that has no receipt Config.Patience after
	// its expiry. If an operator reported it in time it is still ordered once
	// the network recovers, so look it up before signing a replacement. Test for it with errors.Is.
	ErrNoReceipt error = protocol.Errorf(protocol.CodeTimeout, "no receipt came in time; the transaction may still be ordered")
	// ErrOvertaken ends a transaction that has no receipt though a later call of its account
	// has one. It was not sent again, since it could only come after that one. It wraps ErrNoReceipt.
	ErrOvertaken = fmt.Errorf("not sent again, since a later call of its account is ordered: %w", ErrNoReceipt)
	// ErrNotSent ends a call at once that the client held back in an overload: too many of its calls were
	// open, or the account was over the operators' advice. This call sent nothing, though an earlier one
	// may have sent the same bytes. It is a *RefusedError with the code busy and a Count of zero.
	ErrNotSent error = &RefusedError{Code: protocol.CodeBusy}

	errConnecting = errors.New("no answer yet")
)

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
	if aboutTheClock(e.Code) && e.skew.Abs() > maxSkew {
		return fmt.Sprintf("refused by %d of the nodes: %v (this machine's clock is off by %v from theirs)", e.Count, e.Code.Err(), e.skew.Round(time.Second))
	}
	return fmt.Sprintf("refused by %d of the nodes: %v (not final: it is ordered if any operator admitted it)", e.Count, e.Code.Err())
}

// Unwrap makes protocol.CodeOf and errors.Is see the code.
func (e *RefusedError) Unwrap() error { return e.Code.Err() }

// Final reports whether err, from Submit, Send or an Outcome, proves that those
// bytes will never be ordered. That is so only for faults that the client has
// checked for itself. After any other error the outcome is unknown.
func Final(err error) bool { return protocol.CodeOf(err).Final() }

// commonest returns the code that occurs most often, ignoring zero.
func commonest(codes []protocol.Code) protocol.Code {
	var counts [256]int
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
