package deskapi

import "time"

// LeaseTerm is how long after Lease.Heard a door may go on taking frames. The rest of MaxHold is for it to refuse in.
const LeaseTerm = MaxHold - MaxTrail

// Lease tells a door which of its frames have their places. Its times are by the door's stopwatch.
type Lease struct {
	// Heard is the time before which the desk has all that the door read.
	Heard time.Duration
	// Passed is how far the lane has ever gone without waiting for the door, or zero.
	Passed time.Duration
}
