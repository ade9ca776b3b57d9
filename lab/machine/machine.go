// Package machine plays a workload's machines, by freezing a process for part of every few milliseconds.
//
// That slows each thread alike, so a serial stage fills sooner even while other cores are idle, as on a slower
// processor. A quota on the whole process would not do that. It needs no privilege. The kernel's own work on packets
// and disks goes on at full speed.
package machine

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"tidewater/lab/scene"
	"tidewater/lab/workload"
)

// turn is about how long a slow process takes to run once and be frozen once. It is well under a tick.
const turn = 6 * time.Millisecond

// Core stands for the door of an operator's own process.
const Core = -1

// Play slows and stalls one of an operator's processes until the run or ctx ends, and leaves it running.
// It must be called from another process. An operator's processes stall together.
func Play(ctx context.Context, s *scene.Scene, operator, door int, process *os.Process) {
	w, clock := s.Workload, &s.Clock
	machines := w.MachinesOf(operator)
	if len(machines) == 0 {
		return
	}
	stalls := newStalls(s, operator, machines)
	pauses := slices.DeleteFunc(slices.Clone(w.Faults), func(f workload.Fault) bool {
		return f.Kind != workload.Pause || !f.HitsDoor(operator, door) && (door != Core || !f.Hits(operator))
	})
	var owed time.Duration // of freezing. Sleeps overrun, so it is reckoned from the clock.
	for clock.SleepUntil(ctx, 0) && clock.Now() < w.Duration() {
		woke := clock.Now()
		speed := workload.SpeedAt(machines, woke)
		time.Sleep(time.Duration(speed * float64(turn)))
		now := clock.Now()
		owed = max(owed, -turn) + time.Duration(float64(now-woke)*(1/speed-1))
		stalled := stalls.until(now)
		if owed <= 0 && stalled <= now {
			continue
		}
		if process.Signal(syscall.SIGSTOP) != nil {
			return // it has ended
		}
		clock.SleepUntil(ctx, min(max(now+owed, stalled), w.Duration()))
		// Whoever plays a pause freezes the process too, and must not be undone.
		for pausedAt(pauses, clock.Now()) && clock.Now() < w.Duration() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		_ = process.Signal(syscall.SIGCONT) // likewise
		owed -= clock.Now() - now
	}
}

func pausedAt(pauses []workload.Fault, t time.Duration) bool {
	for _, pause := range pauses {
		for from, to := range pause.Freezes() {
			if from <= t && t < to {
				return true
			}
		}
	}
	return false
}

// stalls draws those of a machine's entries. They follow from the seed, so a restart meets the same.
type stalls []stall

// stall is the next of one entry.
type stall struct {
	workload.Machine
	random   *rand.Rand
	from, to time.Duration
}

func newStalls(s *scene.Scene, operator int, machines []workload.Machine) (all stalls) {
	for i, m := range machines {
		if m.StallEvery > 0 {
			all = append(all, stall{Machine: m, random: s.Random("stalls", uint64(operator), uint64(i)), from: m.Start(), to: m.Start()})
		}
	}
	return all
}

// until returns the end of the stall that holds at now, or else now. Calls must come in the order of time.
func (all stalls) until(now time.Duration) time.Duration {
	end := now
	for i := range all {
		s := &all[i]
		for s.to <= now && s.from < s.End() {
			s.from = s.to + time.Duration(s.random.ExpFloat64()*float64(s.StallEvery.Duration()))
			s.to = s.from + (s.Stall[0] + workload.Millis(s.random.Float64())*(s.Stall[1]-s.Stall[0])).Duration()
		}
		if s.from <= now && s.from < s.End() {
			end = max(end, s.to)
		}
	}
	return end
}
