package inorder

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
)

// rig is a queue whose frames are numbers. Frame n has ID n, unless a test says otherwise.
type rig struct {
	*testing.T
	*Queue[int]
	group           Group
	passed, refused []int
}

func newRig(t *testing.T) *rig {
	t.Helper()
	r := &rig{T: t}
	r.Queue = New[int](&r.group, func() {})
	return r
}

func idsOf(numbers ...int) (ids []protocol.ID) {
	for _, number := range numbers {
		var id protocol.ID
		binary.BigEndian.PutUint64(id[24:], uint64(number))
		ids = append(ids, id)
	}
	return ids
}

const lifetime = 10 * protocol.Second

func refusal(numbers ...int) Refusal {
	return Refusal{IDs: idsOf(numbers...), Accounts: 1, Lapses: lifetime}
}

func waiter(of Accounts, frame int) Waiter[int] {
	return Waiter[int]{Frame: frame, Accounts: of, Since: time.Duration(frame), Bytes: 100}
}

func (r *rig) pass(frame int) { r.passed = append(r.passed, frame) }

// review ends the waits up to that of a frame.
func (r *rig) review(clock protocol.Stamp, stale int) {
	r.Review(Review[int]{Lapsed: clock, Stale: time.Duration(stale), Pass: r.pass, Refuse: func(frame int) Refusal {
		r.refused = append(r.refused, frame)
		return Refusal{IDs: idsOf(frame), Accounts: 1, Lapses: 2 * lifetime}
	}})
}

func (r *rig) expect(frames ...int) {
	r.Helper()
	r.Advance(time.Hour, r.pass)
	if !slices.Equal(r.passed, frames) {
		r.Fatalf("frames %v went on, want %v", r.passed, frames)
	}
	r.passed = nil
}

func (r *rig) expectEmpty() {
	r.Helper()
	if r.Len() != 0 || r.group.Bytes() != 0 || len(r.group.awaiting) != 0 {
		r.Fatalf("%d places, %d bytes and %d keys are left", r.Len(), r.group.Bytes(), len(r.group.awaiting))
	}
}

func TestARefusedFrameIsInTheTablesOnce(t *testing.T) {
	r, numbers := newRig(t), rand.New(rand.NewPCG(1, 1)).Perm(1000)
	r.Mark(refusal(numbers...))
	r.Wait(waiter(1, 1))
	for part := range slices.Chunk(numbers, 300) {
		r.expect()
		if entries := len(r.awaiting) + len(r.early) + len(r.group.awaiting); entries != 2 {
			t.Fatalf("the tables have %d entries", entries)
		}
		r.Lift(idsOf(part...))
	}
	r.expect(1)
	r.expectEmpty()
}

func TestAFrameGoesOnJustWhenAllBeforeItIsLifted(t *testing.T) {
	for seed := range uint64(300) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		var standing, waiting []int
		for next := 0; next < 200 || len(standing) > 0; {
			switch step := random.IntN(4); {
			case step == 0 && next < 200:
				frame := []int{next, next + 1, next + 2, next + 3}[:1+random.IntN(4)]
				r.Mark(refusal(frame...))
				standing, next = append(standing, frame...), next+len(frame)
			case step == 1 && next < 200:
				r.Wait(waiter(1<<random.IntN(2), next))
				waiting, next = append(waiting, next), next+1
			case step == 2:
				r.review(0, -1)
			case len(standing) > 0:
				from := random.IntN(len(standing))
				to := min(from+1+random.IntN(4), len(standing))
				r.Lift(idsOf(standing[from:to]...))
				standing = slices.Delete(standing, from, to)
			}
			due, _ := slices.BinarySearch(waiting, append(standing, next)[0])
			r.expect(waiting[:due]...)
			waiting = waiting[due:]
		}
		r.expectEmpty()
	}
}

func TestARelayLiftsAMarkWithoutKnowingItsQueue(t *testing.T) {
	r, stirred := newRig(t), 0
	r.stir = func() { stirred++ }
	r.Mark(refusal(1, 2, 3))
	r.Wait(waiter(1, 4))
	r.group.Lift(idsOf(9, 1, 2))
	r.expect()
	r.group.Lift(idsOf(3))
	r.expect(4)
	if stirred != 1 {
		t.Errorf("its owner was told %d times", stirred)
	}
}

func TestOneLiftEndsEveryRefusalOfAFrame(t *testing.T) {
	r := newRig(t)
	r.Mark(refusal(1, 2))
	r.Mark(refusal(1, 2))
	r.Mark(refusal(2))
	r.Wait(waiter(1, 3))
	r.Lift(idsOf(1, 2))
	r.expect(3)
	r.expectEmpty()
}

