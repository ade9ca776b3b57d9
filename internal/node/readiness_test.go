package node

import (
	"testing"
	"time"
)

func TestReasonsThatChangeQuicklyAreLoggedOnceASecond(t *testing.T) {
	var r readiness
	for _, step := range []struct {
		ms           int64
		cause        string
		serves, news bool
	}{{0, "a", false, true}, {10, "b", false, false}, {20, "c", false, false}, {1000, "c", false, true}, {5000, "c", false, false},
		{5010, "", true, true}, {5020, "", true, false}, {5030, "", false, true}} {
		if r.isNews(step.serves, step.cause, time.UnixMilli(step.ms)) != step.news {
			t.Errorf("%+v is misjudged", step)
		}
	}
}
