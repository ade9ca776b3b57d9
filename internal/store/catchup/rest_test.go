package catchup

import (
	"testing"
	"time"
)

func TestARestDoublesWithEachFailureAndIsForgotten(t *testing.T) {
	var r rest
	expect := func(now, length time.Duration) {
		t.Helper()
		if r.fail(now); r.over(now+length-1) || !r.over(now+length) {
			t.Fatalf("a failure at %v rests it until %v, want %v", now, r.until, now+length)
		}
	}
	for length := firstRest; length <= 2*maxRest; length *= 2 {
		expect(r.until, min(length, maxRest))
	}
	expect(r.until-time.Second, time.Second)
	r.succeed()
	r.succeed()
	expect(r.until, maxRest/2)
	expect(r.until+maxRest+1, firstRest)
}
