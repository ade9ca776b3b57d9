package protocol

import (
	"fmt"
	"strconv"
	"time"
)

// Stamp is a time since 1970, or a length of time, in units of 100 ns.
type Stamp int64

// Common lengths of time, and the latest time that any format accepts. Two
// stamps below MaxStamp can be added without overflow.
const (
	Microsecond Stamp = 10
	Millisecond       = 1000 * Microsecond
	Second            = 1000 * Millisecond
	MaxStamp    Stamp = 1 << 62
)

const stampUnit = 100 * time.Nanosecond

// StampOf converts a time, rounding down.
func StampOf(t time.Time) Stamp {
	return Stamp(t.Unix())*Second + SpanOf(time.Duration(t.Nanosecond()))
}

// SpanOf converts a length of time, rounding toward zero.
func SpanOf(d time.Duration) Stamp { return Stamp(d / stampUnit) }

// Time returns s as a time in UTC.
func (s Stamp) Time() time.Time {
	return time.Unix(int64(s/Second), int64((s % Second).Duration())).UTC()
}

// WholeMilliseconds rounds s toward zero.
func (s Stamp) WholeMilliseconds() Stamp { return s - s%Millisecond }

// Duration returns s as a length of time.
func (s Stamp) Duration() time.Duration { return time.Duration(s) * stampUnit }

// MarshalText writes decimal digits. JSON carries a stamp as a string because
// it is too large for the numbers of JavaScript.
func (s Stamp) MarshalText() ([]byte, error) { return strconv.AppendInt(nil, int64(s), 10), nil }

// UnmarshalText reads decimal digits.
func (s *Stamp) UnmarshalText(text []byte) error {
	value, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return fmt.Errorf("read stamp: %w", err)
	}
	*s = Stamp(value)
	return nil
}
