package remote

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
)

func TestRequestsForSectionsKeepToTheLimitOnOpenFiles(t *testing.T) {
	const files, operators, requests = 512, 5, 100
	genesis := feedtest.New(operators, 1).Genesis
	var usual syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual)
	err = errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max}))
	nodes := New(genesis, nil)
	if err = errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)); err != nil {
		t.Fatal(err)
	}
	var open, excess atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if open.Add(1) > files/sectionsShare/operators {
			excess.Add(1)
		}
		time.Sleep(10 * time.Millisecond)
		open.Add(-1)
		_, _ = w.Write([]byte("{}"))
	}))
	defer server.Close()
	var group sync.WaitGroup
	for from := range uint64(requests) {
		group.Go(func() {
			if _, err := nodes.signedSection(t.Context(), server.URL, archive.Range{From: from, To: from + 1}, 0); err != nil {
				t.Error(err)
			}
		})
	}
	if group.Wait(); excess.Load() > 0 {
		t.Errorf("%d requests had a connection beyond the share", excess.Load())
	}
}
