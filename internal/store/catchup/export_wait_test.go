package catchup_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/reports"
	"tidewater/internal/store/catchup"
)

func TestCallersThatWaitForABlockKeepNoExportOut(t *testing.T) {
	s := catchup.Overfull(t)
	top, _ := s.Reports.Top()
	exports := (&answer.Places{Limit: 2}).Guard(&reports.Handler{Reports: s.Reports, Archive: s.Archive})
	synctest.Test(t, func(t *testing.T) {
		ask := func(address int, block uint64) int {
			w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprint("/?from=", block), nil)
			r.Header.Set(deskapi.AddressHeader, strconv.Itoa(address))
			exports.ServeHTTP(w, r)
			return w.Code
		}
		for range 2 {
			var waiting atomic.Int64
			for address := range 40 {
				waiting.Add(1)
				go func() { ask(address+1, top+1); waiting.Add(-1) }()
				synctest.Wait()
			}
			status := ask(0, top)
			time.Sleep(time.Second)
			if status != http.StatusOK || waiting.Load() != 16+1 { // One waits in the place that the export did not need.
				t.Errorf("beside %d that wait, an export gets status %d", waiting.Load(), status)
			}
			time.Sleep(time.Minute)
		}
	})
}
