package replica

import (
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Trial times a stage in several ways, by turns.
type Trial struct {
	name      string
	wall, cpu [2][8][]float64
	logged    time.Time
}

var orderTrial, sealTrial = &Trial{name: "order"}, &Trial{name: "seal"}

// VoterTrial is the voter's.
var VoterTrial = &Trial{name: "voter"}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}

// Run does some work, which returns its size.
func (t *Trial) Run(log *slog.Logger, mode int, work func() int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := time.Now()
	urgent := int(began.UnixMilli() / 1250 % 2)
	if urgent == 1 {
		if err := unix.Setpriority(unix.PRIO_PROCESS, 0, -10); err != nil {
			urgent = 0
		}
	}
	cpu := threadTime()
	size := work()
	cpu = threadTime() - cpu
	wall := time.Since(began)
	if urgent == 1 {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 0)
	}
	if size > 0 {
		t.wall[urgent][mode] = append(t.wall[urgent][mode], float64(wall)/float64(size))
		t.cpu[urgent][mode] = append(t.cpu[urgent][mode], float64(cpu)/float64(size))
	}
	if time.Since(t.logged) > 5*time.Second {
		t.logged = time.Now()
		text := ""
		for u := range t.wall {
			for m, walls := range t.wall[u] {
				if len(walls) > 0 {
					var w, c float64
					for i := range walls {
						w, c = w+walls[i], c+t.cpu[u][m][i]
					}
					slices.Sort(t.cpu[u][m])
					text += fmt.Sprintf("%d,%d,%d,%.0f,%.0f,%.0f;", u, m, len(walls), w/float64(len(walls)), c/float64(len(walls)), t.cpu[u][m][len(walls)/2])
				}
			}
		}
		t.wall, t.cpu = [2][8][]float64{}, [2][8][]float64{}
		log.Info("trial", "stage", t.name, "figures", text)
	}
}
