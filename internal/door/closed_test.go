package door_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tidewater/protocol"
)

func TestNoPeriodIsClosedWhileABundleThatExpiresInItMayBeOrdered(t *testing.T) {
	n := newNotary(t)
	_, id := n.expiring(1, -5*time.Second)
	n.lingers()
	for horizon, closed := range map[protocol.Stamp]bool{0: false, id.UnitExpiry(): false, id.UnitExpiry() + 1: true} {
		n.horizon = horizon
		n.ticks(1)
		answer := httptest.NewRecorder()
		n.desk.Handler().ServeHTTP(answer, httptest.NewRequest(http.MethodGet, protocol.ExpiriesPath, nil))
		var word protocol.Expiries
		if err := json.Unmarshal(answer.Body.Bytes(), &word); err != nil || word.Closed.Has(id.UnitExpiry()) != closed {
			t.Errorf("with the horizon at %d and an expiry of %d, the answer is %s", horizon, id.UnitExpiry(), answer.Body)
		}
	}
}
