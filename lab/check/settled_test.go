package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// settledStory gives the watermark as the settled time, which is true of an order by key with no waits.
func settledStory(t *testing.T) *story {
	s := newStory(t, smallPlot)
	s.settled = func(now record.Time) record.Time { return now }
	return s
}

func (s *story) heldByStall(now record.Time) record.Time {
	if now >= s.stall.from && now < s.stall.to {
		return s.stall.from - blockTime
	}
	return now
}

func TestASettledTimeThatClaimsTooMuchIsAViolation(t *testing.T) {
	for name, test := range map[string]struct {
		plant    func(*story)
		broken   []int
		evidence string
	}{
		"true": {plant: func(*story) {}},
		"held back by what waits": {plant: func(s *story) {
			s.stall = period{5 * time.Second, 6 * time.Second}
			s.settled = s.heldByStall
		}},
		"past what waits": {func(s *story) { s.stall = period{5 * time.Second, 6 * time.Second} }, []int{promiseSeparated}, "had no position at a settled time"},
		"past what is left out": {func(s *story) {
			s.order = s.order[:len(s.order)-1]
		}, []int{promiseSeparated}, "had no position at a settled time"},
		"ahead by less than its limit's code": {func(s *story) { s.ahead = 40 * ms }, []int{promiseSeparated}, "had no position at a settled time"},
		"falling": {func(s *story) {
			s.settled = func(now record.Time) record.Time { return now - 2*blockTime*record.Time(one(now == 5*time.Second)) }
		}, []int{promiseSequence}, "gives a settled time of 4.8s, after one of 4.9s"},
	} {
		t.Run(name, func(t *testing.T) {
			s := settledStory(t)
			test.plant(s)
			r := s.publish().judge()
			expect(t, r, test.broken...)
			mentions(t, r.Evidence, test.evidence)
		})
	}
}

func TestRacesArePlayedAtAVenueThatDelaysTakers(t *testing.T) {
	s := settledStory(t).publish()
	ref := func(position int) [32]byte { return s.entries[position].Ref }
	// The first position of the block so many after the taker's.
	const taker = 500
	after := func(blocks protocol.Stamp) int {
		return slices.IndexFunc(s.entries, func(e protocol.Entry) bool { return e.Time == s.entries[taker].Time+blocks*protocol.SpanOf(blockTime) })
	}
	race := func(cancel int) record.Race {
		return record.Race{Victim: s.entries[cancel].ID, VictimRef: ref(cancel), Thief: s.entries[taker].ID, ThiefRef: ref(taker)}
	}
	twins := func(decoy int) record.Race {
		r := race(after(5))
		r.Decoy, r.DecoyRef = s.entries[decoy].ID, ref(decoy)
		return r
	}
	s.races = []record.Race{race(taker - 1), race(after(3)), race(after(4)), twins(taker + 1), twins(taker - 1)}
	r := s.judge()
	if want := (report.Cancels{Raced: 3, Beaten: 2, BeatenWithDelay: 1, LeastDelay: 299}); r.Cancels != want {
		t.Errorf("cancels: %v, want %v", r.Cancels, want)
	}
	if want := (report.Cancels{Raced: 1, Beaten: 1, BeatenWithDelay: 1, LeastDelay: 399}); r.CancelsAgainstTwins != want {
		t.Errorf("against twins: %v, want %v", r.CancelsAgainstTwins, want)
	}
}

// Its certificates are all true, but its entries' digits reach back only 10 s.
func TestOneTimeForAllThatALongStallHeldIsAViolation(t *testing.T) {
	s := newStory(t, plot{operators: 5, seconds: 14, txs: 1400, frame: 1, jitter: 2 * ms})
	s.stall = period{time.Second, 13 * time.Second}
	s.settled = s.heldByStall
	s.run.Faults = []record.Window{{Kind: workload.Pause, Operators: []int{4}, From: s.stall.from, To: s.stall.to, Faulty: true, BeyondF: true}}
	r := s.publish().judge()
	expect(t, r, promiseSeparated)
	mentions(t, r.Evidence, "had no position at a settled time")
}

func TestAPromptCancelThatIsBeatenFailsTheRun(t *testing.T) {
	const taker, cancel = 500, 560
	for took, passes := range map[record.Time]bool{10 * ms: false, time.Second: true} {
		s := settledStory(t).publish()
		s.races = []record.Race{{Victim: s.entries[cancel].ID, VictimRef: s.entries[cancel].Ref, Thief: s.entries[taker].ID, ThiefRef: s.entries[taker].Ref,
			Seen: s.key(int(s.txs[s.order[cancel]].Frame)) - took}}
		r := s.judge()
		if r.Cancels.BeatenWithDelay != 1 || r.Passed() != passes {
			t.Errorf("a cancel that took %v: %v, and the failures are %q", took, r.Cancels, r.Failures)
		}
	}
}

func TestFormat1ThatIsListedLateIsOwedAPositionOnlyBeforeTheCrossover(t *testing.T) {
	for _, test := range []struct {
		edition protocol.Edition
		late    time.Duration
		owed    bool
	}{{7, 10 * ms, true}, {8, -10 * ms, true}, {8, 10 * ms, false}} {
		p := smallPlot
		p.edition, p.seconds, p.txs = test.edition, 30, 300
		s := newStory(t, p)
		const victim = 10
		s.arrivals[victim] = slices.Repeat([]record.Time{s.txs[victim].Scheduled + 20*time.Second + test.late}, s.operators)
		s.order = slices.DeleteFunc(s.order, func(n int) bool { return n == victim })
		s.txs[victim].Outcome = record.Refused
		report := s.publish().judge()
		if owed := strings.Contains(fmt.Sprint(report), "never ordered"); owed != test.owed {
			t.Errorf("in edition %d, %v after its expiry: %+v", test.edition, test.late, report)
		}
	}
}
