package trace

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestASpanRanksOperatorsAndLeavesOutTheDead(t *testing.T) {
	var folders []string
	for i, o := range []struct{ blocks, wait, voter float64 }{{50, 0.9, 0.95}, {0, 0, 0}, {50, 0.3, 0.4}, {50, 0.4, 0.2}} {
		folder := filepath.Join(t.TempDir(), fmt.Sprint("operator-", i))
		var rows strings.Builder
		for second := range 5 {
			for name, rate := range map[string]float64{
				"tidewater_block_wait_seconds_count{published}": o.blocks, "tidewater_block_wait_seconds_sum{published}": o.blocks * o.wait,
				"tidewater_work_seconds_sum{turn}": o.voter, "lab_machine_user_seconds_total": 6, "lab_machine_idle_seconds_total": 2,
			} {
				fmt.Fprintf(&rows, "%d,%s,%g\n", second, name, rate*float64(second))
			}
			fmt.Fprintf(&rows, "%d,,\n", second)
		}
		if err := os.Mkdir(folder, 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(folder, file), []byte(rows.String()), 0o644); err != nil {
			t.Fatal(err)
		}
		folders = append(folders, folder)
	}
	var out strings.Builder
	if err := (Span{From: 1, To: 3}).Print(&out, folders); err != nil {
		t.Fatal(err)
	}
	var got []string
	for line := range strings.Lines(out.String()) {
		f := strings.Fields(line)
		got = append(got, strings.Join([]string{f[0], f[3], f[4], f[13]}, " "))
	}
	const want = "operator published voter user; 2 300 40 75; 3 400 20 75; 0 900 95 75; half 400 40 75; 90% 900 95 75; highest 900 95 75"
	if got := strings.Join(got, "; "); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	for _, bad := range []Span{{From: -1, To: 3}, {From: 3, To: 1}, {To: math.NaN()}, {From: 50, To: 60}} {
		if err := bad.Print(&out, folders); err == nil {
			t.Errorf("%+v gave no error", bad)
		}
	}
}
