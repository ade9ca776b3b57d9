package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/lab/record"
)

// An operator that stalls for 2 s takes no sample meanwhile, and the others' traces show that its lane fell behind.
func TestAnOperatorPlaysItsOwnMachineAndLeavesATrace(t *testing.T) {
	out := t.TempDir()
	succeed(t, tidelab(t, "run", "--out", out, variant(t, `"phases": [{"seconds": 5, "tx_per_s": 500}], "detour_ms": 10, "machines": [
		{"operators": [3], "speed": 0.8},
		{"operators": [4], "at_s": 1, "for_s": 1, "stall_ms": 2000, "stall_every_ms": 1}]`)))
	var gap time.Duration
	samples := read(t, record.Samples, filepath.Join(out, "record", "operator-4"))
	for i := 1; i < len(samples); i++ {
		gap = max(gap, samples[i].At-samples[i-1].At)
	}
	if gap < 1500*time.Millisecond {
		t.Errorf("the longest gap between two samples is %v", gap)
	}
	shown, err := tidelab(t, "trace", filepath.Join(out, "record", "operator-0"), `--match=lane_lag_seconds\{4`, "--step=60")()
	if words := strings.Fields(shown); err != nil || len(words) != 5 || words[4] < "1" {
		t.Errorf("%v\n%s", err, shown)
	}
}

func TestABurstThatCannotBePlayedSaysWhy(t *testing.T) {
	fail(t, tidelab(t, "burst", "--out", t.TempDir(), "--committee=9", smoke), "the committee must be 4f+1, from 5 to the file's 5")
}
