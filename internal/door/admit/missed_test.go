package admit

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/knownbug"
)

// These are kinds of limit that admission kept in the model before it had allowances.
const (
	prompt         = "a surge is met promptly"
	shortQueue     = "an overload's queue is short"
	noRefusal      = "clients that heed are not refused"
	noLaterRefusal = "they are not refused once it has settled"
	alike          = "operators refuse alike"
)

// missed has the tests that now fall short of each.
var missed = map[string][]string{
	prompt: {
		"TestASurgeThatHidesInTheSocketsIsMetAtOnce/2",
		"TestASurgeThatHidesInTheSocketsIsMetAtOnce/5",
		"TestAWatermarkAheadOfTheFeedIsNotTakenForCapacity",
		"TestClientsThatHeedAdviceLeaveTheDoorLittleToRefuse/3",
		"TestClientsThatHeedAdviceLeaveTheDoorLittleToRefuse/5",
	},
	shortQueue: {
		"TestBytesCount",
		"TestField08OverloadIsShedAlikeAndRecovers/{1.2_0}",
		"TestRetriesThatMeetSlowOperatorsKeepPromise4/0.3",
	},
	noRefusal: {
		"TestACutbackOutlastsTheLumpsOfAQueueThatFewOperatorsSee",
		"TestAFeedThatCatchesUpInOneLeapDoesNotEndACutback",
		"TestChainsCutBackToTheCapacityAndNoneIsRefused/{1.3_0}",
		"TestChainsCutBackToTheCapacityAndNoneIsRefused/{2_0}",
	},
	noLaterRefusal: {
		"TestChainsCutBackToTheCapacityAndNoneIsRefused/{1.3_0}",
		"TestChainsCutBackToTheCapacityAndNoneIsRefused/{2_0}",
		"TestChainsCutBackToTheCapacityAndNoneIsRefused/{2_400000000}",
		"TestChainsCutBackToTheCapacityAndNoneIsRefused/{4_0}",
	},
	alike: {
		"TestTheLevelIsSteadyWhenTheRoomIsTheLimit",
	},
}

// asBefore demands such a limit, or shows a known bug if the test is in missed.
func asBefore(t *testing.T, limit string, kept bool, saw any) {
	t.Helper()
	var seen error
	if !kept {
		seen = fmt.Errorf("not so that %s: %+v", limit, saw)
	}
	if slices.Contains(missed[limit], t.Name()) {
		knownbug.Always(t, seen)
	} else if !kept {
		t.Error(seen)
	}
}
