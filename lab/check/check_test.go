package check

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/lab/rivals"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// expect demands that exactly these promises were broken.
func expect(t *testing.T, r *report.Report, promises ...int) {
	t.Helper()
	var broken []int
	for _, key := range slices.Sorted(maps.Keys(r.Violations)) {
		if r.Violations[key] > 0 {
			broken = append(broken, must(strconv.Atoi(key)))
		}
	}
	if !slices.Equal(broken, promises) || len(promises) == 0 && !r.Passed() || len(promises) > 0 && r.Passed() {
		t.Errorf("broken promises %v, want %v\n%s", broken, promises, strings.Join(slices.Concat(r.Evidence, r.Failures), "\n"))
	}
}

func mentions(t *testing.T, list []string, text string) {
	t.Helper()
	if !strings.Contains(strings.Join(list, "\n"), text) {
		t.Errorf("no mention of %q in %q", text, list)
	}
}

func TestHonestRunPassesWithEverythingChecked(t *testing.T) {
	s := newStory(t, smallPlot).publish()
	r := s.judge()
	expect(t, r)
	txs := uint64(s.plot.txs)
	want := report.Checked{Positions: txs, Bodies: txs, Blocks: uint64(len(s.blocks)), Stamps: 5 * txs,
		Certificates: uint64(len(s.blocks)), Feeds: 2, Seconds: r.Checked.Seconds}
	if r.Checked != want || r.Sent != txs || r.ReceiptsVerified != txs || r.TxPerS != 100 || r.Phases[1].Sent != txs/2 {
		t.Errorf("checked %+v\nfigures %+v", r.Checked, r.Figures)
	}
	if r.Batches.AloneShare != 1 || r.Batches.Largest != 1 || r.Inversions.Count != 0 || len(r.Violations) != report.Promises {
		t.Errorf("batches %+v, inversions %+v, violations %v", r.Batches, r.Inversions, r.Violations)
	}
}

// plantPair gives two neighbouring transactions these arrivals, in ms after the
// first was sent, and then puts the second just ahead of the first.
func plantPair(s *story, first, second []time.Duration) (position int) {
	const a, b = 500, 501
	for operator := range s.operators {
		s.arrivals[a][operator] = s.txs[a].Sent + first[operator]*ms
		s.arrivals[b][operator] = s.txs[a].Sent + second[operator]*ms
	}
	// Nothing else comes near the pair.
	for frame := a - 40; frame < a+40; frame++ {
		for operator := 0; operator < s.operators && frame != a && frame != b; operator++ {
			s.arrivals[frame][operator] = record.Never
			s.txs[frame].Outcome, s.txs[frame].Answered = record.Refused, s.txs[frame].Sent
		}
	}
	s.sort()
	position = min(slices.Index(s.order, a), slices.Index(s.order, b))
	s.order[position], s.order[position+1] = b, a
	return position
}

func TestPlantedSwap(t *testing.T) {
	first := []time.Duration{10, 20, 30, 40, 50}
	for _, test := range []struct {
		name            string
		second          []time.Duration
		liar, sameBatch bool
		lead            report.Millis
		promises        []int
	}{
		{"wholly later", []time.Duration{60, 70, 80, 90, 99}, false, false, 49, []int{3, 6, 7}},
		{"later everywhere", []time.Duration{13, 25, 35, 45, 55}, false, false, 3, []int{3, 6}},
		{"in one batch", []time.Duration{13, 25, 35, 45, 55}, false, true, 3, []int{6}},
		{"disputed by an honest lane", []time.Duration{5, 25, 35, 45, 55}, false, false, 0, nil},
		{"disputed by a liar", []time.Duration{5, 25, 35, 45, 55}, true, false, 5, []int{3}},
		{"disputed by a liar, in one batch", []time.Duration{5, 25, 35, 45, 55}, true, true, 5, nil},
		{"wholly later but for a liar", []time.Duration{5, 70, 80, 90, 99}, true, true, 49, []int{7}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newStory(t, smallPlot)
			position := plantPair(s, first, test.second)
			if test.sameBatch {
				s.batch = func(p int) uint64 { return uint64(p - min(max(p-position, 0), 1)) }
			}
			if test.liar {
				s.run.Faults = []record.Window{{Kind: workload.LieFrontrun, Operators: []int{0}, From: 4 * time.Second, To: 6 * time.Second, Faulty: true, Lying: true}}
			}
			s.races = []record.Race{{Victim: s.txs[500].ID, VictimRef: s.txs[500].Ref, Thief: s.txs[501].ID, ThiefRef: s.txs[501].Ref}}
			r := s.publish().judge()
			expect(t, r, test.promises...)
			want, races := report.Inversions{}, []report.Race{}
			if test.lead > 0 {
				want = report.Inversions{Count: 1, WorstLead: test.lead}
				races = append(races, report.Race{Lead: map[report.Millis]report.Millis{3: 2, 5: 5, 49: 35}[test.lead], Tried: 1, Won: 1})
			}
			if r.Inversions != want || r.Phases[0].Inversions != want || !slices.Equal(r.Races, races) {
				t.Errorf("inversions %+v, want %+v; races %+v, want %+v", r.Inversions, want, r.Races, races)
			}
			if test.sameBatch && (r.Batches.Largest != 2 || r.Batches.BySize[1] != 2) {
				t.Errorf("batches %+v", r.Batches)
			}
		})
	}
}

