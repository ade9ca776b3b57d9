package check

import (
	"context"
	"math"
	"slices"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/report"
)

// usage is what an operator spent.
type usage struct{ cpuMicros, bytesIn, frames, lateFrames, seconds float64 }

// measureUsage divides each operator's costs by the positions of the same phases.
func (c *checker) measureUsage(ctx context.Context) error {
	w := c.run.Workload
	positions := make([]float64, len(w.Phases)+1) // the last is for the scored phases together
	whole := len(w.Phases)
	for i := range c.placed {
		phase := w.PhaseAt(c.when(&c.rows[i]))
		if positions[phase]++; c.phaseScored(phase) {
			positions[whole]++
		}
	}
	cpu, bytesIn := make([][]float64, len(positions)), make([][]float64, len(positions))
	cores, frames := make([][]float64, len(positions)), make([][]float64, len(positions))
	all := make([]usage, len(positions))
	var peaks []float64
	for operator := range min(len(c.run.Operators), c.n) {
		spent, peak, err := c.operatorUsage(ctx, operator)
		if err != nil {
			return err
		}
		if peak == 0 && spent[whole] == (usage{}) {
			continue
		}
		for i, u := range spent {
			txs := max(positions[i], 1)
			cpu[i], bytesIn[i] = append(cpu[i], round(u.cpuMicros/txs)), append(bytesIn[i], round(u.bytesIn/txs))
			seconds := max(u.seconds, 1e-6)
			cores[i], frames[i] = append(cores[i], round(u.cpuMicros/1e6/seconds)), append(frames[i], round(u.frames/seconds))
			all[i].frames += u.frames
			all[i].lateFrames += u.lateFrames
		}
		peaks = append(peaks, round(float64(peak)/1e6))
		out, last := &c.report.PerOperator[operator], len(peaks)-1
		out.CPU, out.BytesIn, out.PeakRSS = cpu[whole][last], bytesIn[whole][last], peaks[last]
	}
	if len(peaks) == 0 {
		c.note("no operator's use of CPU, network or memory was recorded")
		return nil
	}
	fill := func(f *report.Figures, i int) {
		f.OperatorCPU, f.OperatorBytesIn = median(cpu[i]), median(bytesIn[i])
		f.OperatorCores, f.FramesPerS = median(cores[i]), median(frames[i])
		f.LateStampShare = all[i].lateFrames / max(all[i].frames, 1)
	}
	for i := range w.Phases {
		fill(&c.report.Phases[i].Figures, i)
	}
	fill(&c.report.Figures, whole)
	c.report.OperatorPeakRSS = median(peaks)
	return nil
}

// operatorUsage is readUsage for an operator and its doors together.
func (c *checker) operatorUsage(ctx context.Context, operator int) (spent []usage, peak uint64, err error) {
	if spent, peak, err = c.readUsage(ctx, c.run.Operators[operator]); err != nil || operator >= len(c.run.Doors) {
		return spent, peak, err
	}
	for _, source := range c.run.Doors[operator] {
		more, doorPeak, err := c.readUsage(ctx, source)
		if err != nil {
			return nil, 0, err
		}
		for i, u := range more {
			sum := &spent[i]
			sum.cpuMicros, sum.bytesIn, sum.frames = sum.cpuMicros+u.cpuMicros, sum.bytesIn+u.bytesIn, sum.frames+u.frames
			sum.seconds = max(sum.seconds, u.seconds) // a door runs while its core is dead
		}
		peak += doorPeak
	}
	return spent, peak, nil
}

// readUsage spreads what was spent between two samples evenly over that time.
// It returns the use in each phase and then in the scored ones together.
func (c *checker) readUsage(ctx context.Context, source record.Source) (spent []usage, peak uint64, err error) {
	w := c.run.Workload
	spent = make([]usage, len(w.Phases)+1)
	var last record.Sample
	err = record.Samples.Read(ctx, source, func(s *record.Sample) error {
		if !s.Started.Equal(last.Started) {
			last = record.Sample{At: s.Started.Sub(c.run.Start)}
		}
		for phase := range w.Phases {
			overlap := min(s.At, w.PhaseStart(phase+1)) - max(last.At, w.PhaseStart(phase))
			if overlap <= 0 {
				continue
			}
			share := float64(overlap) / float64(s.At-last.At)
			add := func(u *usage) {
				u.cpuMicros += share * float64(s.CPU-last.CPU) / float64(time.Microsecond)
				u.bytesIn += share * (float64(s.BytesIn) - float64(last.BytesIn))
				u.frames += share * (float64(s.Frames) - float64(last.Frames))
				u.lateFrames += share * (float64(s.LateFrames) - float64(last.LateFrames))
				u.seconds += overlap.Seconds()
			}
			if add(&spent[phase]); c.phaseScored(phase) {
				add(&spent[len(w.Phases)])
			}
		}
		last, peak = *s, max(peak, s.PeakRSS, s.RSS)
		return nil
	})
	return spent, peak, err
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func round(v float64) float64 { return math.Round(100*v) / 100 }
