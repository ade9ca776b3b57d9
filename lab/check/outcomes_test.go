package check

import (
	"slices"
	"testing"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/workload"
)

// expectFailure demands a failure with some text, or a pass if that is empty.
func (s *story) expectFailure(t *testing.T, text string) {
	t.Helper()
	if r := s.judge(); text == "" {
		expect(t, r)
	} else {
		mentions(t, r.Failures, text)
	}
}

func TestAProofOfNeverIsDueThreeSecondsAfterTheExpiry(t *testing.T) {
	pause := func(beyondF bool) []record.Window {
		return []record.Window{{Kind: workload.Pause, Operators: []int{4}, From: 7 * time.Second, To: 8 * time.Second, Faulty: true, BeyondF: beyondF}}
	}
	const late = "4 proofs of never came over 3s"
	for _, test := range []struct {
		name    string
		frame   int // lone expires at 6.7 s, and the run ends at 15 s
		after   time.Duration
		faults  []record.Window
		failure string
	}{
		{"in time", lone, 2990 * ms, nil, ""},
		{"late", lone, 3010 * ms, nil, late},
		{"in time after a fault began", lone, 4 * time.Second, pause(false), ""},
		{"late after a fault began", lone, 4500 * ms, pause(false), late},
		{"late beside an older fault", lone, 3010 * ms, []record.Window{{Kind: workload.Pause, Operators: []int{4}, To: 12 * time.Second, Faulty: true}}, late},
		{"in time after an outage", lone, 11 * time.Second, pause(true), ""},
		{"late after an outage", lone, 12 * time.Second, pause(true), late},
		{"overdue at the end", 200, record.Never, nil, "did not end"},
		{"not due at the end", 220, record.Never, nil, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newStory(t, bundlePlot).unchain()
			s.run.Faults = test.faults
			s.silence(test.frame)
			s.drop(test.frame, func(tx *record.Tx) {
				if test.after != record.Never {
					never(tx)
					tx.Answered = tx.Sent + 2*time.Second + test.after
				}
			})
			s.publish().expectFailure(t, test.failure)
		})
	}
}

func TestTheWaitForAProofRestartsOnceAnOverloadedFeedHasCaughtUp(t *testing.T) {
	for _, test := range []struct {
		stall, after time.Duration
		shed         int // bundles
		failure      string
	}{{700 * ms, 4 * time.Second, 5, "came over"}, {3 * time.Second, 5 * time.Second, 5, ""},
		{3 * time.Second, 5 * time.Second, 0, "came over"}, {3 * time.Second, 6 * time.Second, 5, "came over"}} {
		s := newStory(t, bundlePlot).unchain()
		s.stall = period{6 * time.Second, 6*time.Second + test.stall}
		for i := range test.shed {
			s.silence(135 + i)
			s.drop(135+i, s.notSent)
		}
		s.silence(lone)
		s.drop(lone, func(tx *record.Tx) {
			never(tx)
			tx.Answered = tx.Sent + 2*time.Second + test.after
		})
		s.publish().expectFailure(t, test.failure)
	}
}

func TestASwapWithinAClientNeedsAMark(t *testing.T) {
	for marked, failure := range map[int]string{499: "neither receipt was marked", 500: "", 501: ""} {
		s := newStory(t, smallPlot)
		plantPair(s, []time.Duration{30, 30, 30, 30, 30}, []time.Duration{29, 29, 29, 29, 29})
		for _, frame := range []int{500, 501} {
			s.handed[frame].Client, s.txs[frame].InOrder = 1, frame != marked
		}
		s.publish().expectFailure(t, failure)
	}
}

func TestATransactionThatIsListedNearItsExpiryMustBeOrdered(t *testing.T) {
	for _, afterExpiry := range []time.Duration{-500 * ms, 10 * ms} {
		s := newStory(t, plot{operators: 5, seconds: 28, txs: 700, frame: 1, jitter: 2 * ms})
		s.arrivals[0] = slices.Repeat([]record.Time{20*time.Second + afterExpiry}, s.operators)
		s.sort()
		s.drop(0, func(tx *record.Tx) { tx.Outcome = record.Refused })
		expect(t, s.publish().judge(), promiseTime)
	}
}

func TestAnOperatorHasThirtySecondsToCatchUp(t *testing.T) {
	for back, failure := range map[time.Duration]string{31 * time.Second: "", 33 * time.Second: "had not caught up", time.Hour: "had not caught up"} {
		s := newStory(t, plot{operators: 5, seconds: 36, txs: 900, frame: 1, jitter: 2 * ms})
		for _, arrivals := range s.arrivals {
			if arrivals[4] > time.Second && arrivals[4] < back {
				arrivals[4] = record.Never
			}
		}
		s.sort()
		s.run.Faults = []record.Window{{Kind: workload.Kill, Operators: []int{4}, From: time.Second, To: 2 * time.Second, Faulty: true}}
		s.publish().expectFailure(t, failure)
	}
}