func TestLiarIsHonestOutsideItsWindow(t *testing.T) {
	s := newStory(t, smallPlot)
	plantPair(s, []time.Duration{10, 20, 30, 40, 50}, []time.Duration{5, 25, 35, 45, 55})
	s.run.Faults = []record.Window{{Kind: workload.LieFrontrun, Operators: []int{0}, From: 8 * time.Second, To: 9 * time.Second, Faulty: true, Lying: true}}
	expect(t, s.publish().judge())
}

func TestPlantedFaults(t *testing.T) {
	const victim = 700
	outage := func(s *story, from, to workload.Seconds) {
		s.run.Workload.Faults = []workload.Fault{{Period: workload.Period{At: from, For: to - from},
			Kind: workload.Partition, Operators: []int{0, 1}, BeyondF: true}}
		s.run.Faults = record.Declared(s.run.Workload)
	}
	forget := func(s *story) { s.order = slices.DeleteFunc(s.order, func(n int) bool { return n == victim }) }
	for _, test := range []struct {
		name          string
		before, after func(*story)
		promises      []int
		evidence      string
	}{
		{"gap in the first feed", nil, func(s *story) { s.feeds[0] = slices.Delete(s.feeds[0], 30, 31) }, []int{2}, "got position"},
		{"gap in another feed", nil, func(s *story) { s.feeds[1][30].Entries = s.feeds[1][30].Entries[1:] }, []int{2}, "got position"},
		{"feeds differ", nil, func(s *story) { s.feeds[1][30].Entries[0].Ref[9]++ }, []int{2}, "differs"},
		{"duplicate", func(s *story) { s.order = append(s.order, victim) }, nil, []int{2}, "the same transaction"},
		{"batch numbers skip", func(s *story) { s.batch = func(p int) uint64 { return uint64(p + p/1000) } }, nil, []int{2}, "has batch"},
		{"lost receipt", forget, func(s *story) {
			s.txs[victim].Outcome, s.txs[victim].Answered, s.txs[victim].Position = record.Receipted, 8*time.Second, victim
		}, []int{1}, "is not in the feed"},
		{"moved receipt", nil, func(s *story) { s.txs[victim].Position++ }, []int{1}, "has a receipt for"},
		{"lost tail", nil, func(s *story) { s.blocks = s.blocks[:len(s.blocks)-15] }, []int{1}, "no operator serves"},
		{"short quorum", nil, func(s *story) {
			s.certificates[9].Bytes = s.certify(s.blocks[9].Certificate.Commit, s.genesis.Quorum()-1).Append(nil)
		}, []int{5}, "no valid quorum"},
		{"forged vote", nil, func(s *story) { s.certificates[9].Bytes[len(s.certificates[9].Bytes)-40]++ }, []int{5}, "no valid quorum"},
		{"certified fork", nil, func(s *story) {
			commit := s.blocks[9].Certificate.Commit
			commit.Result.Root[0]++
			s.certificates[9].Bytes = s.certify(commit, 5).Append(nil)
		}, []int{2}, "conflict"},
		{"bad signature delivered", nil, func(s *story) { s.txs[victim].Kind = record.BadSignature }, []int{2}, "had to be rejected"},
		{"operator serves another body", nil, func(s *story) {
			s.meddle = func(operator int, page *protocol.Proven) error {
				if operator == 3 {
					page.Txs[0] = s.body
				}
				return nil
			}
		}, []int{2}, "operator 3 served a bad page"},
		{"body is nowhere", nil, func(s *story) {
			s.meddle = func(_ int, page *protocol.Proven) error {
				if page.Start() <= victim && victim < page.End() {
					return protocol.CodeNotHeld.Err()
				}
				return nil
			}
		}, []int{1}, "no operator serves"},
		{"unsigned lane", nil, func(s *story) { s.blocks[len(s.blocks)-1].Segments[2][0].Signature[0]++ }, []int{2}, "not the signed ones"},
		{"lookup denied", nil, func(s *story) { s.lookups = []record.Lookup{{Outcome: record.Refused}} }, []int{1}, "denied"},
		{"lookup without body", nil, func(s *story) { s.lookups = []record.Lookup{{Outcome: record.Receipted}} }, []int{1}, "body"},
		{"received and never ordered", forget, nil, []int{4}, "never ordered"},
		{"ordered late", func(s *story) { s.stall = period{2 * time.Second, 8 * time.Second} }, nil, []int{4}, "was not final before"},
		{"ordered late after an outage", func(s *story) {
			s.stall = period{2 * time.Second, 10 * time.Second}
			outage(s, 2, 4)
		}, nil, []int{4}, "was not final before"},
		{"ordered soon after an outage", func(s *story) {
			s.stall = period{2 * time.Second, 12 * time.Second}
			outage(s, 2, 8)
		}, nil, nil, ""},
		{"ordered with no quorum", func(s *story) { outage(s, 2, 8) }, nil, []int{5}, "no quorum in between"},
		{"the same, and later a door of each is cut off", func(s *story) {
			outage(s, 2, 8)
			door := s.run.Workload.Faults[0]
			door.Period, door.Door, door.BeyondF = workload.Period{At: 9, For: 1}, new(0), false
			s.run.Workload.Faults = append(s.run.Workload.Faults, door)
			s.run.Faults = record.Declared(s.run.Workload)
		}, nil, []int{5}, "no quorum in between"},
		{"ordered while only doors are cut off", func(s *story) {
			outage(s, 2, 8)
			s.run.Workload.Faults[0].Door, s.run.Workload.Faults[0].BeyondF = new(0), false
			s.run.Faults = record.Declared(s.run.Workload)
		}, nil, nil, ""},
		{"halted for good", nil, func(s *story) { s.ended += 6 * time.Second }, []int{4}, "no block became final"},
		{"one operator has holes", nil, func(s *story) {
			s.lacks = func(operator int, height uint64) bool { return operator == 1 && height%7 == 0 }
			s.meddle = func(operator int, _ *protocol.Proven) error {
				return map[int]error{1: errors.New("not held")}[operator]
			}
		}, nil, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			newStory(t, smallPlot).plant(t, test.before, test.after, test.promises, test.evidence)
		})
	}
}

