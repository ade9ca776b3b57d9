package solo

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"

	"tidewater/lab/record"
)

// orderedPerS gives, by phase, how fast the feed grew as clients saw it. The phases are moved back by the least
// time that any block took to reach a client, so only a backlog makes this differ from the rate offered.
func orderedPerS(run *record.Run, certificates []seenCertificate) []float64 {
	w, least := run.Workload, record.Never
	for _, c := range certificates {
		least = min(least, c.seen-c.Result.Time.Time().Sub(run.Start))
	}
	sizeAt := func(phase int) (size uint64) {
		for _, c := range certificates {
			if c.seen-least <= w.PhaseStart(phase) {
				size = max(size, c.Result.Size)
			}
		}
		return size
	}
	rates := make([]float64, len(w.Phases))
	for phase := range rates {
		rates[phase] = float64(sizeAt(phase+1)-sizeAt(phase)) / float64(w.Phases[phase].Seconds)
	}
	return rates
}

// use is what the samples of one phase show.
type use struct {
	peakRSS     uint64
	first, last record.Sample
}

// voting returns the share of the time for which the voting goroutine was busy.
func (u *use) voting() float64 {
	return float64(u.last.Voting-u.first.Voting) / float64(max(u.last.At-u.first.At, 1))
}

func useByPhase(ctx context.Context, run *record.Run) ([]use, error) {
	w := run.Workload
	uses := make([]use, len(w.Phases))
	err := record.Samples.Read(ctx, run.Operators[0], func(s *record.Sample) error {
		if s.At <= w.Duration() {
			u := &uses[w.PhaseAt(s.At)]
			if u.peakRSS == 0 {
				u.first = *s
			}
			u.peakRSS, u.last = max(u.peakRSS, s.RSS), *s
		}
		return nil
	})
	return uses, err
}

// Print writes the report's summary, and then operator 0's figures by phase.
func (v *Verdict) Print(w io.Writer) {
	v.Report.Print(w)
	fmt.Fprintln(w)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "phase\toffered/s\tordered/s\trefused\tp50\tp99\tframes/s\tcores\tvoter\tpeak RSS\tgenerator late\t")
	for i, p := range v.Phases {
		fmt.Fprintf(table, "%q\t%.0f\t%.0f\t%d\t%v\t%v\t%.0f\t%.2f\t%.0f%%\t%d MB\t%v\t\n", p.Label, float64(p.Sent)/(p.To-p.From), v.orderedPerS[i],
			p.Refused, p.Latency.P50, p.Latency.P99, p.FramesPerS, p.OperatorCores, 100*v.uses[i].voting(), v.uses[i].peakRSS/1e6, p.GeneratorLateP99)
	}
	table.Flush()
}
