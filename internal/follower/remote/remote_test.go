package remote

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/door/doortest"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// delays has how long each host takes to answer. One with a negative time has no reports.
type delays map[string]time.Duration

func (d delays) RoundTrip(request *http.Request) (*http.Response, error) {
	if d[request.Host] < 0 {
		return &http.Response{StatusCode: http.StatusGone, Body: http.NoBody, Request: request}, nil
	} else if !wait.Sleep(request.Context(), d[request.Host]) {
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// fetchOften returns how long each of some fetches from five hosts took.
func fetchOften(t *testing.T, kept bool, hosts delays) (times []time.Duration) {
	genesis := feedtest.New(5, 1).Genesis
	synctest.Test(t, func(t *testing.T) {
		nodes := New(genesis, func() []string { return []string{"http://a", "http://b", "http://c", "http://d", "http://e"} })
		nodes.web.Transport = hosts
		for range 15 {
			began := time.Now()
			if stored, err := nodes.Reports(t.Context(), 1, 2, func(io.Reader, bool) (bool, error) { return true, nil }); stored != kept {
				t.Fatal(err)
			}
			times = append(times, time.Since(began))
		}
	})
	return times
}

func TestAHungOrSlowNodeDelaysReportsOnlyOnceAndBriefly(t *testing.T) {
	for _, delay := range []time.Duration{time.Hour, copyTime - time.Second, 10 * time.Second} {
		times := slices.DeleteFunc(fetchOften(t, true, delays{"b": delay}), func(took time.Duration) bool { return took == 0 })
		if len(times) != 1 || times[0] > 2*time.Second {
			t.Errorf("beside a node that takes %v, fetches took %v", delay, times)
		}
	}
}

func TestReportsComeThoughEveryNodeIsSlow(t *testing.T) {
	for _, slow := range []time.Duration{3 * time.Second, 20 * time.Second, copyTime - time.Second} {
		if times := fetchOften(t, true, delays{"a": slow, "b": slow, "c": slow, "d": slow, "e": slow}); slices.Max(times[1:]) != slow {
			t.Errorf("where each takes %v, fetches took %v", slow, times)
		}
	}
}

func TestReportsComeFromTheOnlyNodeThatHasThemThoughItIsSlow(t *testing.T) {
	fetchOften(t, true, delays{"a": -1, "b": -1, "c": 40 * time.Second, "d": -1, "e": -1})
}

func TestAHungNodeIsSeldomAwaitedForReportsThatNobodyHas(t *testing.T) {
	if times := fetchOften(t, false, delays{"a": -1, "b": -1, "c": time.Hour, "d": -1, "e": -1}); slices.Max(times[1:]) > 2*time.Second {
		t.Errorf("fetches took %v", times)
	}
}

func TestAnUnusableURLDoesNotShutOutTheOtherNodes(t *testing.T) {
	network := doortest.Start(t, nil)
	network.Seal(network.Sign(1, 8))
	nodes := New(network.Genesis, func() []string { return []string{"ftp://nowhere", network.URL()} })
	if err := nodes.Follow(t.Context(), 0, func(*protocol.Proven) error { return io.EOF }); !errors.Is(err, io.EOF) {
		t.Error(err)
	}
}
