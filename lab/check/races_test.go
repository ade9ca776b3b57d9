package check

import (
	"testing"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/workload"
)

func TestTiltPastThePublishedFigureFailsTheRun(t *testing.T) {
	for lead, passes := range map[time.Duration]bool{95: true, 105: false} {
		s := newStory(t, plot{operators: 5, seconds: 400, txs: 1000, frame: 1, jitter: 2 * ms})
		position := plantPair(s, []time.Duration{290, 20, 30, 170, 180}, []time.Duration{1, 20 + lead, 30 + lead, 170 + lead, 180 + lead})
		s.batch = func(p int) uint64 { return uint64(p - min(max(p-position, 0), 1)) }
		s.run.Faults = []record.Window{{Kind: workload.LieFrontrun, Operators: []int{0}, To: time.Hour, Faulty: true, Lying: true}}
		s.races = []record.Race{{Victim: s.txs[500].ID, VictimRef: s.txs[500].Ref, Thief: s.txs[501].ID, ThiefRef: s.txs[501].Ref}}
		r := s.publish().judge()
		if r.Passed() != passes {
			t.Errorf("at a lead of %d ms, the failures are %q and the evidence %q", lead, r.Failures, r.Evidence)
		}
		if !passes {
			mentions(t, r.Failures, "published tilt")
		}
	}
}
