package door_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

func (n *notary) closedPeriods(t *testing.T) protocol.Periods {
	t.Helper()
	n.ticks(1)
	answer := httptest.NewRecorder()
	n.desk.Handler().ServeHTTP(answer, httptest.NewRequest(http.MethodGet, protocol.ExpiriesPath, nil))
	var word protocol.Expiries
	if err := json.Unmarshal(answer.Body.Bytes(), &word); err != nil {
		t.Fatalf("the answer is %s", answer.Body)
	}
	return word.Closed
}

func TestNoPeriodIsClosedWhileABundleThatExpiresInItMayBeOrdered(t *testing.T) {
	n := newNotary(t)
	_, id := n.expiring(1, -5*time.Second)
	n.lingers()
	for horizon, closed := range map[protocol.Stamp]bool{0: false, id.UnitExpiry(): false, id.UnitExpiry() + 1: true} {
		n.horizon = horizon
		if periods := n.closedPeriods(t); periods.Has(id.UnitExpiry()) != closed {
			t.Errorf("with the horizon at %d and an expiry of %d, the answer is %v", horizon, id.UnitExpiry(), periods)
		}
	}
}

func TestPeriodsCloseUpToTheHorizonOnceACheckpointShowsWhatLingersAtTheCrossover(t *testing.T) {
	n := newNotary(t)
	seam := n.clock().WholeMilliseconds() - 5*protocol.Second
	owed := n.ID(n.SignUntil(1, 8, seam-protocol.Millisecond))
	n.crossover, n.horizon = ledger.Crossover(seam), n.clock()
	n.lingers()
	n.lingering.Time = seam - protocol.Second
	if periods := n.closedPeriods(t); periods.End() != n.lingering.Time {
		t.Errorf("with a checkpoint from before the seam, the answer is %v", periods)
	}
	n.lingers(owed)
	n.lingering.Time = seam
	if periods := n.closedPeriods(t); periods.End() != n.horizon || periods.Has(owed.Expiry()) {
		t.Errorf("with one from after it, the answer is %v", periods)
	}
}
