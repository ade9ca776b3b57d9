package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestALeaverThatKeepsMoreThanTheRestIsRefused(t *testing.T) {
	status := func(first int, node string) []operatorStatus {
		row := operatorStatus{State: "ready"}
		if err := json.Unmarshal(fmt.Appendf(nil, `{"first": %d, "size": 1000, "node": {%s}}`, first, node), &row.Status); err != nil {
			t.Fatal(err)
		}
		return []operatorStatus{row}
	}
	const history = `"history": {"oldest": %d, "whole_from": %d}`
	earlier := func(first int) []operatorStatus { return status(first, "") }
	disk := func(first int) []operatorStatus {
		return status(first, fmt.Sprintf(history, first, first))
	}
	bucket := func(oldest, whole int) []operatorStatus {
		return status(900, fmt.Sprintf(history, oldest, whole))
	}
	for name, c := range map[string]struct {
		leaver, stayer []operatorStatus
		allowed        bool
	}{
		"the largest retain":              {disk(1), disk(900), false},
		"the only one yet to prune":       {disk(0), disk(100), false},
		"a new bucket and a small disk":   {disk(1), bucket(900, 900), false},
		"equal settings":                  {disk(900), disk(850), true},
		"the last of equals to prune":     {disk(850), disk(900), false},
		"a retain that was just raised":   {disk(140), disk(590), false},
		"the only bucket":                 {bucket(0, 0), disk(800), false},
		"the oldest bucket":               {bucket(10, 10), bucket(20, 20), false},
		"the only bucket with no gap":     {bucket(0, 0), bucket(0, 500), false},
		"another bucket has all":          {bucket(10, 10), bucket(10, 10), true},
		"a bucket has all of a disk":      {disk(0), bucket(0, 0), true},
		"an earlier release has far more": {earlier(1), earlier(900), false},
		"an earlier release has as much":  {earlier(900), disk(900), true},
		"an earlier release has more":     {earlier(850), disk(900), false},
	} {
		if err := checkHistory(c.leaver, c.stayer, 0); (err == nil) != c.allowed {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestALeaverThatAloneKeepsSomeReportsIsRefused(t *testing.T) {
	keeping := func(first int) []operatorStatus {
		row := operatorStatus{State: "ready"}
		if err := json.Unmarshal(fmt.Appendf(nil, `{"node": {"history": {"reports": {"oldest": %d, "whole_from": %[1]d}}}}`, first), &row.Status); err != nil {
			t.Fatal(err)
		}
		return []operatorStatus{row}
	}
	if err := checkHistory(keeping(1), keeping(50), 0); err == nil {
		t.Error("the reports of 49 blocks may leave")
	}
	if err := checkHistory([]operatorStatus{{State: "down"}}, keeping(50), 0); err == nil {
		t.Error("they may leave with an operator that is down")
	}
	if err := checkHistory(keeping(50), keeping(1), 0); err != nil {
		t.Error(err)
	}
}

func TestForceGivesUpNoHistory(t *testing.T) {
	stayer := operatorStatus{State: "ready", Status: new(operatorAnswer)}
	stayer.Status.First = 900
	for _, leaver := range []operatorStatus{{Name: "echo", State: "down"}, {Name: "echo", State: "ready", Status: new(operatorAnswer)}} {
		f := forecast{absent: make([]error, 2), spare: 1, leavers: []operatorStatus{leaver}, stayers: []operatorStatus{stayer}}
		if f.check(true, nil) == nil || f.check(true, []string{"alpha"}) == nil {
			t.Errorf("a leaver that is %s takes the only copy of 900 positions", leaver.State)
		}
		if err := f.check(true, []string{"echo"}); err != nil {
			t.Errorf("a leaver that is %s can never be replaced: %v", leaver.State, err)
		}
	}
}

// All who stay have pruned what the leaver has, and serve nothing but their status.
func TestOneStayersFalseWordLetsNoHistoryLeave(t *testing.T) {
	check := func(t *testing.T, firsts ...int) error {
		draft := new(*enterNetwork(t).Genesis)
		draft.Operators = slices.Clone(draft.Operators)
		for seat, first := range firsts {
			routes := http.NewServeMux()
			routes.HandleFunc("/v1/status", func(w http.ResponseWriter, _ *http.Request) {
				fmt.Fprintf(w, `{"network":"%s","serving":true,"ready":true,"first":%d,"size":1000,"node":{"operator":%d}}`, draft.Network(), first, seat)
			})
			server := httptest.NewServer(routes)
			defer server.Close()
			draft.Operators[seat].ClientURL = server.URL
		}
		g := writeGenesis(t, *draft)
		next := g.Successor()
		next.Operators[4].Name = "newcomer"
		return forecastChange(t.Context(), g, &next, time.Minute).check(false, nil)
	}
	if err := check(t, 900, 900, 900, 900, 0); !strings.Contains(fmt.Sprint(err), "may hold history") {
		t.Fatalf("if all tell the truth, it gives %v", err)
	}
	if err := check(t, 0, 900, 900, 900, 0); !strings.Contains(fmt.Sprint(err), "only the word of") {
		t.Errorf("if one lies, it gives %v", err)
	}
	if err := check(t, 0, 900, 0, 900, 0); err != nil {
		t.Errorf("if f+1 have it all, it gives %v", err)
	}
}
