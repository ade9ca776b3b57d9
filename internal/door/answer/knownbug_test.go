package answer

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/knownbug"
)

// A rollup's executor needs one block's export at its first junk.
func TestLongDownloadsKeepNoShortExportOut(t *testing.T) {
	var seen error
	synctest.Test(t, func(t *testing.T) {
		exports := (&Places{Limit: 8}).Guard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/long" {
				time.Sleep(time.Hour)
			}
		}))
		ask := func(address int, path string) int {
			w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)
			r.Header.Set(deskapi.AddressHeader, strconv.Itoa(address))
			exports.ServeHTTP(w, r)
			return w.Code
		}
		for address := range 8 {
			go ask(address+1, "/long")
		}
		if time.Sleep(time.Minute); ask(0, "/short") != http.StatusOK {
			seen = errors.New("eight addresses that read quickly keep all the places")
		}
		time.Sleep(time.Hour)
	})
	knownbug.Always(t, seen)
}
