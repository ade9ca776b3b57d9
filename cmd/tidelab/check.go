package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/lab/check"
	"tidewater/lab/operator"
	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
)

type limitFlags struct {
	NeverWithin time.Duration `placeholder:"3s" help:"Fail the run if a proof of never comes longer than this after its expiry. Raise it only on a machine that is short of cores."`
}

type checkCommand struct {
	Scene   sceneFlags      `embed:""`
	Limits  limitFlags      `embed:""`
	Records []record.Source `required:"" placeholder:"DIR|URL" help:"Every generator's record: its folder, or http:// and its --serve address."`
	Out     string          `required:"" placeholder:"DIR" help:"The folder for the report."`
	Wait    time.Duration   `default:"0s" help:"How long to wait for generators that have not finished."`
}

func (c *checkCommand) Run(ctx context.Context) error {
	s, err := c.Scene.scene()
	if err != nil {
		return err
	}
	if err := requireDoors(s, false); err != nil {
		return err
	}
	run, err := describe(ctx, s, c.Records, time.Now().Add(c.Wait))
	if err != nil {
		return err
	}
	run.NeverWithin = c.Limits.NeverWithin
	run.Doors = make([][]record.Source, len(s.Addresses))
	for operator, address := range s.Addresses {
		run.Operators = append(run.Operators, record.Source("http://"+address.Record()))
		for _, door := range s.Doors[operator][:s.Workload.Doors] {
			if address, err = scene.DoorAddress(door); err != nil {
				return err
			}
			run.Doors[operator] = append(run.Doors[operator], record.Source("http://"+address.Record()))
		}
	}
	if kinds := playedOutside(s); len(kinds) > 0 {
		run.Notes = append(run.Notes, "taken to be played by other means, at the times in the file: "+strings.Join(kinds, ", "))
	}
	return judge(ctx, run, c.Out)
}

// playedOutside lists what no part of tidelab plays when the parts run separately.
func playedOutside(s *scene.Scene) (kinds []string) {
	for _, fault := range s.Workload.Faults {
		if slices.Contains([]string{workload.Kill, workload.Pause, workload.WipeDisk, workload.OldDisk}, fault.Kind) ||
			fault.Kind == workload.Partition && fault.Door == nil && !s.Shaped {
			kinds = append(kinds, fault.Kind)
		}
	}
	if len(s.Workload.NetworkEvents) > 0 && !s.Shaped {
		kinds = append(kinds, "network_events")
	}
	return distinct(kinds)
}

// describe gathers what the checker must know of a run, except the operators'
// records.
func describe(ctx context.Context, s *scene.Scene, generators []record.Source, deadline time.Time) (*record.Run, error) {
	genesis, err := json.Marshal(s.Genesis)
	if err != nil {
		return nil, err
	}
	run := &record.Run{
		Workload: s.Workload, Genesis: genesis, Generators: generators, Shaped: s.Shaped,
		Faults: record.Declared(s.Workload), NotRun: operator.NotRun(s.Workload),
	}
	var parts []workload.Part
	for i, source := range generators {
		generator, err := source.Generator(ctx)
		for errors.Is(err, fs.ErrNotExist) && time.Now().Before(deadline) && ctx.Err() == nil {
			time.Sleep(time.Second)
			generator, err = source.Generator(ctx)
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil, fmt.Errorf("%s holds no finished record", source)
		case err != nil:
			return nil, err
		case generator.Scene != s.Fingerprint():
			return nil, fmt.Errorf("%s was played with another workload, other scales or other shaping", source)
		case i > 0 && generator.Start.Sub(run.Start).Abs() > time.Millisecond:
			return nil, fmt.Errorf("%s started at %v, and %s at %v", source, generator.Start, generators[0], run.Start)
		}
		run.Start = generator.Start
		run.NotRun = append(run.NotRun, generator.NotRun...)
		run.Notes = append(run.Notes, generator.Notes...)
		run.Failures = append(run.Failures, generator.Failures...)
		parts = append(parts, generator.Part)
	}
	run.NotRun = append(run.NotRun, s.Workload.Uncovered(parts)...)
	run.NotRun, run.Notes, run.Failures = distinct(run.NotRun), distinct(run.Notes), distinct(run.Failures)
	return run, nil
}

func distinct(list []string) []string {
	slices.Sort(list)
	return slices.Compact(list)
}

// judge checks a run while its operators are still up, and writes the report. Any audits run beside the check.
func judge(ctx context.Context, run *record.Run, folder string, audits ...func() error) error {
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return err
	}
	var auditing errgroup.Group
	for _, audit := range audits {
		auditing.Go(audit)
	}
	report, err := check.Run(ctx, run)
	audited := auditing.Wait()
	if err != nil {
		return fmt.Errorf("checking: %w", err)
	}
	if audited != nil {
		report.Failures = append(report.Failures, "the audit: "+audited.Error())
	}
	if err := report.Save(folder); err != nil {
		return err
	}
	report.Print(os.Stdout)
	if !report.Passed() {
		return fmt.Errorf("the run did not pass; see %s", filepath.Join(folder, "report.json"))
	}
	return nil
}
