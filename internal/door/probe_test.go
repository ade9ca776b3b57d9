package door_test

import (
	"net/http"
	"strings"
	"testing"

	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
)

func TestAHealthPathAnswersEveryMethodTruly(t *testing.T) {
	network := doortest.Start(t, nil)
	expect := func(path string, want int) {
		t.Helper()
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodOptions, http.MethodPost} {
			if status, _ := do(t, method, network.URL()+path, "", nil); status != want {
				t.Errorf("%s %s: status %d, want %d", method, path, status, want)
			}
		}
	}
	expect("/health/serving", http.StatusOK)
	expect("/health/ready", http.StatusOK)
	network.SetState(desk.State{Behind: "catching up"})
	expect("/health/serving", http.StatusServiceUnavailable)
	expect("/health/ready", http.StatusServiceUnavailable)
	expect("/health/live", http.StatusOK)
	expect("/healthz", http.StatusNotFound)
	expect("/", http.StatusNotFound)
}

func TestAPreflightPassesWhileTheNodeIsBehind(t *testing.T) {
	network := doortest.Start(t, nil)
	network.SetState(desk.State{Behind: "catching up"})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodOptions, network.URL()+"/health/serving", nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Close, request.Header = true, http.Header{"Origin": {"https://venue.example"}, "Access-Control-Request-Method": {"GET"}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent || !strings.Contains(response.Header.Get("Access-Control-Allow-Headers"), "Authorization") {
		t.Errorf("status %d and %v", response.StatusCode, response.Header)
	}
}
