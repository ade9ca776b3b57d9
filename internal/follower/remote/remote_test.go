package remote

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/door/doortest"
	"tidewater/protocol"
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

func TestAnUnusableURLDoesNotShutOutTheOtherNodes(t *testing.T) {
	network := doortest.Start(t, nil)
	network.Seal(network.Sign(1, 8))
	nodes := New(network.Genesis, func() []string { return []string{"ftp://nowhere", network.URL()} })
	if err := nodes.Follow(t.Context(), 0, func(*protocol.Proven) error { return io.EOF }); !errors.Is(err, io.EOF) {
		t.Error(err)
	}
}
