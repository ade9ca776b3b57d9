package tune

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyTheFavouredGoroutineRunsAhead(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	priority := func() int {
		value, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
		return value
	}
	usual := priority()
	for _, cores := range []int{favourCores - 1, favourCores} {
		runtime.GOMAXPROCS(cores)
		done := make(chan struct{})
		go func() {
			defer close(done)
			want := usual
			if Favour() {
				want = min(usual+favour, 40)
			}
			child := make(chan int)
			go func() { child <- priority() }()
			if other, own := <-child, priority(); own != want || other != usual || cores < favourCores && own != usual {
				t.Errorf("on %d cores it has priority %d and its child %d, where %d is usual", cores, own, other, usual)
			}
		}()
		<-done
	}
}
