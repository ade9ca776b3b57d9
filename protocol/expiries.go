package protocol

import (
	"errors"
	"sort"
)

// ExpiriesPath is where a node serves its Expiries, and CertificatePath its newest certificate.
const (
	ExpiriesPath    = "/v1/expiries"
	CertificatePath = "/v1/certificate"
)

// MaxPeriods is the most that Expiries may have.
const MaxPeriods = 1024

// Expiries is a node's word on what can no longer be ordered. It is not signed, and if true it stays so.
type Expiries struct {
	// No transaction that expires in Closed takes a position from Size on.
	Size   uint64  `json:"size"`
	Closed Periods `json:"closed"`
}

// Validate checks the periods.
func (e *Expiries) Validate() error { return e.Closed.Validate() }

// Period is the times from From up to To, which it excludes.
type Period struct {
	From Stamp `json:"from"`
	To   Stamp `json:"to"`
}

// Periods rise, and do not overlap.
type Periods []Period

// Validate checks that they do, and their number.
func (p Periods) Validate() error {
	if len(p) > MaxPeriods {
		return errors.New("there are too many periods")
	}
	for i, period := range p {
		if period.From >= period.To || period.From < p[:i].End() {
			return errors.New("the periods do not rise")
		}
	}
	return nil
}

// Has reports whether t lies in one.
func (p Periods) Has(t Stamp) bool {
	i := sort.Search(len(p), func(i int) bool { return t < p[i].To })
	return i < len(p) && p[i].From <= t
}

// End returns the end of the last, or zero.
func (p Periods) End() Stamp {
	if len(p) == 0 {
		return 0
	}
	return p[len(p)-1].To
}

// Add appends a later period, unless it is empty. Past MaxPeriods it drops the earliest.
func (p Periods) Add(from, to Stamp) Periods {
	if from >= to {
		return p
	}
	return append(p[max(len(p)+1-MaxPeriods, 0):], Period{from, to})
}
