package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"

	"tidewater/internal/tune"
	"tidewater/lab/operator"
	"tidewater/lab/scene"
)

type doorCommand struct {
	Scene   sceneFlags   `embed:""`
	Process processFlags `embed:""`
	Number  int          `required:"" help:"Which of that operator's doors this is, from 0, in the order of --door. It uses three ports from there: clients, admin and record."`
	Memory  int64        `name:"memory-mb" default:"1024" help:"The most memory to use, in MiB."`
}

func (c *doorCommand) Run(ctx context.Context) error {
	s, err := c.Process.scene(c.Scene)
	if err != nil {
		return err
	}
	doors := s.Doors[c.Process.Index]
	if len(doors) != s.Workload.Doors || c.Number < 0 || c.Number >= len(doors) {
		return fmt.Errorf("the workload gives each operator %d doors: name each of this operator's with --door, and one of them with --number", s.Workload.Doors)
	}
	listen, err := scene.DoorAddress(doors[c.Number])
	if err != nil {
		return err
	}
	listen.Host = cmp.Or(c.Process.Listen, listen.Host)
	tune.DoorHeap(c.Memory << 20)
	return c.Process.run(ctx, c.Scene, s, c.Number, listen, func(ctx context.Context, config operator.Config) error {
		config.Memory = c.Memory << 20
		return operator.RunDoor(ctx, config, c.Number)
	})
}

// doorFlag is one of an operator's addresses for clients.
type doorFlag struct {
	operator int
	address  string
}

func (d *doorFlag) UnmarshalText(text []byte) error {
	operator, address, _ := strings.Cut(string(text), "=")
	number, err := strconv.Atoi(operator)
	if _, _, malformed := net.SplitHostPort(address); err != nil || malformed != nil {
		return fmt.Errorf("%q is not OPERATOR=HOST:PORT", text)
	}
	*d = doorFlag{number, address}
	return nil
}

// useDoors replaces the addresses of the operators that have doors among the flags.
func useDoors(s *scene.Scene, flags []doorFlag) error {
	named := map[int][]string{}
	for _, door := range flags {
		if door.operator < 0 || door.operator >= len(s.Doors) {
			return fmt.Errorf("--door: the operator must be from 0 to %d, not %d", len(s.Doors)-1, door.operator)
		}
		named[door.operator] = append(named[door.operator], door.address)
		s.Doors[door.operator] = named[door.operator]
	}
	return nil
}

// doorFlags repeats the doors of some operators for another process.
func doorFlags(s *scene.Scene, from, to int) (args []string) {
	for operator := from; operator < to; operator++ {
		for _, door := range s.Doors[operator] {
			args = append(args, fmt.Sprintf("--door=%d=%s", operator, door))
		}
	}
	return args
}

// requireDoors fails if the workload has doors that the flags do not name. In solo only operator 0 has any.
func requireDoors(s *scene.Scene, solo bool) error {
	for operator, doors := range s.Doors {
		named := len(doors) == s.Workload.Doors && doors[0] != s.Addresses[operator].Client()
		if s.Workload.Doors > 0 && !named && !solo {
			return fmt.Errorf("the workload gives each operator %d doors, so name all of operator %d's with --door", s.Workload.Doors, operator)
		}
	}
	return nil
}
