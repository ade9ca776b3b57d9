package desk

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/door/answer"
	"tidewater/internal/door/deskapi"
)

func TestAddressesTakeTurnsHoweverManyCallersEachHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		permits := newPermits(1, new(crowding))
		first, _ := permits.await(t.Context(), 1)
		var order []uint32
		for _, address := range []uint32{1, 1, 1, 1, 2, 3, 2} {
			go func() {
				permit, _ := permits.await(t.Context(), address)
				order = append(order, address)
				permit.end()
			}()
			synctest.Wait()
		}
		first.end()
		if synctest.Wait(); !slices.Equal(order, []uint32{1, 2, 3, 1, 2, 1, 1}) {
			t.Errorf("the permits went to %v", order)
		}
	})
}

func TestReadingRestsOnlyWhileTradersAreShortOfProcessors(t *testing.T) {
	for _, c := range []struct {
		trading  bool
		busy     float64
		late     time.Duration
		shedding bool
		want     time.Duration // in ms
	}{{true, 0.5, 0, false, 2}, {false, 1, 0, false, 2}, {true, 1, 0, false, 5}, {true, 0.1, 5 * time.Millisecond, false, 5}, {true, 0.5, 0, true, 17}} {
		synctest.Test(t, func(t *testing.T) {
			crowd := &crowding{real: true}
			for look := range time.Duration(20) {
				crowd.trading.Store(c.trading)
				crowd.observe((look+1)*(admit.Interval+c.late), c.busy, c.shedding)
			}
			permits := newSparePermits(1, crowd)
			permits.rest = 3
			began := time.Now()
			for range 2 {
				permit, _ := permits.await(t.Context(), 1)
				time.Sleep(time.Millisecond)
				permit.end()
			}
			if took := time.Since(began); took != c.want*time.Millisecond {
				t.Errorf("%+v: two reads of 1 ms took %v", c, took)
			}
		})
	}
}

func TestProcessorsAreToSpareOnlyWhileHalfAreIdleAndNobodyWaits(t *testing.T) {
	for _, c := range []struct {
		busy           float64
		late           time.Duration
		shedding, want bool
	}{{0.4, 0, false, true}, {0.6, 0, false, false}, {0.1, 5 * time.Millisecond, false, false}, {0.1, 0, true, false}} {
		crowd := &crowding{real: true}
		for look := range time.Duration(20) {
			crowd.observe((look+1)*(admit.Interval+c.late), c.busy, c.shedding)
		}
		if crowd.halfIdle.Load() != c.want {
			t.Errorf("%+v is misjudged", c)
		}
	}
}

// reader takes an answer only if it is quick. Otherwise a write waits for its deadline.
type reader struct {
	*httptest.ResponseRecorder
	quick    bool
	deadline *time.Timer
}

func (r *reader) SetWriteDeadline(deadline time.Time) error {
	r.deadline.Reset(time.Until(deadline))
	return nil
}

func (r *reader) Write(b []byte) (int, error) {
	if !r.quick && r.Code == http.StatusOK {
		<-r.deadline.C
		return 0, io.ErrClosedPipe
	}
	return r.ResponseRecorder.Write(b)
}

func TestSlowReadersCannotBlockAnExport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exports := (&answer.Places{Limit: maxExports, Permit: newPermits(archiveReplays, new(crowding)).hold}).Guard(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			for range 3 {
				if _, err := w.Write([]byte{1}); err != nil {
					return
				}
			}
		}))
		served := func(address int, quick bool) bool {
			w, r := &reader{httptest.NewRecorder(), quick, time.NewTimer(time.Hour)}, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
			r.Header.Set(deskapi.AddressHeader, strconv.Itoa(address))
			exports.ServeHTTP(w, r)
			return w.Code == http.StatusOK && w.Body.Len() == 3
		}
		fill := func() {
			for range 2 * maxExports {
				go served(1, false)
			}
			synctest.Wait()
		}
		if fill(); served(1, true) {
			t.Error("one address has more than all the places")
		}
		if !served(2, true) {
			t.Error("another address is kept out")
		}
		fill()
		if time.Sleep(answer.SlowReader + time.Millisecond); !served(1, true) {
			t.Error("slow readers keep a quick one out")
		}
		time.Sleep(time.Minute)
	})
}
