package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// smokeWith writes the smoke workload with more fields.
func smokeWith(t *testing.T, fields string) string {
	t.Helper()
	text, err := os.ReadFile(smoke)
	if err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(t.TempDir(), "workload.json")
	if text = []byte(strings.Replace(string(text), "{", "{"+fields, 1)); !json.Valid(text) {
		t.Fatalf("not JSON: %s", text)
	}
	if err := os.WriteFile(file, text, 0o644); err != nil {
		t.Fatal(err)
	}
	return file
}

func TestSoloOrdersEverythingAmongStandIns(t *testing.T) {
	if runtime.GOOS != "linux" || runtime.NumCPU() < 2 || testing.Short() {
		t.Skip("solo needs Linux, two cores and some seconds")
	}
	program := filepath.Join(t.TempDir(), "tidewater")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", program, "../tidewater").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	// Other packages' tests run on all cores at once. An operator that is held to one of many would starve among them.
	cores := runtime.NumCPU() / 2
	for name, c := range map[string]struct{ fields, flag string }{
		"merged traffic, with operator 0 leading and a liar": {
			`"faults": [{"kind": "lie_reverse", "operators": [4], "at_s": 1, "for_s": 2, "window_ms": 50}],`, "--leader=0",
		},
		"a crowd over TLS at two doors": {`"crowd": {"retail_clients": 40, "maker_gather_ms": 1, "tls": true},`, "--doors=2"},
		"a crowd that plays a script":   {`"crowd": {"retail_clients": 40, "maker_gather_ms": 1, "tls": true},`, "--scripted"},
		"a crowd over TLS, with a stand-in that dies and returns": {
			`"crowd": {"retail_clients": 40, "maker_gather_ms": 1, "tls": true},
			"faults": [{"kind": "kill", "mode": "crash", "operators": [1], "at_s": 1, "for_s": 1.5}],`, "--generators=2",
		},
	} {
		t.Run(name, func(t *testing.T) {
			out := t.TempDir()
			output, err := tidelab(t, "solo", smokeWith(t, c.fields), "--out", out, fmt.Sprint("--cores=", cores), "--program", program, "--profile=steady", c.flag)()
			if !strings.Contains(output, "generator late") {
				t.Fatalf("no table: %v\n%s", err, output)
			}
			r := readReport(t, out)
			// How much a door reads before a peer supplies it depends on how busy this machine is.
			failures := slices.DeleteFunc(slices.Clone(r.Failures), func(text string) bool { return strings.Contains(text, "from its own doors") })
			switch {
			case r.Broken() > 0 || len(failures) > 0 || len(r.NotRun) > 0 || r.Passed() != (err == nil):
				t.Fatalf("%v\n%s", err, output)
			case r.Sent < 3000 || r.Checked.Positions < r.Sent || r.Unanswered > 0 || r.Checked.Stamps < 4*r.Sent:
				t.Errorf("not everything was listed and ordered:\n%s", output)
			case r.ReceiptsVerified < r.Sent/10 || r.ReceiptsVerified > r.Sent/3:
				t.Errorf("%d of %d transactions got receipts, where one operator of five gives a fifth", r.ReceiptsVerified, r.Sent)
			case r.OperatorCores <= 0 || r.OperatorCores > 1.05*float64(cores) || r.FramesPerS <= 0 || r.OperatorPeakRSS <= 0 || r.PerOperator[0].Stamped == 0:
				t.Errorf("operator 0's costs are missing, or it left its cores:\n%s", output)
			}
			if _, err := os.Stat(filepath.Join(out, "logs", "operator-0.pprof")); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestSoloRefusesWhatStandInsCannotPlay(t *testing.T) {
	const kill = `"faults": [{"kind": "kill", "mode": "crash", "at_s": 1, "for_s": 1, "operators": `
	for _, c := range []struct{ fields, flag, want string }{
		{`"faults": [{"kind": "pause", "operators": [1], "at_s": 1, "for_s": 1}],`, "--cores=1", "only kill, lie_reverse and lie_scatter"},
		{kill + `[0]}],`, "--cores=1", "hits operator 0"},
		{kill + `[2]}],`, "--leader=2", "never change the view"},
		{"", "--scripted", "needs a crowd"},
		{"", "--leader=5", "--leader must be from 0 to 4"},
		{"", "--profile=lunch", `no phase has the label "lunch"`},
		{"", "--program=/nowhere/tidewater", "go build"},
	} {
		fail(t, tidelab(t, "solo", smokeWith(t, c.fields), "--out", t.TempDir(), c.flag), c.want)
	}
}
