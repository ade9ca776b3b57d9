package report

import (
	"strings"
	"testing"
)

func TestSharesCountHeldBackCallsAndFindTheWorstTwoSeconds(t *testing.T) {
	r := &Report{Name: "w", Phases: []Phase{
		{Label: "warm", To: 1, Figures: Figures{Sent: 100}},
		{Label: "burst", Scored: true, From: 1, To: 6, Figures: Figures{
			Sent: 500, ReceiptsVerified: 400, Refused: 90, NotSent: 90, Unanswered: 10, Latency: Spread{P99: Infinite}, OrderedLatency: Spread{P99: 900},
		}},
	}}
	for _, receipts := range []uint64{0, 100, 100, 20, 60, 120, 0} {
		r.Timeline = append(r.Timeline, Second{Receipts: receipts})
	}
	var out strings.Builder
	PrintShares(&out, []*Report{r})
	if got, want := strings.Join(strings.Fields(out.String()), " "), "late p99 w burst 100 80% ∞ 900 ms 40% 0.0 ms mean share ordered: 80%"; !strings.HasSuffix(got, want) {
		t.Errorf("got %s", got)
	}
}
