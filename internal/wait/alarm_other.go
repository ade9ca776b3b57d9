//go:build !linux

package wait

import "time"

// alarm is needed only on Linux.
type alarm struct{}

func newAlarm() alarm { return alarm{} }

func (alarm) set(time.Duration) {}

func (alarm) close() {}
