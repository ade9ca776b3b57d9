package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const hostile = "</text></svg><script>alert(1)</script><img src=x onerror=alert(2)>\x1b[2J\"'"

func example() *Report {
	figures := Figures{Sent: 1234567, Latency: Spread{P50: 412.5, P99: Infinite, Max: Infinite},
		Batches: Batches{AloneShare: 0.99999, Largest: 3, BySize: []uint64{99999, 3}},
		Races:   []Race{{Lead: 2, Tried: 100, Won: 1}}, Probes: []Race{{Lead: 0, Tried: 5}}}
	return &Report{
		Name: hostile, Violations: map[string]uint64{"1": 0}, Notes: []string{hostile}, Figures: figures,
		Phases: []Phase{{Label: hostile, To: 2, Figures: figures}}, Sites: []Site{{Name: hostile}},
		Limits: []Limit{{Why: hostile, Limit: Infinite}}, Faults: []Fault{{Kind: hostile, Operators: []int{1}, From: 1, To: 9}},
		PerOperator: []Operator{{Name: hostile, Site: hostile}},
		Timeline:    []Second{{Sent: 9, Latency: Spread{P50: 400, P99: 9000}}, {Sent: 9, Missed: 9, Latency: figures.Latency}, {}},
	}
}

func saved(t *testing.T, r *Report) (data []byte, page string) {
	t.Helper()
	folder := t.TempDir()
	if err := r.Save(folder); err != nil {
		t.Fatal(err)
	}
	data, _ = os.ReadFile(filepath.Join(folder, "report.json"))
	html, _ := os.ReadFile(filepath.Join(folder, "report.html"))
	return data, string(html)
}

func TestJSONHasThePublishedKeysAndNullForInfinity(t *testing.T) {
	data, _ := saved(t, example())
	var top map[string]any
	if err := json.Unmarshal(data, &top); err != nil {
		t.Fatal(err)
	}
	need := func(object any, keys string) {
		t.Helper()
		for _, key := range strings.Fields(keys) {
			if _, ok := object.(map[string]any)[key]; !ok {
				t.Errorf("no key %q", key)
			}
		}
	}
	need(top, `worst_window_p99_ms worst_site_p99_ms longest_silence_ms violations operator_cpu_us_per_tx
		operator_bytes_in_per_tx operator_peak_rss_mb generator_late_p99_ms not_run`)
	phase := top["phases"].([]any)[0].(map[string]any)
	need(phase, "label")
	for _, figures := range []map[string]any{top, phase} {
		need(figures, "sent receipts_verified refused not_sent never unanswered tx_per_s signatures_per_tx")
		need(figures["batches"], "alone_share largest")
		need(figures["inversions"], "count worst_lead_ms")
		need(figures["races"].([]any)[0], "lead_ms tried won")
		if want := map[string]any{"p50": 412.5, "p99": nil, "max": nil}; !reflect.DeepEqual(figures["latency_ms"], want) {
			t.Errorf("latency_ms is %v", figures["latency_ms"])
		}
	}
	var again Report
	if err := json.Unmarshal(data, &again); err != nil || !reflect.DeepEqual(&again, example()) {
		t.Errorf("read back as %+v, error %v", again, err)
	}
}

func TestWorkloadTextStaysText(t *testing.T) {
	_, page := saved(t, example())
	var terminal strings.Builder
	example().Print(&terminal)
	if strings.Contains(page, "<script") || strings.Contains(page, "<img") || !strings.Contains(page, "&lt;script&gt;") {
		t.Error("the page has the workload's markup, or lacks its text")
	}
	if strings.Contains(terminal.String(), "\x1b") || !strings.Contains(terminal.String(), "1,234,567") {
		t.Errorf("printed %q", terminal.String())
	}
}

func TestPageIsSelfContainedWhateverTheFigures(t *testing.T) {
	for _, r := range []*Report{example(), {}} {
		_, page := saved(t, r)
		if charts := strings.Count(page, "<svg"); charts != 5 {
			t.Errorf("%d charts", charts)
		}
		for _, text := range []string{"NaN", "Inf", "ZgotmplZ", "%!", "://", "href", "url("} {
			if strings.Contains(page, text) {
				t.Errorf("the page holds %q", text)
			}
		}
	}
}

func TestOnlyACleanCompleteRunPasses(t *testing.T) {
	for i, r := range []Report{{}, {Violations: map[string]uint64{"6": 1}}, {Failures: []string{"x"}}, {NotRun: []string{"censor"}}} {
		if r.Passed() != (i == 0) || strings.HasPrefix(r.Verdict(), "PASSED") != r.Passed() {
			t.Errorf("report %d: %s", i, r.Verdict())
		}
	}
}
