package check

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/set"
	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

var bundlePlot = plot{operators: 5, seconds: 14, txs: 1200, frame: 4, jitter: 2 * ms, bundles: true}

// lone is a bundle that a test has made the only one on its Stream.
const lone = 100

func (s *story) callsOf(frame int) []record.Tx { return s.txs[frame*s.frame:][:s.frame] }

// unchain makes every bundle the only one on its Stream.
func (s *story) unchain() *story {
	for frame := range s.bundled {
		s.bundle(frame, s.callsOf(frame)[0].Sent+2*time.Second, protocol.ID{})
		s.handed[frame].Stream = uint64(1 + frame)
	}
	return s
}

// drop leaves a bundle out of the order, and ends its calls.
func (s *story) drop(frame int, end func(*record.Tx)) {
	s.order = slices.DeleteFunc(s.order, func(number int) bool { return number/s.frame == frame })
	for i := range s.frame {
		end(&s.callsOf(frame)[i])
	}
}

// silence has no lane list a bundle.
func (s *story) silence(frame int) {
	for operator := range s.arrivals[frame] {
		s.arrivals[frame][operator] = record.Never
	}
}

func never(tx *record.Tx) {
	tx.Outcome, tx.Never, tx.Answered, tx.Place = record.Refused, true, tx.Sent+3*time.Second, record.Place{}
}

func (s *story) notSent(tx *record.Tx) {
	tx.ID = record.Mark(protocol.Call{Account: s.keys[0].Public(), Nonce: tx.Frame*uint64(s.frame) + uint64(tx.Index)})
	tx.Ref, tx.Outcome, tx.NotSent, tx.Answered, tx.Place = tx.ID, record.Refused, true, tx.Sent, record.Place{}
}

func TestARunOfBundlesPassesAndIsCounted(t *testing.T) {
	r := newStory(t, bundlePlot).publish().judge()
	expect(t, r)
	if r.ReceiptsVerified != 1200 || r.Checked.Stamps != 5*1200 || r.SignaturesPerTx != 0.25 || r.Inversions.Count != 0 || r.Batches.AloneShare != 1 {
		t.Errorf("checked %+v\nfigures %+v", r.Checked, r.Figures)
	}

	s := newStory(t, bundlePlot).unchain()
	s.silence(lone)
	s.silence(lone + 1)
	s.drop(lone, never)
	s.drop(lone+1, s.notSent)
	r = s.publish().judge()
	expect(t, r)
	for _, f := range []report.Figures{r.Figures, r.Phases[0].Figures} {
		if f.Never != 4 || f.NotSent != 4 || f.Refused != 8 || f.Latency.Max != report.Infinite || f.SignaturesPerTx != 0.25 ||
			f.NeverAfterExpiry.Max < 1000 || f.NeverAfterExpiry.Max > 1001 {
			t.Errorf("figures %+v", f)
		}
	}
}

