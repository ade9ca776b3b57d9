package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"tidewater/internal/tune"
	"tidewater/lab/machine"
	"tidewater/lab/scene"
)

// machineCommand plays the machine of the process that started it, since a frozen process cannot wake itself.
type machineCommand struct {
	Scene  sceneFlags `embed:""`
	Index  int
	Number int
}

func (c *machineCommand) Run(ctx context.Context) error {
	s, err := c.Scene.scene()
	if err != nil {
		return err
	}
	parent, err := os.FindProcess(os.Getppid())
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		_, _ = io.Copy(io.Discard, tune.ParentPipe()) // it ends with the parent
		stop()
	}()
	machine.Play(ctx, s, c.Index, c.Number, parent)
	return nil
}

// playMachine has a child slow and stall this process as the workload says, until the run or ctx ends.
func playMachine(ctx context.Context, flags sceneFlags, s *scene.Scene, operator, door int) error {
	// The child needs the start.
	if len(s.Workload.MachinesOf(operator)) == 0 || !s.Clock.SleepUntil(ctx, -time.Hour) {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	child := exec.Command(program, append([]string{"machine", fmt.Sprint("--index=", operator), fmt.Sprint("--number=", door), operatorsFlag(s),
		"--start=" + s.Clock.Wall(0).Format(time.RFC3339Nano)}, flags.Workload.args()...)...)
	child.Stderr = os.Stderr
	input, err := child.StdinPipe()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { input.Close() })()
	if err := child.Run(); err != nil {
		return fmt.Errorf("playing the machine: %w", err)
	}
	return nil
}
