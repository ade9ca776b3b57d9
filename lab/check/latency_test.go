package check

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/lab/workload"
)

func near(got, want report.Millis) bool { return got >= want && got <= want*1.004 }

func TestHistogramNeverUnderstates(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var h histogram
	var times []time.Duration
	for range 10000 {
		d := time.Duration(math.Exp(random.Float64()*20)) * time.Microsecond
		h.add(d)
		times = append(times, d)
	}
	slices.Sort(times)
	for percent := 1; percent <= 100; percent++ {
		if got, want := h.percentile(uint64(percent)), report.MillisOf(times[percent*100-1]); !near(got, want) {
			t.Errorf("percentile %d is %v, want %v", percent, got, want)
		}
	}
}

// waitsOf gives every transaction the wait that wait returns, or refuses it for zero.
func waitsOf(s *story, wait func(*record.Tx) time.Duration) *report.Report {
	s.publish()
	for i := range s.txs {
		tx := &s.txs[i]
		if tx.Answered = tx.Scheduled + wait(tx); tx.Answered == tx.Scheduled {
			tx.Outcome, tx.NotSent = record.Refused, tx.Frame%2 == 0
		}
	}
	return s.judge()
}

func TestRefusalIsAnInfiniteWait(t *testing.T) {
	r := waitsOf(newStory(t, smallPlot), func(tx *record.Tx) time.Duration {
		if tx.Frame >= 1390 {
			return 0
		}
		return 400 * ms
	})
	if r.Refused != 10 || r.NotSent != 5 || r.Phases[1].NotSent != 5 || r.Latency != (report.Spread{P50: 400, P99: 400, Max: report.Infinite}) {
		t.Errorf("%d refused, of which %d not sent; waits %+v", r.Refused, r.NotSent, r.Latency)
	}
	if r.Phases[0].Latency.Max != 400 || r.Phases[1].Latency.P99 != report.Infinite || r.Timeline[13].Missed != 10 {
		t.Errorf("phases %+v and %+v", r.Phases[0].Latency, r.Phases[1].Latency)
	}
}

func TestWaitRunsFromTheScheduleAndWorstWindowAndSiteShow(t *testing.T) {
	s := newStory(t, plot{operators: 5, seconds: 60, txs: 6000, frame: 1, jitter: ms})
	r := waitsOf(s, func(tx *record.Tx) time.Duration {
		if tx.Site == 2 && tx.Scheduled/time.Second == 40 {
			tx.Sent += 900 * ms
			return 1300 * ms
		}
		return 400 * ms
	})
	if !near(r.Latency.P99, 400) || r.WorstWindowP99 != 1300 || r.WorstWindowAt != 31 || r.WorstSiteP99 != 1300 || !near(r.Sites[0].Latency.Max, 400) {
		t.Errorf("p99 %v, window %v at %v, site %v", r.Latency.P99, r.WorstWindowP99, r.WorstWindowAt, r.WorstSiteP99)
	}
}

func TestUnscoredPhasesAndExceptions(t *testing.T) {
	s := newStory(t, smallPlot)
	limit, no := workload.Millis(1500), false
	s.run.Workload.Phases[0].Scored = &no
	s.run.Workload.LatencyExceptions = []workload.LatencyException{{From: 8, To: 10}, {From: 10, To: 12, P99: &limit}}
	r := waitsOf(s, func(tx *record.Tx) time.Duration {
		return map[time.Duration]time.Duration{7: 400 * ms, 10: 1200 * ms, 11: 1200 * ms, 12: 1100 * ms, 13: 400 * ms}[tx.Scheduled/time.Second]
	})
	if r.Latency.Max != 1200 || r.WorstWindowP99 != 1200 || r.Refused != 900 || r.Phases[1].Latency.Max != report.Infinite {
		t.Errorf("waits %+v, worst window %v, %d refused", r.Latency, r.WorstWindowP99, r.Refused)
	}
	if l := r.Limits; !l[0].Met || l[0].P99 != report.Infinite || !l[1].Met || l[1].Sent != 200 || l[2].Met || l[2].P99 != 1100 {
		t.Errorf("limits %+v", l)
	}
}

func TestSilenceCountsOnlyWhileWorkWaits(t *testing.T) {
	s := newStory(t, smallPlot)
	s.stall = period{3 * time.Second, 5 * time.Second}
	// For longer than the stall, nothing is sent.
	for i := 800; i < 1200; i++ {
		s.txs[i].Kind = record.Flood
		s.arrivals[i] = slices.Repeat([]record.Time{record.Never}, s.operators)
	}
	s.sort()
	if r := s.publish().judge(); r.LongestSilence != 2100 || r.LongestSilenceAt != 3.2 {
		t.Errorf("silence of %v at %v", r.LongestSilence, r.LongestSilenceAt)
	}
}