func TestPlantedBreachesOfBundles(t *testing.T) {
	each := func(do func(*story, *record.Tx)) func(*story) {
		return func(s *story) {
			for i := range s.frame {
				do(s, &s.callsOf(lone)[i])
			}
		}
	}
	swap := func(a, b int) func(*story) {
		return func(s *story) {
			at := slices.Index(s.order, lone*s.frame)
			s.order[at+a], s.order[at+b] = s.order[at+b], s.order[at+a]
		}
	}
	// passes has every lane list the next bundle first, so that no promise about stamps is broken.
	passes := func(s *story) {
		s.arrivals[lone], s.arrivals[lone+1] = s.arrivals[lone+1], s.arrivals[lone]
		for operator := range s.operators {
			s.arrivals[lone][operator] = s.arrivals[lone+1][operator] + ms
		}
		s.sort()
	}
	listedAt := func(afterExpiry time.Duration) func(*story) {
		return func(s *story) {
			for operator := range s.operators {
				s.arrivals[lone][operator] = s.callsOf(lone)[0].Sent + 2*time.Second + afterExpiry
			}
			s.sort()
			s.drop(lone, never)
		}
	}
	for _, test := range []struct {
		name          string
		before, after func(*story)
		promises      []int
		evidence      string
	}{
		{"never, and in the feed", nil, each(func(_ *story, tx *record.Tx) { never(tx) }), []int{1}, "ended as never"},
		{"not sent, and in the feed", nil, each((*story).notSent), []int{1}, "ended as not sent"},
		{"calls out of order", swap(1, 2), nil, []int{2, 6}, "not consecutive"},
		{"a call of another bundle in between", swap(3, 4), nil, []int{2}, "not consecutive"},
		{"a call left out", func(s *story) {
			s.order = slices.DeleteFunc(s.order, func(number int) bool { return number == lone*s.frame+3 })
			never(&s.callsOf(lone)[3])
		}, nil, []int{2}, "has 4 calls, and 3 positions"},
		{"a bundle in two batches", func(s *story) { s.batch = func(p int) uint64 { return uint64((p + 2) / s.frame) } }, nil, []int{2}, "not consecutive"},
		{"ahead of its predecessor", func(s *story) {
			s.bundle(lone+1, s.callsOf(lone + 1)[0].Sent+2*time.Second, s.bundled[lone].Header().ID())
			passes(s)
		}, nil, []int{6}, "the one that it follows"},
		{"ahead of a call to which its Stream did not link it", func(s *story) {
			s.handed[lone+1].Stream = s.handed[lone].Stream
			passes(s)
		}, nil, []int{6}, "an earlier call on its Stream"},
		{"ahead of another trader's", passes, nil, nil, ""},
		{"listed just in time, and dropped", listedAt(-10 * ms), nil, []int{4}, "never ordered"},
		{"listed too late, and dropped", listedAt(10 * ms), nil, nil, ""},
		{"badly signed in the feed", nil, func(s *story) { s.bundled[lone][len(s.bundled[lone])-32]++ }, []int{1, 2}, "badly signed"},
	} {
		t.Run(test.name, func(t *testing.T) {
			newStory(t, bundlePlot).unchain().plant(t, test.before, test.after, test.promises, test.evidence)
		})
	}
}

func TestATransactionThatWasNotSentHasNoPosition(t *testing.T) {
	s := newStory(t, smallPlot).publish()
	s.txs[lone].Outcome, s.txs[lone].NotSent = record.Refused, true
	expect(t, s.judge(), 1)
	replay := s.txs[lone]
	replay.Kind, replay.NotSent = record.Replay, false
	s.txs = append(s.txs, replay)
	expect(t, s.judge())
}

func TestAStreamsCallEndsInOneOfThreeWays(t *testing.T) {
	for _, outcome := range []record.Outcome{record.Refused, record.Unanswered} {
		s := newStory(t, bundlePlot).unchain()
		s.run.Faults = []record.Window{{Kind: workload.Kill, Operators: []int{4}, From: 4 * time.Second, To: 5 * time.Second, Faulty: true}}
		s.silence(lone)
		s.drop(lone, func(tx *record.Tx) { tx.Outcome = outcome })
		mentions(t, s.publish().judge().Failures, "4 calls on a Stream did not end as")
	}
}

