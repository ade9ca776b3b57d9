package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestEveryPromiseHoldsUnderEveryLie(t *testing.T) {
	out := t.TempDir()
	succeed(t, tidelab(t, "run", "../../workloads/liars.json", "--out", out))
	r := readReport(t, out)
	var tried uint64
	for _, race := range r.Races {
		tried += race.Tried
	}
	if tried == 0 || len(r.Censored) == 0 {
		t.Errorf("%d races were run, and these were censored: %v", tried, r.Censored)
	}
	log, err := os.ReadFile(filepath.Join(out, "logs", "operator-1.log"))
	if err != nil || !strings.Contains(string(log), "signed two versions of its lane") {
		t.Errorf("an honest operator did not learn of the fork: %v\n%s", err, log)
	}
}

func TestEveryPromiseHoldsUnderLiesAboutBundles(t *testing.T) {
	out := t.TempDir()
	succeed(t, tidelab(t, "run", "../../workloads/bundle-liars.json", "--out", out, "--time-scale", "0.5"))
	const bait = 250 // at most, of valid bundles that the liar lists while it withholds
	if r := readReport(t, out); r.ReceiptsVerified == 0 || r.Checked.Positions > r.Sent+bait {
		t.Errorf("%d positions for %d transactions, so some of the flood was ordered", r.Checked.Positions, r.Sent)
	}
}

func TestARunIsAuditedOnRequest(t *testing.T) {
	out := t.TempDir()
	succeed(t, tidelab(t, "run", smoke, "--out", out, "--time-scale", "0.25", "--audit"))
	if text, err := os.ReadFile(filepath.Join(out, "audit.txt")); err != nil || !strings.HasPrefix(string(text), "Blocks 1 to") {
		t.Errorf("%v\n%s", err, text)
	}
}

func TestALieThatIsNotPlayedFailsTheRun(t *testing.T) {
	file := variant(t, `"faults": [{"at_s": 0, "for_s": 1, "operators": [0], "kind": "withhold", "what": ["applause"]}]`)
	fail(t, tidelab(t, "run", file, "--out", t.TempDir(), "--time-scale", "0.1"), "applause")
}

func TestNoLabCodeIsLinkedIntoTheProduct(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "tidewater/cmd/tidewater").Output()
	if err != nil || !strings.Contains(string(output), "tidewater/internal/replica") {
		t.Fatalf("%v\n%s", err, output)
	}
	for _, path := range strings.Fields(string(output)) {
		if strings.HasPrefix(path, "tidewater/lab") || strings.HasPrefix(path, "tidewater/lab/sim") {
			t.Errorf("tidewater links %s", path)
		}
	}
}