// plant edits a story before and after it is published, and expects just those promises to break.
func (s *story) plant(t *testing.T, before, after func(*story), promises []int, evidence string) {
	t.Helper()
	if before != nil {
		before(s)
	}
	if s.publish(); after != nil {
		after(s)
	}
	r := s.judge()
	expect(t, r, promises...)
	mentions(t, r.Evidence, evidence)
}

func TestSilenceFailsARunUnlessAnOutageExplainsIt(t *testing.T) {
	fault := func(from, to time.Duration, beyondF bool) []record.Window {
		return []record.Window{{Kind: workload.Pause, Operators: []int{4}, From: from, To: to, Faulty: true, BeyondF: beyondF}}
	}
	for _, test := range []struct {
		name           string
		victim         int // sent after 10 ms for each
		faults         []record.Window
		placed, passes bool
	}{
		{"no lane listed it", 700, nil, false, false},
		{"its receipt never came", 700, nil, true, false},
		{"the clients soon left", 1100, nil, false, true},
		{"long after an outage", 700, fault(0, time.Second, true), false, false},
		{"soon after an outage", 700, fault(0, 3*time.Second, true), true, true},
		{"just before an outage", 700, fault(8*time.Second, 9*time.Second, true), false, true},
		{"beside a fault", 700, fault(6*time.Second, 8*time.Second, false), false, false},
		{"ordered beside a fault", 700, fault(6*time.Second, 8*time.Second, false), true, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, smallPlot)
			if s.run.Faults = test.faults; !test.placed {
				s.arrivals[test.victim] = slices.Repeat([]record.Time{record.Never}, s.operators)
				s.sort()
			}
			tx := &s.publish().txs[test.victim]
			tx.Outcome, tx.Answered, tx.Place = record.Unanswered, record.Never, record.Place{}
			if r := s.judge(); test.passes {
				expect(t, r)
			} else {
				mentions(t, r.Failures, "neither a receipt nor a refusal")
			}
		})
	}
}

