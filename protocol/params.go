package protocol

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"
)

// Params are the settings on which all operators must agree. Lengths of time
// are whole milliseconds.
type Params struct {
	// Tick is how often an operator reports and the leader proposes.
	Tick Stamp
	// Hold and Deadline bound how long the ordering rule waits for late reports.
	Hold, Deadline Stamp
	// MaxExpiry is how far ahead of its arrival a transaction may expire.
	MaxExpiry Stamp
	// MaxPayload is the size of the largest payload, in bytes.
	MaxPayload int
}

// DefaultParams returns the settings of a network that names none.
func DefaultParams() Params {
	return Params{
		Tick:       20 * Millisecond,
		Hold:       200 * Millisecond,
		Deadline:   300 * Millisecond,
		MaxExpiry:  30 * Second,
		MaxPayload: 4096,
	}
}

// UsualLifetime is the default time from signing a transaction to its expiry.
func (p Params) UsualLifetime() time.Duration { return min(10*time.Second, p.MaxExpiry.Duration()/2) }

// EarliestStamp returns the lowest stamp at which a report of a transaction with this expiry counts.
func (p Params) EarliestStamp(expiry Stamp) Stamp { return expiry - p.MaxExpiry }

// TooFar reports whether an expiry is too far ahead of a stamp. The ledger skips such a report, so no honest lane makes one.
func (p Params) TooFar(expiry, stamp Stamp) bool { return stamp < p.EarliestStamp(expiry) }

func (p Params) withDefaults() Params {
	defaults := DefaultParams()
	return Params{
		Tick:       cmp.Or(p.Tick, defaults.Tick),
		Hold:       cmp.Or(p.Hold, defaults.Hold),
		Deadline:   cmp.Or(p.Deadline, defaults.Deadline),
		MaxExpiry:  cmp.Or(p.MaxExpiry, defaults.MaxExpiry),
		MaxPayload: cmp.Or(p.MaxPayload, defaults.MaxPayload),
	}
}

func (p Params) validate() error {
	for _, limit := range []struct {
		name             string
		value, low, high Stamp
	}{
		{"tick_ms", p.Tick, Millisecond, Second},
		{"hold_ms", p.Hold, Millisecond, 60 * Second},
		{"deadline_ms", p.Deadline, p.Hold, 60 * Second},
		{"max_expiry_ms", p.MaxExpiry, Second, 600 * Second},
	} {
		if limit.value < limit.low || limit.value > limit.high || limit.value%Millisecond != 0 {
			return fmt.Errorf("%s must be a whole number from %d to %d", limit.name, limit.low/Millisecond, limit.high/Millisecond)
		}
	}
	if p.MaxPayload < 1 || p.MaxPayload > MaxPayload {
		return fmt.Errorf("max_payload must be from 1 to %d", MaxPayload)
	}
	return nil
}

type paramsFile struct {
	Tick       uint32 `json:"tick_ms"`
	Hold       uint32 `json:"hold_ms"`
	Deadline   uint32 `json:"deadline_ms"`
	MaxExpiry  uint32 `json:"max_expiry_ms"`
	MaxPayload uint32 `json:"max_payload"`
}

func (f paramsFile) values() []uint32 {
	return []uint32{f.Tick, f.Hold, f.Deadline, f.MaxExpiry, f.MaxPayload}
}

func (p Params) file() paramsFile {
	return paramsFile{
		Tick:       uint32(p.Tick / Millisecond),
		Hold:       uint32(p.Hold / Millisecond),
		Deadline:   uint32(p.Deadline / Millisecond),
		MaxExpiry:  uint32(p.MaxExpiry / Millisecond),
		MaxPayload: uint32(p.MaxPayload),
	}
}

// MarshalJSON writes lengths of time in milliseconds.
func (p Params) MarshalJSON() ([]byte, error) { return json.Marshal(p.file()) }

// UnmarshalJSON reads what MarshalJSON writes.
func (p *Params) UnmarshalJSON(data []byte) error {
	var f paramsFile
	if err := DecodeStrictly(data, &f); err != nil {
		return fmt.Errorf("params: %w", err)
	}
	*p = f.params()
	return nil
}

func (f paramsFile) params() Params {
	return Params{
		Tick:       Stamp(f.Tick) * Millisecond,
		Hold:       Stamp(f.Hold) * Millisecond,
		Deadline:   Stamp(f.Deadline) * Millisecond,
		MaxExpiry:  Stamp(f.MaxExpiry) * Millisecond,
		MaxPayload: int(f.MaxPayload),
	}
}
