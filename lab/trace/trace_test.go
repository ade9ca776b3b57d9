package trace

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestATraceShowsRatesPeaksGapsAndRestarts(t *testing.T) {
	var frames, lag float64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if lag < 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintf(w, "# TYPE tidewater_frames_total counter\ntidewater_frames_total %g\n# TYPE lag gauge\nlag{of=\"a,b\"} %g\n", frames, lag)
	}))
	defer server.Close()
	folder := filepath.Join(t.TempDir(), "operator-7")
	recorder, err := NewRecorder(folder, server.Listener.Addr().String(), os.Getpid())
	if err != nil {
		t.Fatal(err)
	}
	defer recorder.Close()
	for i, reading := range [][2]float64{{0, 0}, {100, 0.5}, {200, 0.25}, {0, -1}, {0, -1}, {50_000, 2}, {60_200, 2}, {0, 0}, {10, 0}} {
		frames, lag = reading[0], reading[1]
		counted, err := recorder.Take(t.Context(), func() time.Duration { return time.Duration(i)*Every + time.Millisecond })
		if err != nil || lag < 0 && counted.Frames != 200 || lag >= 0 && counted.Frames != uint64(frames) {
			t.Fatalf("reading %d gave %+v and %v", i, counted, err)
		}
	}
	var out strings.Builder
	if err := (View{Match: regexp.MustCompile("^lag|frames"), To: 4, Step: 1}).Print(&out, []string{folder}); err != nil {
		t.Fatal(err)
	}
	const want = "lag{a,b} s 7 1 0.50 2 - 3 2.00 4 0 tidewater_frames_total s 7 1 200 2 - 3 30k 4 -"
	if got := strings.Join(strings.Fields(out.String()), " "); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	if err := (View{Match: regexp.MustCompile("nothing"), Step: 1}).Print(&out, []string{folder}); err == nil {
		t.Error("a pattern that matches nothing gave no error")
	}
	for _, bad := range []View{{From: -100, Step: 1}, {Step: math.NaN()}} {
		bad.Match = regexp.MustCompile("frames")
		if err := bad.Print(&out, []string{folder}); err == nil {
			t.Errorf("%+v gave no error", bad)
		}
	}
}
