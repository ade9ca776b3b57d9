package solo

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/sync/errgroup"

	"tidewater/lab/machine"
	"tidewater/lab/workload"
)

// Pause freezes operator 0's processes when the workload's faults or machines say so.
func (o *Operator) Pause(ctx context.Context) error {
	var group errgroup.Group
	w, clock := o.Scene.Workload, &o.Scene.Clock
	for i, p := range o.processes {
		group.Go(func() error {
			machine.Play(ctx, o.Scene, 0, machine.Core+i, p.command.Process)
			return nil
		})
	}
	for _, fault := range w.Faults {
		for i, p := range o.processes { // the core, and then the doors
			if fault.Kind != workload.Pause || !fault.HitsDoor(0, i-1) && (i > 0 || !fault.Hits(0)) {
				continue
			}
			group.Go(func() (err error) {
				for from, to := range fault.Freezes() {
					if err == nil && from < w.Duration() && clock.SleepUntil(ctx, from) {
						err = p.command.Process.Signal(syscall.SIGSTOP)
						clock.SleepUntil(ctx, min(to, w.Duration()))
						err = errors.Join(err, p.command.Process.Signal(syscall.SIGCONT))
					}
				}
				return err
			})
		}
	}
	return group.Wait()
}
