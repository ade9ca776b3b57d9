package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"time"

	"tidewater/lab/link"
	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/trace"
)

// sample records the process's use of the machine, from the start of the run until ctx ends.
func sample(ctx context.Context, clock *scene.Clock, network *link.Network, admin, folder string) (err error) {
	started := time.Now()
	samples, err := record.Samples.Append(folder)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, samples.Close()) }()
	tracer, err := trace.NewRecorder(folder, admin, os.Getpid())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tracer.Close()) }()
	for at := time.Duration(0); clock.SleepUntil(ctx, at); at = clock.Now().Truncate(trace.Every) + trace.Every {
		counted, err := tracer.Take(ctx, clock.Now)
		if err != nil {
			return err
		}
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			return err
		}
		s := record.Sample{
			Started: started, At: clock.Now(), BytesIn: network.BytesIn() + counted.FrameBytes, Counters: counted,
			CPU: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
		}
		s.RSS, s.PeakRSS = memory(&usage)
		samples.Write(s)
		// At once, since this process may be killed at any time.
		if err := samples.Flush(); err != nil {
			return err
		}
	}
	return nil
}

func memory(usage *syscall.Rusage) (now, peak uint64) {
	if runtime.GOOS != "linux" {
		return 0, uint64(usage.Maxrss)
	}
	// Linux's Maxrss includes the parent's memory at the time of the fork.
	status, _ := os.ReadFile("/proc/self/status")
	field := func(name string) uint64 {
		var kibibytes uint64
		_, rest, _ := strings.Cut(string(status), name)
		_, _ = fmt.Sscan(rest, &kibibytes)
		return kibibytes << 10
	}
	return field("VmRSS:"), field("VmHWM:")
}
