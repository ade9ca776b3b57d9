package catchup_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"tidewater/internal/door/reports"
	"tidewater/internal/store/bucket"
	"tidewater/internal/store/bucket/buckettest"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/history"
)

// interrupted calls a function before each write.
type interrupted struct {
	*httptest.ResponseRecorder
	before func()
}

func (w interrupted) Write(p []byte) (int, error) {
	w.before()
	return w.ResponseRecorder.Write(p)
}

func TestAnExportThatRetentionOvertakesGoesOnFromTheBucket(t *testing.T) {
	s := catchup.Overfull(t)
	b := bucket.New(bucket.Config{Place: new(buckettest.Memory), Genesis: s.Genesis, Log: s.Log, FS: s.FS, Dir: "log"})
	b.Attach(t.Context(), s.Archive, s.Reports)
	w := interrupted{httptest.NewRecorder(), sync.OnceFunc(func() {
		for more := true; more; {
			more, _ = b.Confirm(t.Context())
		}
		if err := s.Archive.Maintain(); err != nil || s.Archive.Floor().Height < 50 {
			t.Errorf("it has pruned to %+v: %v", s.Archive.Floor(), err)
		}
	})}
	handler := reports.Handler{Reports: s.Reports, Archive: s.Archive, Bucket: b, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	handler.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/reports", nil))
	var blocks uint64
	err := history.Read(w.Body, s.Genesis, func(history.Block) error { blocks++; return nil })
	if top, _ := s.Reports.Top(); err != nil || blocks != top {
		t.Errorf("it gives %d of %d blocks: %v", blocks, top, err)
	}
}
