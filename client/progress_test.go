package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

var twoRelays = client.Config{Relays: []string{"http://near.invalid", "http://far.invalid"}}

func (f *fakeNetwork) certificate(operator int, w http.ResponseWriter) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.pages) > 0 && !f.conduct[operator].withhold {
		_ = json.NewEncoder(w).Encode(f.pages[len(f.pages)-1].Certificate)
	}
}

func TestARelaysClaimOfALongerFeedCountsOnlyAgainstItself(t *testing.T) {
	for name, liar := range map[string]conduct{"pruned": {pruned: true}, "silent": {withhold: true}} {
		t.Run(name, func(t *testing.T) {
			f := newFakeNetwork(t, 5)
			txs := f.sign(t, 8, 8, time.Minute)
			liar.size = new(uint64(1_000_000))
			f.set(liar, 0)
			synctest.Test(t, func(t *testing.T) {
				c := f.dialPipes(t, twoRelays, nil)
				var ordered atomic.Int64
				for i := range txs {
					time.AfterFunc(40*time.Second+time.Duration(i)*1700*time.Millisecond, func() {
						ordered.Store(time.Now().UnixNano())
						f.order(txs[i : i+1])
					})
				}
				err := c.Follow(t.Context(), 0, func(page *protocol.Proven) error {
					if waited := time.Since(time.Unix(0, ordered.Load())); waited > 200*time.Millisecond {
						t.Errorf("position %d took %v", page.Start(), waited)
					}
					if page.End() == uint64(len(txs)) {
						return errDone
					}
					return nil
				})
				if !errors.Is(err, errDone) {
					t.Error(err)
				}
			})
		})
	}
}

func TestAReaderLeavesARelayThatHidesTheFeedsGrowth(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.order(f.sign(t, 1, 8, time.Minute))
	f.set(conduct{withhold: true, size: new(uint64)}, 0)
	synctest.Test(t, func(t *testing.T) {
		if err := readTo(t, f.dialPipes(t, twoRelays, nil), 1, 2*time.Second); err != nil {
			t.Error(err)
		}
	})
}
