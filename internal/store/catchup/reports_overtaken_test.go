package catchup

import (
	"math"
	"testing"

	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func TestAWalkBetweenPruningAndTheSurveySaysPruned(t *testing.T) {
	w := newReportingKeepers(t, 1, 4*leastRetain)
	k := w.all[0]
	k.archive.SetRelease(func(wal.Floor) bool { return false })
	w.order(6*leastRetain, 1000, 4<<10)
	k.reports.onLoss = func(s span) { t.Errorf("it takes %v for damaged", s) }
	k.archive.SetRelease(func(wal.Floor) bool { return true })
	held := k.reports.held
	check(t, k.archive.Maintain())
	k.reports.held = held // as just after a file has gone
	if err := k.reports.Walk(1, math.MaxUint64, func(history.Block) error { return nil }); protocol.CodeOf(err) != protocol.CodePruned {
		t.Errorf("below %+v a walk says %v", k.archive.Floor(), err)
	}
}