func TestALiftSaysNothingOfALaterRefusal(t *testing.T) {
	r := newRig(t)
	r.Mark(refusal(1))
	r.Lift(idsOf(3))
	r.Mark(refusal(2, 3))
	r.Wait(waiter(1, 4))
	r.Lift(idsOf(1, 2))
	r.expect()
}

func TestCopiesTakeTheirOldPlacesInWhateverOrderTheyCome(t *testing.T) {
	for _, outwaited := range []bool{false, true} {
		for _, order := range [][]int{{1, 2}, {2, 1}} {
			r := newRig(t)
			r.Mark(refusal(1))
			r.Mark(refusal(2))
			if outwaited {
				r.Wait(waiter(2, 3))
				r.review(0, 3)
				r.expect(3)
			}
			r.Wait(waiter(1, 4))
			for _, frame := range order {
				r.Replace(waiter(1, frame), idsOf(frame)[0], idsOf(frame))
				r.Advance(time.Hour, r.pass)
			}
			r.expect(1, 2, 4)
			r.expectEmpty()
		}
	}
}

func TestACopyWaitsForAnEarlierCallThatItLeavesOut(t *testing.T) {
	r := newRig(t)
	r.Mark(refusal(1, 2, 3))
	r.Wait(waiter(1, 4))
	if r.Replace(waiter(1, 9), idsOf(1)[0], idsOf(1, 9)) {
		t.Fatal("something new took an old place")
	}
	r.Replace(waiter(1, 1), idsOf(1)[0], idsOf(1, 3))
	r.expect()
	r.Lift(idsOf(2))
	r.expect(1, 4)
}

func TestWhatIsRefusedAfterItHasLeftGoesAheadInItsOrder(t *testing.T) {
	r := newRig(t)
	r.Mark(refusal(3))
	r.MarkPassed(refusal(1))
	r.MarkPassed(refusal(2))
	for _, frame := range []int{3, 2, 1} {
		r.Replace(waiter(1, frame), idsOf(frame)[0], idsOf(frame))
	}
	r.expect(1, 2, 3)
}

func TestAWaitThatRunsOutRefusesOnlyTheMarkedAccount(t *testing.T) {
	r := newRig(t)
	r.Mark(refusal(1))
	for frame := 2; frame <= 5; frame++ {
		r.Wait(waiter(1<<(frame%2), frame))
	}
	r.review(0, 3)
	r.expect(3)
	if !slices.Equal(r.refused, []int{2, 4}) || r.Bytes() != 4*placeBytes+3*(markBytes+idBytes)+100 {
		t.Fatalf("frames %v were refused, and %d bytes are held", r.refused, r.Bytes())
	}
	r.review(lifetime+1, 3) // their own refusals outlast the cause
	r.expect()
	r.review(2*lifetime+1, 3)
	r.expect(5)
	r.expectEmpty()
}

func TestAnEmptiedQueueKeepsNothing(t *testing.T) {
	r := newRig(t)
	r.Mark(refusal(1, 2))
	r.Wait(waiter(2, 3))
	r.review(0, 3)
	r.Mark(refusal(4))
	r.Wait(waiter(1, 5))
	r.Lift(idsOf(2))
	r.Empty(func(frame int) { r.refused = append(r.refused, frame) })
	r.expect(3)
	r.expectEmpty()
	if !slices.Equal(r.refused, []int{5}) {
		t.Errorf("frames %v were given up", r.refused)
	}
}

func TestACopyThatIsRefusedAfterItHasLeftStaysAheadOfLaterMarks(t *testing.T) {
	for _, outwaited := range []bool{false, true} {
		r := newRig(t)
		resend := func(frame int) { r.Replace(waiter(1, frame), idsOf(frame)[0], idsOf(frame)) }
		r.MarkPassed(refusal(1))
		r.MarkPassed(refusal(2))
		if outwaited {
			r.Wait(waiter(2, 3))
			r.review(0, 3)
			r.expect(3)
		}
		resend(1)
		r.expect(1)
		r.MarkPassed(refusal(1))
		resend(2)
		r.expect()
		resend(1)
		r.expect(1, 2)
	}
}

func TestOnlyTheWholeIDLiftsAMark(t *testing.T) {
	for at := range len(protocol.ID{}) {
		r, other := newRig(t), idsOf(1)
		other[0][at]++
		r.Mark(refusal(1))
		r.Wait(waiter(1, 2))
		r.Lift(other)
		r.group.Lift(other)
		r.expect()
		r.Lift(idsOf(1))
		r.expect(2)
		r.expectEmpty()
	}
}
