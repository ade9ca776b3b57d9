package remote

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// hanging answers at once for every host but "hung".
type hanging struct{}

func (hanging) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Host == "hung" {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestAHungNodeDelaysReportsOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, began := New(nil, func() []string { return []string{"http://a", "http://hung", "http://b"} }), time.Now()
		nodes.web.Transport = hanging{}
		for range 9 {
			if stored, err := nodes.Reports(t.Context(), 1, 2, func(io.Reader, bool) (bool, error) { return true, nil }); !stored {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took != copyTime {
			t.Errorf("nine fetches took %v", took)
		}
	})
}
