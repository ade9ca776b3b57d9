package solo

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Cores is a set of processors, by the system's numbers.
type Cores []uint64

func (c Cores) String() string {
	return strings.Join(strings.Fields(strings.Trim(fmt.Sprint([]uint64(c)), "[]")), ",")
}

// SplitCores divides the cores that this process may use. The operator gets count of them from the first-th on.
// The lab gets labCount of those that follow, or with 0 all the others.
func SplitCores(first, count, labCount int) (operator, lab Cores, err error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, nil, fmt.Errorf("holding processes to cores needs Linux: %w", err)
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil, nil, err
	}
	return split(status.CpusAllowedList, first, count, labCount)
}

func split(all Cores, first, count, labCount int) (operator, lab Cores, err error) {
	if first < 0 || count < 1 || labCount < 0 || first+count+labCount > len(all) || count == len(all) {
		return nil, nil, fmt.Errorf("the operator's %d cores from core %d and the lab's %d do not fit in the %d here",
			count, first, max(labCount, 1), len(all))
	}
	if labCount == 0 {
		return all[first:][:count], slices.Concat(all[:first], all[first+count:]), nil
	}
	return all[first:][:count], all[first+count:][:labCount], nil
}

// Confine holds this process, and all that it starts from now on, to the cores.
func (c Cores) Confine(ctx context.Context) error {
	output, err := exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", c.String(), strconv.Itoa(os.Getpid())).CombinedOutput()
	if err != nil {
		return fmt.Errorf("taskset: %w: %s", err, output)
	}
	runtime.SetDefaultGOMAXPROCS()
	return nil
}

// Command runs a program on the cores. It keeps its process ID.
func (c Cores) Command(program string, args ...string) *exec.Cmd {
	return exec.Command("taskset", append([]string{"--cpu-list", c.String(), program}, args...)...)
}
