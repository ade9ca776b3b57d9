package fleet

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/lab/scene"
	"tidewater/lab/workload"
)

// counter stands in for an operator: it adds a line to its data for each start, and waits for its input to close.
const counter = `mkdir -p "$0" && echo started >> "$0/lives" && while read -r line; do :; done`

func start(t *testing.T, program, faults string) *Fleet {
	t.Helper()
	w, err := workload.Parse([]byte(`{"name":"x","seed":1,"operators":5,"accounts":1,"payload_bytes":[[8,1]],
		"phases":[{"seconds":100,"tx_per_s":1}],"faults":[` + faults + `]}`))
	if err != nil {
		t.Fatal(err)
	}
	addresses, err := LocalAddresses(w.Operators)
	if err != nil {
		t.Fatal(err)
	}
	s, err := scene.New(w, addresses, true)
	if err != nil {
		t.Fatal(err)
	}
	folder := t.TempDir()
	data := func(operator int) string { return filepath.Join(folder, fmt.Sprint(operator)) }
	f, err := Start(Config{
		Scene: s, DataDir: data, LogFile: func(operator int) string { return data(operator) + ".log" },
		Command: func(operator int, _ time.Time) *exec.Cmd { return exec.Command("sh", "-c", program, data(operator)) },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Stop)
	return f
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never saw that %s", what)
		}
	}
}

func TestDisksChangeJustBeforeTheRestart(t *testing.T) {
	f := start(t, counter, `
		{"kind":"kill","at_s":10,"for_s":5,"operators":[0],"mode":"graceful"},
		{"kind":"kill","at_s":20,"for_s":5,"operators":[0]},
		{"kind":"kill","at_s":30,"for_s":5,"operators":[0],"mode":"power_loss"},
		{"kind":"old_disk","at_s":35,"operators":[0],"snapshot_at_s":5},
		{"kind":"wipe_disk","at_s":40,"for_s":900,"operators":[0]}`)
	p := f.processes[0]
	lives := func() int {
		text, _ := os.ReadFile(filepath.Join(f.config.DataDir(0), "lives"))
		return bytes.Count(text, []byte("\n"))
	}
	const down = -1
	want := []struct{ second, lives int }{
		{5, 1}, {10, down}, {15, 2}, {20, down}, {25, 3}, {30, down}, {35, down}, {35, down}, {35, 2}, {40, down}, {100, 1},
	}
	eventually(t, "it started", func() bool { return lives() == 1 })
	steps := p.script()
	if len(steps) != len(want) {
		t.Fatalf("%d steps", len(steps))
	}
	for i, step := range steps {
		if err := step.do(); err != nil || step.at != time.Duration(want[i].second)*time.Second || (p.life == nil) != (want[i].lives == down) {
			t.Fatalf("step %d at %v: %v; running: %v", i, step.at, err, p.life != nil)
		}
		if p.life != nil {
			eventually(t, fmt.Sprintf("step %d left %d lives", i, want[i].lives), func() bool { return lives() == want[i].lives })
		}
	}
	if failures := f.Failures(); len(failures) > 0 {
		t.Fatal(failures)
	}
}

func TestAPausedOperatorDoesNothingUntilItResumes(t *testing.T) {
	f := start(t, `read -r line; mkdir "$0"; read -r line`, `{"kind":"pause","at_s":1,"for_s":1,"operators":[0]}`)
	p := f.processes[0]
	acted := func() bool {
		_, err := os.Stat(f.config.DataDir(0))
		return err == nil
	}
	steps := p.script()
	if err := steps[0].do(); err != nil {
		t.Fatal(err)
	}
	p.tellStart()
	if time.Sleep(200 * time.Millisecond); acted() {
		t.Fatal("it ran while frozen")
	}
	if err := steps[1].do(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "it ran again", acted)
}

func TestAnOperatorThatEndsUnaskedIsAFailure(t *testing.T) {
	f := start(t, "exit 3", "")
	eventually(t, "all five were missed", func() bool { return len(f.Failures()) == 5 })
	if failure := f.Failures()[0]; !strings.Contains(failure, "exit status 3") || !strings.Contains(failure, ".log") {
		t.Fatal(failure)
	}
}
