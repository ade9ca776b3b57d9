package report

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// Ordered is the share of the calls that got a receipt. One that its client held back is a miss.
func (f *Figures) Ordered() float64 {
	return float64(f.ReceiptsVerified) / float64(max(f.ReceiptsVerified+f.Refused+f.Unanswered, 1))
}

// WorstShare is the rate of receipts in a phase's worst two seconds, over its rate of calls.
// The phase's first two count too, though some of their receipts belong to the phase before.
func (r *Report) WorstShare(p *Phase) float64 {
	const seconds = 2
	from, to := int(p.From+0.999), min(int(p.To+0.001), len(r.Timeline))
	if to-from < seconds || p.Sent == 0 {
		return p.Ordered()
	}
	worst := p.Sent
	for i := from; i+seconds <= to; i++ {
		worst = min(worst, r.Timeline[i].Receipts+r.Timeline[i+1].Receipts)
	}
	return min(float64(worst)/seconds/(float64(p.Sent)/(p.To-p.From)), 1)
}

// PrintShares writes how much of each scored phase got through, the verdicts, and last the mean of those shares.
func PrintShares(w io.Writer, reports []*Report) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "workload\tphase\toffered/s\tordered\tp99\tof ordered\tworst 2 s\tlate p99\t")
	var sum, rows float64
	for _, r := range reports {
		for i := range r.Phases {
			if p := &r.Phases[i]; p.Scored {
				fmt.Fprintf(table, "%s\t%s\t%.0f\t%s\t%v\t%v\t%.0f%%\t%v\t\n", printable(r.Name), printable(p.Label), float64(p.Sent)/(p.To-p.From),
					percent(p.Ordered()), p.Latency.P99, p.OrderedLatency.P99, 100*r.WorstShare(p), p.GeneratorLateP99)
				sum, rows = sum+p.Ordered(), rows+1
			}
		}
	}
	table.Flush()
	for _, r := range reports {
		if !r.Passed() {
			fmt.Fprintf(w, "%s %s\n", printable(r.Name), r.Verdict())
		}
	}
	fmt.Fprintf(w, "mean share ordered: %s\n", percent(sum/max(rows, 1)))
}
