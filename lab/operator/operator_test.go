package operator

import (
	"context"
	"testing"
	"time"

	"tidewater/lab/link"
	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
)

func TestTheWallClockStepsAndStepsBack(t *testing.T) {
	var clock scene.Clock
	wall := skewed(&clock, []workload.Fault{{Period: workload.Period{At: 100, For: 100}, Offset: -600_000}})
	for at, want := range map[time.Duration]time.Duration{0: 0, 110 * time.Second: -10 * time.Minute, 200 * time.Second: 0} {
		clock.SetStart(time.Now().Add(-at - time.Second))
		if got := time.Until(wall()).Round(time.Minute); got != want {
			t.Errorf("at %v the clock is off by %v, want %v", at, got, want)
		}
	}
}

func TestSamplesCanBeReadWhileTheOperatorRuns(t *testing.T) {
	s, folder := new(scene.Scene), t.TempDir()
	s.Clock.SetStart(time.Now())
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	defer stop()
	ended := make(chan error)
	go func() { ended <- sample(ctx, &s.Clock, link.NewNetwork(s, 1), "", folder) }()
	var last record.Sample
	for ; last.PeakRSS == 0 && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		// An error only means that the file has no header yet.
		_ = record.Samples.Read(ctx, record.Source(folder), func(sample *record.Sample) error {
			last = *sample
			return nil
		})
	}
	stop()
	if err := <-ended; err != nil || last.CPU <= 0 || last.PeakRSS < 1<<20 || last.RSS > last.PeakRSS {
		t.Fatalf("%+v, %v", last, err)
	}
}
