// Package x is throwaway: switches and gauges for tracing the burst.
package x

import (
	"os"
	"runtime"
	"strings"
	"sync"
)

var on = map[string]bool{}

func init() {
	for _, name := range strings.Split(os.Getenv("X"), ",") {
		on[name] = true
	}
	if on["mutex"] {
		runtime.SetMutexProfileFraction(20)
	}
}

func On(name string) bool { return on[name] }

var (
	mu     sync.Mutex
	values = map[string]float64{}
	peaks  = map[string]float64{}
)

func Set(name string, v float64) { mu.Lock(); values[name] = min(v, 9e9); mu.Unlock() }
func Add(name string, v float64) { mu.Lock(); values[name+"_total"] += v; mu.Unlock() }
func Max(name string, v float64) { mu.Lock(); peaks[name] = max(peaks[name], v); mu.Unlock() }
func B(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func Each(f func(string, float64)) {
	mu.Lock()
	defer mu.Unlock()
	for k, v := range values {
		f(k, v)
	}
	for k, v := range peaks {
		f(k, v)
		peaks[k] = 0
	}
}