func TestADroppedConnectionExcusesSilenceOnlyOnWhatHasNoPosition(t *testing.T) {
	for placed, failure := range map[bool]string{false: "", true: "neither a receipt nor a refusal"} {
		s := newStory(t, smallPlot)
		fault := workload.ClientFault{Kind: workload.Reconnect}
		fault.At, fault.For, fault.Share = 7, 1, 1
		s.run.Faults = []record.Window{{Kind: workload.Pause, Operators: []int{4}, From: 6 * time.Second, To: 8 * time.Second, Faulty: true}}
		if s.run.Workload.ClientFaults = []workload.ClientFault{fault}; !placed {
			s.silence(700)
			s.sort()
		}
		s.publish().txs[700].Outcome = record.Unanswered
		s.expectFailure(t, failure)
	}
}

func TestMissingEvidenceIsNeverAPass(t *testing.T) {
	for text, spoil := range map[string]func(*story){
		"could not be read": func(s *story) { s.lacks = func(_ int, height uint64) bool { return height == 40 } },
		"did not answer":    func(s *story) { s.down = []int{4} },
	} {
		s := newStory(t, smallPlot).publish()
		spoil(s)
		r := s.judge()
		if mentions(t, r.Failures, text); r.Passed() {
			t.Errorf("%s: passed", text)
		}
	}
}

func TestStampsTakenAfterAQueueShow(t *testing.T) {
	s := newStory(t, smallPlot)
	for frame := range s.arrivals {
		s.arrivals[frame][2] += 40 * ms
	}
	s.arrivals[9][1] = record.Never
	s.sort()
	r := s.publish().judge()
	mentions(t, r.Notes, "operators [2] stamped")
	if queued, prompt := r.PerOperator[2], r.PerOperator[1]; queued.StampLag.P50 < 39.9 || queued.StampLag.Max > 40.1 || prompt.StampLag.Max > 0.1 || prompt.Unlisted != 1 {
		t.Errorf("queued %+v\nprompt %+v", queued, prompt)
	}
}

func TestCrashedOperatorIsFaultyUntilItCatchesUp(t *testing.T) {
	s := newStory(t, smallPlot)
	for _, arrivals := range s.arrivals {
		if arrivals[4] > 3*time.Second && arrivals[4] < 7*time.Second {
			arrivals[4] = record.Never
		}
	}
	s.sort()
	s.run.Faults = []record.Window{{Kind: workload.Kill, Operators: []int{4}, From: 3 * time.Second, To: 5 * time.Second, Faulty: true}}
	r := s.publish().judge()
	expect(t, r)
	if got := r.Faults[0].CatchUp; got < 1750 || got > 2250 || r.PerOperator[4].Unlisted != 0 {
		t.Errorf("caught up after %v, with %d unlisted", got, r.PerOperator[4].Unlisted)
	}
}

func TestRaceIsAlsoScoredByRivalRules(t *testing.T) {
	if rivals.Median([][]protocol.Stamp{{1, 1, missing, missing, missing}})[0] != -1 {
		t.Fatal("package rivals writes a missing stamp another way")
	}
	s := newStory(t, smallPlot)
	position := plantPair(s, []time.Duration{99, 20, 30, 40, 50}, []time.Duration{1, 26, 36, 46, 56})
	s.order[position], s.order[position+1] = 500, 501
	s.run.Faults = []record.Window{{Kind: workload.LieFrontrun, Operators: []int{0}, To: time.Minute, Faulty: true, Lying: true}}
	s.races = []record.Race{{Victim: s.txs[500].ID, VictimRef: s.txs[500].Ref, Thief: s.txs[501].ID, ThiefRef: s.txs[501].Ref}}
	if r := s.publish().judge(); !slices.Equal(r.Races, []report.Race{{Lead: 5, Tried: 1, WonByMedian: 1}}) {
		t.Errorf("races %+v", r.Races)
	}
}
