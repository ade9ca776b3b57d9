package machine

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tidewater/lab/scene"
	"tidewater/lab/workload"
)

func newScene(t *testing.T, keys string) *scene.Scene {
	t.Helper()
	w, err := workload.Parse([]byte(`{"name": "x", "seed": 1, "operators": 5, "accounts": 1, "payload_bytes": [[32, 1]],
		"phases": [{"seconds": 1000, "tx_per_s": 1}], ` + keys + `}`))
	if err != nil {
		t.Fatal(err)
	}
	var addresses []scene.Address
	for i := range w.Operators {
		addresses = append(addresses, scene.Address{Host: "127.0.0.1", Port: 1 + scene.Ports*i})
	}
	s, err := scene.New(w, addresses, false)
	if err != nil {
		t.Fatal(err)
	}
	s.Clock.SetStart(time.Now())
	return s
}

// play starts a process for operator 1. It returns a function that waits until that is frozen or running, and one that ends the play.
func play(t *testing.T, s *scene.Scene) (await func(frozen bool), end func()) {
	t.Helper()
	child := exec.CommandContext(t.Context(), "sleep", "1000")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() })
	process, err := procfs.NewProc(child.Process.Pid)
	if err != nil {
		t.Skip("this needs /proc")
	}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() { Play(ctx, s, 1, Core, child.Process); close(ended) }()
	await = func(frozen bool) {
		t.Helper()
		for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(time.Millisecond / 3) {
			if stat, err := process.Stat(); err == nil && (stat.State == "T") == frozen {
				return
			}
		}
		t.Fatalf("frozen never became %v", frozen)
	}
	return await, func() { cancel(); <-ended }
}

func TestASlowProcessRunsInTurnsAndIsLeftRunning(t *testing.T) {
	await, end := play(t, newScene(t, `"machines": [{"operators": [1], "speed": 0.5}]`))
	for range 5 {
		await(true)
		await(false)
	}
	await(true)
	end()
	await(false)
}

func TestASlowMachineDoesNotUndoAPause(t *testing.T) {
	s := newScene(t, `"machines": [{"operators": [1], "speed": 0.5}], "faults": [{"kind": "pause", "operators": [1], "at_s": 0, "for_s": 500}]`)
	await, end := play(t, s)
	defer end()
	await(true)
	time.Sleep(20 * turn)
	began := time.Now()
	time.AfterFunc(20*turn, func() { s.Clock.SetStart(time.Now().Add(-501 * time.Second)) })
	if await(false); time.Since(began) < 20*turn {
		t.Fatal("it ran during the pause")
	}
}

func TestStallsKeepToTheirLengthRateAndPeriod(t *testing.T) {
	s := newScene(t, `"machines": [{"operators": [1], "at_s": 100, "for_s": 500, "stall_ms": [50, 150], "stall_every_ms": 900}]`)
	all := newStalls(s, 1, s.Workload.MachinesOf(1))
	var stalled time.Duration
	for now := time.Duration(0); now < 1000*time.Second; now += time.Millisecond {
		left := all.until(now) - now
		if left > 150*time.Millisecond || left > 0 && (now < 100*time.Second || now > 601*time.Second) {
			t.Fatalf("%v of a stall are left at %v", left, now)
		}
		stalled += min(left, time.Millisecond)
	}
	if stalled < 45*time.Second || stalled > 55*time.Second {
		t.Fatalf("it stalled for %v of 500 s, and a tenth is due", stalled)
	}
}
