package main

import (
	"cmp"
	"os"
	"slices"

	"tidewater/lab/trace"
)

type traceCommand struct {
	Folders []string   `arg:"" help:"The records of operators or doors, such as runs/step/record/operator-*."`
	View    trace.View `embed:""`
}

func (c *traceCommand) Run() error {
	// So that operator-2 comes before operator-10.
	slices.SortFunc(c.Folders, func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) })
	return c.View.Print(os.Stdout, c.Folders)
}

type timeCommand struct {
	Folders []string   `arg:"" help:"The records of operators, such as runs/step/record/operator-*."`
	Span    trace.Span `embed:""`
}

func (c *timeCommand) Run() error { return c.Span.Print(os.Stdout, c.Folders) }
