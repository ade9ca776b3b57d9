package tune

import (
	"runtime"
	"testing"
	"time"
)

// A change waits for the collection that is under way, and the desk asks for Cores as it admits.
func TestCoresNeitherWaitsForAChangeOfProcessorsNorSeesIt(t *testing.T) {
	cores := runtime.GOMAXPROCS(0)
	check := func() {
		answer := make(chan int, 1)
		go func() { answer <- Cores() }()
		select {
		case got := <-answer:
			if got != cores {
				t.Errorf("%d cores became %d", cores, got)
			}
		case <-time.After(30 * time.Second):
			t.Fatal("Cores waits")
		}
	}
	setProcessors = func(n int) int {
		check()
		defer check()
		return runtime.GOMAXPROCS(n)
	}
	defer func() { setProcessors = runtime.GOMAXPROCS }()
	want := func(added int) {
		t.Helper()
		if check(); runtime.GOMAXPROCS(0) != cores+added {
			t.Errorf("%d cores and %d more are %d processors", cores, added, runtime.GOMAXPROCS(0))
		}
	}
	first, second := AddProcessor(), AddProcessor()
	want(2)
	first()
	want(1)
	second()
	want(0)
}
