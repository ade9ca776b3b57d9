package desk

import (
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/door/answer"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/spare"
)

func TestWorkThatCanWaitGetsWhatTradingLeaves(t *testing.T) {
	for _, c := range []struct {
		busy       float64
		late       time.Duration
		shedding   bool
		left, want float64 // of 8 cores
	}{{0.3, 0, false, 6, 5}, {0.8, 0, false, 1.5, 1}, {1, 0, false, 0, 1}, {0.1, 5 * time.Millisecond, false, 6, 5}, {0.5, 0, true, 6, 0.25}} {
		crowd := &crowding{real: true}
		for look := range time.Duration(20) {
			crowd.trading.Store(true)
			crowd.observe((look+1)*(admit.Interval+c.late), c.busy, c.shedding)
		}
		if got := crowd.shareOf(8, c.left); got != c.want {
			t.Errorf("%+v: it gets %v", c, got)
		}
	}
}

func TestAnOperatorsSectionsTakeAtMostHalfACoreFromTrading(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	for refusing, want := range map[bool]time.Duration{false: 30 * time.Millisecond, true: 50 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			d := &Desk{}
			d.crowding.traders.Store(true)
			d.crowding.crowded.Store(true)
			d.crowding.overloaded.Store(refusing)
			d.openSections()
			began := time.Now()
			for range 2 {
				end, _ := d.sorters.Await(t.Context(), 1)
				time.Sleep(10 * time.Millisecond)
				end()
			}
			if took := time.Since(began); took != want {
				t.Errorf("refusing is %t: two turns of 10 ms took %v, not %v", refusing, took, want)
			}
			time.Sleep(time.Second)
		})
	}
}

func TestReadingRestsOnlyWhileTradersAreShortOfProcessors(t *testing.T) {
	for _, trading := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			crowd := &crowding{real: true}
			for look := range time.Duration(20) {
				crowd.trading.Store(trading)
				crowd.observe((look+1)*admit.Interval, 1, false)
			}
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
			for _, turns := range []*spare.Turns{crowd.promptTurns(1), crowd.spareTurns(1)} {
				began, want := time.Now(), 2*time.Millisecond
				for range 2 {
					end, _ := turns.Await(t.Context(), 1)
					time.Sleep(time.Millisecond)
					end()
				}
				if trading {
					want += 3 * time.Millisecond
				}
				if took := time.Since(began); took != want {
					t.Errorf("trading is %t: the reads took %v, not %v", trading, took, want)
				}
			}
			time.Sleep(time.Second)
		})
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
		exports := (&answer.Places{Limit: maxExports, Permit: new(crowding).promptTurns(archiveReplays).Await}).Guard(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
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
