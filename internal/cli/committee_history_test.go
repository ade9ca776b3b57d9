package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
)

func TestALeaverThatKeepsFarMoreThanTheRestIsRefused(t *testing.T) {
	prunedBelow := func(first int) []operatorStatus {
		row := operatorStatus{State: "ready"}
		if err := json.Unmarshal(fmt.Appendf(nil, `{"first": %d, "size": 1000}`, first), &row.Status); err != nil {
			t.Fatal(err)
		}
		return []operatorStatus{row}
	}
	var seen error
	if checkHistory(prunedBelow(1), prunedBelow(900)) == nil {
		seen = errors.New("the only holder of nine tenths of the feed may leave")
	}
	knownbug.Always(t, seen)
}
