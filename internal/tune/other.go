//go:build !linux

package tune

import "math"

func makeRoomy(_, _, _ int64, _ bool) {}
func useHugePages(int64)              {}

// Available knows of no limit on this system.
func Available() int64 { return math.MaxInt64 }

// Favour does nothing on this system.
func Favour() bool { return false }
