package verify

import (
	"os"
	"runtime"
	"strings"
)

var yields = strings.Contains(os.Getenv("X"), "yield")

// Yield is an experiment.
func Yield() {
	if yields {
		runtime.Gosched()
	}
}
