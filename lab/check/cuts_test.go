package check

import "testing"

func TestACensoredLaneFailsTheRun(t *testing.T) {
	for holders, passes := range map[int]bool{2: true, 3: false} {
		s := newStory(t, smallPlot)
		s.acknowledge = func(operator int, height uint64, acks []uint64) {
			if acks[4] = height; operator < holders && height == 40 {
				acks[4]++
			}
		}
		r := s.publish().judge()
		if r.Passed() != passes {
			t.Errorf("with %d holders the failures are %q", holders, r.Failures)
		}
		if !passes {
			mentions(t, r.Failures, "censors lane 4")
		}
	}
}
