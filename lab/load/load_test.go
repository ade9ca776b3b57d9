package load

import (
	"testing"

	"tidewater/lab/workload"
)

func TestSessionsGrowWithTheBusiestSitesBundles(t *testing.T) {
	for _, c := range []struct{ format, asked, parts, want int }{{2, 0, 1, 4}, {2, 0, 3, 2}, {2, 1, 1, 1}, {1, 0, 1, 1}, {1, 2, 1, 2}} {
		w := &workload.Workload{
			Format: c.format, Sites: workload.Sites{{Name: "a"}, {Name: "b"}}, Phases: []workload.Phase{{TxPerS: 1000}, {TxPerS: 100_000}},
			Makers: workload.Makers{Share: 0.8, Sites: map[string]float64{"b": 1}}, ClientSites: map[string]float64{"a": 1},
		}
		if got := (Options{Sessions: c.asked}).SessionsAtASite(w, c.parts); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
