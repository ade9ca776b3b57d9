package config

import (
	"fmt"
	"math"

	"tidewater/internal/tune"
)

// The memory of a process that is given no setting. A core and two doors take as
// much as an operator in one process.
const (
	operatorMemory = 4 << 30
	coreMemory     = 3 << 30
	doorMemory     = 512 << 20

	minOperatorMemory = 256 << 20
	minDoorMemory     = 128 << 20
)

// parseMemory returns the size in text, or usual if there is none, but no more than is available.
func parseMemory(text string, usual, least int64) (int64, error) {
	size := usual
	if text != "" {
		var ok bool
		if size, ok = parseSize(text); !ok || size < least {
			return 0, fmt.Errorf(`memory: %q is not a size of at least %s, such as "%s"`, text, FormatSize(least), FormatSize(usual))
		}
	}
	available := tune.Available()
	if available < least/2 {
		return 0, fmt.Errorf("memory: the limits of this process leave it only %s; raise ulimit -v or -d, or its container's limit", FormatSize(available))
	}
	return min(size, available), nil
}

// FollowerMemory returns what a follower may use. It has no setting for that.
func FollowerMemory() (int64, error) {
	size, err := parseMemory("", math.MaxInt64, minDoorMemory)
	return max(size, minDoorMemory), err
}

// FormatSize writes a size as a setting takes it, rounded down to a MiB.
func FormatSize(bytes int64) string {
	if bytes%(1<<30) == 0 {
		return fmt.Sprintf("%dGiB", bytes>>30)
	}
	return fmt.Sprintf("%dMiB", bytes>>20)
}

// ShareMemory returns the memory setting for each of several operators that share
// this machine, so that together they leave a quarter of it.
func ShareMemory(operators int) int64 {
	return min(max(tune.Available()/4*3/int64(operators), minOperatorMemory), operatorMemory)
}
