package remote

import (
	"context"
	"crypto/tls"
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

func TestHandshakesThatHangGiveUpTheirPlaces(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) }))
	defer server.Close()
	nodes, url := New(feedtest.New(5, 1).Genesis, nil), "https://"+server.Listener.Addr().String()
	transport := nodes.sections.Transport.(*http.Transport)
	transport.MaxConnsPerHost, transport.TLSClientConfig = 1, &tls.Config{InsecureSkipVerify: true} //nolint:gosec // The server has no certificate yet.
	first, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	go nodes.signedSection(first, url, archive.Range{To: 1}, 0) //nolint:errcheck // It is given up.
	hung, err := server.Listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer hung.Close()
	giveUp()
	server.StartTLS()
	if _, err := nodes.signedSection(t.Context(), url, archive.Range{To: 1}, 0); err != nil {
		t.Error(err)
	}
}
