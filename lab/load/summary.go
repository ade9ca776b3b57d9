package load

import (
	"context"
	"fmt"
	"io"
	"math"
	"text/tabwriter"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/workload"
)

const (
	windowTime    = 10 * time.Second
	progressEvery = 2 * time.Second
)

// Summary is one generator's quick account of its well-behaved transactions, good to 1%. It checks no promise.
type Summary struct {
	w       *workload.Workload
	phases  []tally
	windows []map[int]*histogram // by phase, then by window from its start
	lately  tally
	remarks []string
}

type tally struct {
	outcomes   [record.Unasked + 1]uint64
	wait, late histogram
}

func newSummary(w *workload.Workload) *Summary {
	s := &Summary{w: w, phases: make([]tally, len(w.Phases))}
	for range w.Phases {
		s.windows = append(s.windows, map[int]*histogram{})
	}
	return s
}

func (s *Summary) add(tx *record.Tx) {
	if !tx.Kind.WellBehaved() {
		return
	}
	wait, late := infinite, bucketOf(tx.Sent-tx.Due)
	if tx.Outcome == record.Receipted {
		wait = bucketOf(tx.Answered - tx.Scheduled)
	}
	phase := s.w.PhaseAt(tx.Scheduled)
	for _, t := range [...]*tally{&s.phases[phase], &s.lately} {
		t.outcomes[tx.Outcome]++
		t.late[late]++
		if tx.Outcome != record.Unasked {
			t.wait[wait]++
		}
	}
	if tx.Outcome == record.Unasked {
		return
	}
	window := int((tx.Scheduled - s.w.PhaseStart(phase)) / windowTime)
	if s.windows[phase][window] == nil {
		s.windows[phase][window] = new(histogram)
	}
	s.windows[phase][window][wait]++
}

// Print writes a table with a row for each phase. Times are in milliseconds.
func (s *Summary) Print(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "phase\ttx/s\treceipts\trefused\tunanswered\tp50\tp99\tmax\tworst 10 s p99\tlate p99\t")
	for i := range s.phases {
		t, worst := &s.phases[i], 0.0
		for _, window := range s.windows[i] {
			worst = max(worst, window.quantile(0.99))
		}
		receipts := t.outcomes[record.Receipted]
		fmt.Fprintf(table, "%s\t%.0f\t%d\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t\n",
			s.w.Phases[i].Label, float64(receipts)/float64(s.w.Phases[i].Seconds), receipts,
			t.outcomes[record.Refused], t.outcomes[record.Unanswered],
			t.wait.quantile(0.5), t.wait.quantile(0.99), t.wait.quantile(1), worst, t.late.quantile(0.99))
	}
	table.Flush()
	for _, remark := range s.remarks {
		fmt.Fprintln(out, remark)
	}
}

// showProgress prints the outcomes that came since its last line.
func (g *Generator) showProgress(ctx context.Context) error {
	name := ""
	if g.Part.Count > 1 {
		name = fmt.Sprintf("part %-3d", g.Part.Index)
	}
	for at := progressEvery; g.clock.SleepUntil(ctx, at); at += progressEvery {
		g.book.mu.Lock()
		t := g.book.summary.lately
		g.book.summary.lately = tally{}
		g.book.mu.Unlock()
		fmt.Fprintf(g.Progress, "%s%4.0f s %-16s %7.0f receipts/s  p50 %4.0f ms  p99 %4.0f ms  refused %d  unanswered %d  waiting %d  late p99 %.1f ms\n",
			name, at.Seconds(), g.w.Phases[g.w.PhaseAt(at-1)].Label, float64(t.outcomes[record.Receipted])/progressEvery.Seconds(),
			t.wait.quantile(0.5), t.wait.quantile(0.99), t.outcomes[record.Refused], t.outcomes[record.Unanswered],
			g.book.awaited.Load(), t.late.quantile(0.99))
	}
	return nil
}

// histogram counts times in buckets that each reach 1% further than the last, from a microsecond to hours.
type histogram [infinite + 1]uint64

const (
	infinite     = 2400
	bucketGrowth = 0.01
)

func bucketOf(d time.Duration) int {
	return min(int(math.Log(float64(max(d.Microseconds(), 1)))/bucketGrowth), infinite-1)
}

// quantile is the upper edge of the bucket that holds q, in milliseconds.
func (h *histogram) quantile(q float64) float64 {
	var total, below uint64
	for _, count := range h {
		total += count
	}
	if total == 0 {
		return 0
	}
	for bucket, count := range h[:infinite] {
		if below += count; float64(below) >= q*float64(total) {
			return math.Exp(float64(bucket+1)*bucketGrowth) / 1000
		}
	}
	return math.Inf(1)
}
