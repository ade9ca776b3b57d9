package cli

import (
	"math"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func TestTheDemoSendsARefusedOrderAgain(t *testing.T) {
	d := demo{positions: map[protocol.ID]uint64{}}
	shedding := make(chan struct{}, protocol.MinOperators)
	network := doortest.Start(t, func(_ *door.Config, config *desk.Config) {
		looks := 0
		config.Admission.Level = func() admit.Level {
			if looks++; looks == 2 { // the first level is in force
				shedding <- struct{}{}
			}
			if d.refusals.Load() == 0 {
				return admit.Level{}
			}
			return admit.Level{Usual: 1, Share: math.Inf(1)}
		}
	})
	for range protocol.MinOperators {
		<-shedding
	}
	var err error
	if d.session, err = client.Dial(t.Context(), client.Config{Genesis: network.Genesis}); err != nil {
		t.Fatal(err)
	}
	defer d.session.Close()
	trader, err := d.newTrader()
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() {
		_, err := d.order(t.Context(), trader, "buy")
		ended <- err
	}()
	for len(ended) == 0 {
		time.Sleep(admit.Interval)
		network.Seal()
	}
	if err := <-ended; err != nil || d.refusals.Load() == 0 || len(d.positions) != 1 {
		t.Fatalf("%v, after %d refusals", err, d.refusals.Load())
	}
}
