package load

import (
	"math"
	"strings"
	"testing"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/workload"
)

func TestWaitCountsFromTheScheduleAndAMissIsInfinite(t *testing.T) {
	s := newSummary(&workload.Workload{Phases: []workload.Phase{{Seconds: 100, Label: "only"}}})
	for i := range 1000 {
		at := time.Duration(i) * 100 * time.Millisecond
		tx := record.Tx{Outcome: record.Receipted, Scheduled: at, Due: at, Sent: at + 50*time.Millisecond, Answered: at + 200*time.Millisecond}
		if i < 5 {
			tx.Outcome = record.Refused
		}
		s.add(&tx)
		s.add(&record.Tx{Kind: record.Flood, Scheduled: at})
	}
	phase := &s.phases[0]
	if p99 := phase.wait.quantile(0.99); p99 < 200 || p99 > 203 || !math.IsInf(s.windows[0][0].quantile(0.99), 1) {
		t.Fatalf("p99 is %g, and %g in the first window", p99, s.windows[0][0].quantile(0.99))
	}
	var out strings.Builder
	s.Print(&out)
	if row := strings.Fields(strings.Split(out.String(), "\n")[1]); strings.Join(row[:5], " ") != "only 10 995 5 0" || !strings.HasPrefix(row[9], "50.") {
		t.Fatal(out.String())
	}
}
