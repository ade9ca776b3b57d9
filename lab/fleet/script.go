package fleet

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"

	"tidewater/lab/workload"
)

type step struct {
	at   time.Duration
	rank int
	do   func() error
}

// Of steps at the same time, faults begin before others end. So a disk that is wiped at the end of a kill is wiped
// before the restart.
const (
	snapshots = iota
	begins
	ends
)

// script lists in order what befalls one process.
func (p *process) script() []step {
	var steps []step
	w := p.fleet.config.Scene.Workload
	add := func(at time.Duration, rank int, do func() error) {
		// No fault outlasts the run, so that the checker finds every operator up.
		steps = append(steps, step{min(at, w.Duration()).Round(time.Millisecond), rank, do})
	}
	data := p.fleet.config.DataDir(p.operator)
	for i, fault := range w.Faults {
		if hit := fault.HitsDoor(p.operator, p.door) || p.door == core && fault.Hits(p.operator); !hit || fault.Start() > w.Duration() {
			continue
		}
		var mend func() error
		switch fault.Kind {
		case workload.Kill:
			mend = func() error { return nil }
		case workload.WipeDisk:
			mend = func() error { return os.RemoveAll(data) }
		case workload.OldDisk:
			copied := fmt.Sprintf("%s-as-of-fault-%d", data, i)
			add(fault.SnapshotAt.Duration(), snapshots, func() error { return p.snapshot(data, copied) })
			mend = func() error { return replaceFolder(data, copied) }
		case workload.Pause:
			for from, to := range fault.Freezes() {
				add(from, begins, func() error { return p.pause(+1) })
				add(to, ends, func() error { return p.pause(-1) })
			}
		}
		if mend != nil {
			add(fault.Start(), begins, func() error { return p.kill(fault.Mode == workload.Graceful) })
			add(fault.End(), ends, func() error { return p.revive(mend) })
		}
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.rank, b.rank)) })
	return steps
}

func (p *process) pause(change int) error {
	p.pauses += change
	p.applyPause()
	return nil
}

func (p *process) kill(gracefully bool) error {
	p.kills++
	p.stop(gracefully)
	return nil
}

func (p *process) revive(mend func() error) error {
	if err := mend(); err != nil {
		return err
	}
	if p.kills--; p.kills > 0 {
		return nil
	}
	return p.launch()
}