func TestProbesAreScoredByLeastLead(t *testing.T) {
	s := newStory(t, smallPlot)
	plantPair(s, []time.Duration{10, 20, 30, 40, 50}, []time.Duration{22, 45, 55, 65, 75})
	s.sort()
	s.txs[500].Kind, s.txs[501].Kind, s.txs[500].Pair, s.txs[501].Pair = record.ProbeFirst, record.ProbeSecond, 1, 1
	if r := s.publish().judge(); !slices.Equal(r.Probes, []report.Race{{Lead: 10, Tried: 1}}) || len(r.Phases[1].Probes) != 0 {
		t.Errorf("probes %+v", r.Probes)
	}
}

func TestCostsSpanARestart(t *testing.T) {
	s := newStory(t, smallPlot).publish()
	first, second := s.run.Start.Add(-time.Second), s.run.Start.Add(7*time.Second)
	s.samples = []record.Sample{
		{Started: first, At: 0, CPU: time.Hour, BytesIn: 1000},
		{Started: first, At: 7 * time.Second, CPU: time.Hour + 7*ms, BytesIn: 71000, PeakRSS: 50e6},
		{Started: second, At: 21 * time.Second, CPU: 42 * ms, BytesIn: 140000, PeakRSS: 20e6},
	}
	r := s.judge()
	if r.Phases[0].OperatorCPU != 10 || r.Phases[1].OperatorCPU != 30 || r.OperatorCPU != 20 || r.OperatorBytesIn != 100 || r.OperatorPeakRSS != 50 {
		t.Errorf("CPU %v, bytes %v, memory %v", r.OperatorCPU, r.OperatorBytesIn, r.OperatorPeakRSS)
	}
}

func TestFramesAndCoresAreCountedByPhase(t *testing.T) {
	s := newStory(t, smallPlot).publish()
	started := s.run.Start.Add(-time.Second)
	s.samples = []record.Sample{
		{Started: started, At: 0, CPU: time.Hour, Counters: record.Counters{Frames: 50, LateFrames: 50}},
		{Started: started, At: 7 * time.Second, CPU: time.Hour + 14*time.Second, Counters: record.Counters{Frames: 750, LateFrames: 50}},
		{Started: started, At: 14 * time.Second, CPU: time.Hour + 42*time.Second, Counters: record.Counters{Frames: 2850, LateFrames: 750}},
	}
	r := s.judge()
	for i, f := range []report.Figures{r.Phases[0].Figures, r.Phases[1].Figures, r.Figures} {
		want := [][3]float64{{2, 100, 0}, {4, 300, 1.0 / 3}, {3, 200, 0.25}}[i]
		if got := [3]float64{f.OperatorCores, f.FramesPerS, f.LateStampShare}; got != want {
			t.Errorf("cores, frames and late share are %v, want %v", got, want)
		}
	}
}

func TestDoorsThatOutliveTheirCoreAreCountedOverTheirOwnTime(t *testing.T) {
	s := newStory(t, smallPlot).publish()
	door := t.TempDir()
	s.samples = []record.Sample{{Started: s.run.Start, At: 7 * time.Second, CPU: 14 * time.Second}}
	write(t, record.Samples, door, []record.Sample{{Started: s.run.Start, At: 14 * time.Second, CPU: 14 * time.Second}})
	s.run.Doors = [][]record.Source{{record.Source(door)}}
	if r := s.judge(); r.Phases[0].OperatorCores != 3 || r.Phases[1].OperatorCores != 1 {
		t.Errorf("%v cores with the core, and %v without", r.Phases[0].OperatorCores, r.Phases[1].OperatorCores)
	}
}

func TestOwnOrderIsJudgedByClient(t *testing.T) {
	p := smallPlot
	p.frame = 2
	s := newStory(t, p)
	slices.Sort(s.order)
	for frame := range s.handed {
		s.handed[frame].Client = 1 + frame%2
	}
	swap := func(a, b int) { s.order[a], s.order[b] = s.order[b], s.order[a] }
	swap(10, 11)     // within a frame: 11 passes 10
	swap(21, 22)     // two clients
	swap(1001, 1005) // 1004 passes 1001, and 1005 passes both
	if r := s.publish().judge(); r.OwnOrderInversions != 3 || r.Phases[0].OwnOrderInversions != 1 || r.Phases[1].OwnOrderInversions != 2 {
		t.Errorf("%d inversions, %d in the first phase", r.OwnOrderInversions, r.Phases[0].OwnOrderInversions)
	}
	s.txs[1001].Outcome = record.Refused
	if r := s.judge(); r.OwnOrderInversions != 3 || r.OwnOrderReceipted != 2 {
		t.Errorf("with one refused, %d of %d inversions had receipts for both", r.OwnOrderReceipted, r.OwnOrderInversions)
	}
}
