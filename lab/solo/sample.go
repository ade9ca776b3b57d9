package solo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/trace"
)

// Sample records, from outside, what the operator's processes use together, from the start of the run until ctx ends.
func (o *Operator) Sample(ctx context.Context, folder string) (err error) {
	samples, err := record.Samples.Append(folder)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, samples.Close()) }()
	clock, started := &o.Scene.Clock, time.Now()
	tracers := make([]*trace.Recorder, len(o.processes))
	for i, p := range o.processes {
		if tracers[i], err = trace.NewRecorder(filepath.Join(filepath.Dir(folder), p.name), p.admin, p.command.Process.Pid); err != nil {
			return err
		}
		defer tracers[i].Close() // each reading is written at once
	}
	for at := -trace.Every; clock.SleepUntil(ctx, at); at = max(at, clock.Now().Truncate(trace.Every)) + trace.Every {
		sum := record.Sample{Started: started, At: clock.Now()}
		for _, p := range o.processes {
			if err := p.addUse(&sum); err != nil {
				return fmt.Errorf("measuring %s: %w", p.name, err)
			}
		}
		for _, tracer := range tracers {
			counted, err := tracer.Take(ctx, clock.Now)
			if err != nil {
				return err
			}
			sum.Frames, sum.LateFrames = sum.Frames+counted.Frames, sum.LateFrames+counted.LateFrames
			sum.Voting += counted.Voting
		}
		samples.Write(sum)
	}
	return nil
}

func (p *process) addUse(sum *record.Sample) error {
	proc, err := procfs.NewProc(p.command.Process.Pid)
	if err != nil {
		return err
	}
	stat, statErr := proc.Stat()
	status, statusErr := proc.NewStatus()
	read, readErr := proc.IO()
	// The kernel counts reads of all kinds, and apart from that what came from the disk.
	fromSockets := read.RChar - min(read.ReadBytes, read.RChar)
	sum.CPU += time.Duration(stat.CPUTime() * float64(time.Second))
	sum.RSS, sum.PeakRSS, sum.BytesIn = sum.RSS+status.VmRSS, sum.PeakRSS+status.VmHWM, sum.BytesIn+fromSockets
	return errors.Join(statErr, statusErr, readErr)
}

// Profile writes, beside the logs, each process's use of the processor and its allocations over a phase, or over its first
// whole seconds.
func (o *Operator) Profile(ctx context.Context, phase int) error {
	w := o.Scene.Workload
	if !o.Scene.Clock.SleepUntil(ctx, w.PhaseStart(phase)) {
		return ctx.Err()
	}
	var group errgroup.Group
	for _, p := range o.processes {
		for kind, suffix := range map[string]string{"profile": ".pprof", "allocs": ".allocs"} {
			group.Go(func() error {
				url := fmt.Sprintf("http://%s/debug/pprof/%s?seconds=%.0f", p.admin, kind, max(math.Floor(float64(w.Phases[phase].Seconds)), 1))
				answer, err := get(ctx, o.Scene, url)
				if err != nil {
					return fmt.Errorf("profiling %s: %w", p.name, err)
				}
				defer answer.Close()
				profile, err := io.ReadAll(answer)
				return errors.Join(err, os.WriteFile(filepath.Join(o.Logs, p.name+suffix), profile, 0o644))
			})
		}
	}
	return group.Wait()
}

// OwnCores returns, after the last phase, how many cores this process took in its busiest one.
func OwnCores(ctx context.Context, s *scene.Scene) (most float64, err error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	var before float64
	for phase := 0; phase <= len(s.Workload.Phases) && s.Clock.SleepUntil(ctx, s.Workload.PhaseStart(phase)); phase++ {
		stat, err := self.Stat()
		if err != nil {
			return 0, err
		}
		if phase > 0 {
			most = max(most, (stat.CPUTime()-before)/float64(s.Workload.Phases[phase-1].Seconds))
		}
		before = stat.CPUTime()
	}
	return most, ctx.Err()
}