func TestBundlesAreJudgedAsUnits(t *testing.T) {
	for _, test := range []struct {
		name      string
		second    time.Duration // after the first, at every operator
		sameBatch bool
		skipped   bool // the liar lists the first ahead of its predecessor
		pending   bool // that predecessor is not yet decided
		omitted   bool // the liar does not list the second
		promises  []int
	}{
		{"wholly later", 50 * ms, false, false, true, false, []int{3, 6, 7}},
		{"later everywhere, in one batch", 3 * ms, true, false, true, false, []int{6}},
		{"the same, but the liar's report of the first does not count", 3 * ms, true, true, true, false, nil},
		{"the same, and it has none of the second", 3 * ms, true, true, true, true, []int{6}},
		{"the liar skipped a predecessor that was decided", 3 * ms, true, true, false, false, []int{6}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newStory(t, bundlePlot).unchain()
			s.run.Faults = []record.Window{{Kind: workload.LieReverse, Operators: []int{0}, To: 14 * time.Second, Faulty: true, Lying: true}}
			for frame := lone - 5; frame < lone+7; frame++ {
				s.silence(frame)
				s.drop(frame, never)
			}
			for i, frame := range []int{lone, lone + 1} {
				for operator := range s.operators {
					s.arrivals[frame][operator] = s.callsOf(lone)[0].Sent + time.Duration(operator)*10*ms + time.Duration(i)*test.second
				}
				for i := range s.frame {
					s.callsOf(frame)[i].Never = false
				}
			}
			s.bundle(lone, s.callsOf(lone)[0].Sent+2*time.Second, s.bundled[lone-20].Header().ID())
			if test.skipped {
				s.arrivals[lone-20][0] = record.Never
			}
			if test.omitted {
				s.arrivals[lone+1][0] = record.Never
			}
			s.sort()
			at := slices.Index(s.order, lone*s.frame)
			copy(s.order[at:], slices.Concat(s.order[at+s.frame:][:s.frame], s.order[at:][:s.frame]))
			if test.sameBatch {
				s.batch = func(p int) uint64 { return uint64(p/s.frame - min(max(p-at, 0)/s.frame, 1)) }
			}
			if test.pending {
				s.stall = period{s.callsOf(lone - 20)[0].Sent, s.callsOf(lone)[0].Sent + 200*ms}
			}
			s.publish()
			for i := range s.frame { // a late receipt excuses nothing
				s.callsOf(lone - 20)[i].Answered = s.callsOf(lone)[0].Sent + time.Second
			}
			r := s.judge()
			if expect(t, r, test.promises...); r.Inversions.Count != 4 {
				t.Errorf("inversions %+v", r.Inversions)
			}
		})
	}
}

// Operator 0 lies early on, and operator 1 around the pair, whose first it alone disputes. Both cannot be left out.
func TestALaneThatWentOutOfTurnOnAChainIsNotHonestToItsLaterBundles(t *testing.T) {
	for _, test := range []struct {
		outOfTurn, pending bool // the second: the chain's last was listed before its predecessor had a position
		broken             []int
	}{{true, true, nil}, {true, false, []int{promiseBatch}}, {false, true, []int{promiseBatch}}, {false, false, []int{promiseBatch}}} {
		s := newStory(t, plot{operators: 5, seconds: 14, txs: 1400, frame: 1, jitter: 2 * ms, bundles: true}).unchain()
		chain, last := []int{200, 201, 500}, protocol.ID{}
		for _, frame := range chain {
			s.bundle(frame, 20*time.Second, last)
			last = s.bundled[frame].Header().ID()
			for operator := range s.operators {
				s.arrivals[frame][operator] = s.txs[frame].Sent + ms
			}
		}
		if test.outOfTurn {
			s.arrivals[chain[0]][0] += 100 * ms
		}
		plantPair(s, []time.Duration{10, 60, 30, 40, 50}, []time.Duration{15, 25, 35, 45, 55})
		for frame := 460; frame < 540; frame++ {
			s.txs[frame].Never = s.txs[frame].Outcome == record.Refused
		}
		s.run.Faults = []record.Window{
			{Kind: workload.LieFrontrun, Operators: []int{0}, From: time.Second, To: 2500 * ms, Faulty: true, Lying: true},
			{Kind: workload.LieFrontrun, Operators: []int{1}, From: 5 * time.Second, To: 6 * time.Second, Faulty: true, Lying: true},
		}
		if test.pending {
			s.stall = period{s.txs[chain[0]].Sent, s.txs[chain[2]].Sent + 200*ms}
		}
		expect(t, s.publish().judge(), test.broken...)
	}
}

func TestALiarDisputesNothingThoughAnotherLaneIsUnheard(t *testing.T) {
	c := &checker{n: 9, f: 2}
	c.unheard = map[int]set.Set{7: set.Of(0)}
	if got := c.honestTo(7, allBut(9, []int{1})); !slices.Equal(got, allBut(9, []int{0, 1})) {
		t.Errorf("the bundle is judged by lanes %v", got)
	}
}
