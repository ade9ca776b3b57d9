package cli

import (
	"encoding/json"
	"fmt"
	"testing"
)

func TestALeaverThatKeepsFarMoreThanTheRestIsRefused(t *testing.T) {
	status := func(first int, node string) []operatorStatus {
		row := operatorStatus{State: "ready"}
		if err := json.Unmarshal(fmt.Appendf(nil, `{"first": %d, "size": 1000, "node": {%s}}`, first, node), &row.Status); err != nil {
			t.Fatal(err)
		}
		return []operatorStatus{row}
	}
	const history = `"history": {"retain_bytes": %d, "oldest": %d, "whole_from": %d, "bucket": %v}`
	earlier := func(first int) []operatorStatus { return status(first, "") }
	disk := func(retain, first int) []operatorStatus {
		return status(first, fmt.Sprintf(history, retain, first, first, false))
	}
	bucket := func(oldest, whole int) []operatorStatus {
		return status(900, fmt.Sprintf(history, 1, oldest, whole, true))
	}
	for name, c := range map[string]struct {
		leaver, stayer []operatorStatus
		allowed        bool
	}{
		"the largest retain":              {disk(9, 1), disk(1, 900), false},
		"the only one yet to prune":       {disk(1, 0), disk(1, 100), false},
		"a new bucket and a small disk":   {disk(9, 1), bucket(900, 900), false},
		"equal settings":                  {disk(1, 850), disk(1, 900), true},
		"the only bucket":                 {bucket(0, 0), disk(9, 800), false},
		"the oldest bucket":               {bucket(10, 10), bucket(20, 20), false},
		"the only bucket with no gap":     {bucket(0, 0), bucket(0, 500), false},
		"another bucket has all":          {bucket(10, 10), bucket(10, 10), true},
		"a bucket has all of a disk":      {disk(0, 0), bucket(0, 0), true},
		"an earlier release has far more": {earlier(1), earlier(900), false},
		"an earlier release has as much":  {earlier(850), disk(1, 900), true},
	} {
		if err := checkHistory(c.leaver, c.stayer); (err == nil) != c.allowed {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
