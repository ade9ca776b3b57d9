package ahead

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestResultsKeepTheOrderOfTheirInputs(t *testing.T) {
	delays := rand.New(rand.NewPCG(1, 2)).Perm(200)
	got := slices.Collect(Map(slices.Values(delays), func(delay int) int {
		time.Sleep(time.Duration(delay) * time.Microsecond)
		return delay
	}))
	if !slices.Equal(got, delays) {
		t.Errorf("got %v, want %v", got, delays)
	}
}

func TestABreakEndsEndlessInputsAndAllWork(t *testing.T) {
	var begun, ended atomic.Int32
	endless := func(yield func(int) bool) {
		for more := true; more; {
			more = yield(0)
		}
	}
	for range Map(endless, func(int) int {
		begun.Add(1)
		time.Sleep(time.Millisecond)
		return int(ended.Add(1))
	}) {
		break
	}
	if begun.Load() != ended.Load() || begun.Load() > maxWorkers+1 {
		t.Errorf("%d pieces of work began and %d ended", begun.Load(), ended.Load())
	}
}
