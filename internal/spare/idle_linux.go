package spare

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// idleTime returns how long the processors that this process may run on have been idle or left to niced programs, all together.
func idleTime() (idle time.Duration, known bool) {
	var own unix.CPUSet
	fs, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &own) != nil {
		return 0, false
	}
	stat, err := fs.Stat()
	for number, cpu := range stat.CPU {
		if own.IsSet(int(number)) {
			idle += time.Duration((cpu.Idle + cpu.Iowait + cpu.Nice) * float64(time.Second))
		}
	}
	return idle, err == nil
}
