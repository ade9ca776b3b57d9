package desk

import (
	"testing"
	"time"

	"tidewater/internal/door/deskapi"
)

func TestEveryBreakInTakingCancelsStartsTheOpeningAnew(t *testing.T) {
	const look = 100 * time.Millisecond
	var o opening
	now := time.Hour
	for i, step := range []struct {
		gap   time.Duration
		ready bool
		doors int
		want  time.Duration
	}{
		{look, true, 1, 0},
		{look, true, 2, look},
		{look, true, 1, 0}, // a door is lost
		{look, true, 1, look},
		{look, false, 1, 0},
		{look, true, 1, 0},
		{look, true, 0, 0},
		{look, true, 0, 0},
		{look, true, 1, 0},
		{look, true, 1, look},
		{deskapi.MaxHold + look, true, 1, 0}, // the process stood still
	} {
		if now += step.gap; (step.gap > deskapi.MaxHold || step.doors < o.doors) && o.length(now, step.doors) > 0 {
			t.Errorf("step %d: a process that has just woken or lost a door counts as open until the next look", i)
		}
		if o.note(now, step.ready, step.doors); o.length(now, step.doors) != step.want {
			t.Errorf("step %d: open for %v, not %v", i, o.length(now, step.doors), step.want)
		}
	}
}

func TestADoorCountsOnlyWhileItsLeaseHolds(t *testing.T) {
	m := merge{queues: []*queue{{heard: true, complete: time.Second, offset: time.Hour}, {heard: true, left: true, offset: 2 * time.Hour}, {offset: 2 * time.Hour}}}
	lapses := time.Hour + time.Second + deskapi.LeaseTerm
	if before, after := m.leased(lapses-1), m.leased(lapses); before != 1 || after != 0 {
		t.Errorf("%d doors count before the lapse, and %d after it", before, after)
	}
}

func TestPrivateDoorsCountOnlyBesideAPublicOne(t *testing.T) {
	public := &queue{heard: true}
	m := merge{queues: []*queue{{heard: true, private: true}, public}}
	both := m.leased(0)
	if public.left = true; both != 2 || m.leased(0) != 0 {
		t.Errorf("%d doors count, and %d once the public one has left", both, m.leased(0))
	}
}
