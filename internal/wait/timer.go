package wait

import "time"

// Timer is a time.Timer that is punctual in a process with nothing else to do.
// On Linux the runtime sleeps for whole milliseconds, so its own are up to one late.
type Timer struct {
	C     <-chan time.Time
	timer *time.Timer
	alarm alarm
}

// NewTimer returns a Timer that is due at once. It takes a file until Close.
func NewTimer() *Timer {
	timer := time.NewTimer(0)
	return &Timer{timer.C, timer, newAlarm()}
}

// Reset makes the Timer due after d. It may be late by slack, which spares a wake-up if that is a millisecond.
func (t *Timer) Reset(d, slack time.Duration) {
	if t.timer.Reset(d); d > 0 && slack < time.Millisecond {
		t.alarm.set(d)
	}
}

// Close stops the Timer.
func (t *Timer) Close() {
	t.timer.Stop()
	t.alarm.close()
}
