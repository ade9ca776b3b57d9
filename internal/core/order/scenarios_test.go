package order_test

import (
	"testing"

	"tidewater/internal/core/order"
	"tidewater/internal/core/order/lanesim"
)

// Package lanesim keeps digests of these scenarios, which are too large for the reference. Thinned out, they are not.
func TestThinScenariosMatchTheReference(t *testing.T) {
	rates := map[string]float64{"skew-silent5": 20_000, "liars1-ring1": 4000}
	for _, s := range lanesim.Scenarios() {
		if s.Rate = rates[s.Name]; s.Rate == 0 {
			continue
		}
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			s.Seconds = 0.03
			var cuts []order.Stamp
			for block := range order.Stamp(80) {
				cuts = append(cuts, lanesim.Epoch+block*lanesim.Tick)
			}
			cycles, err := order.MatchReference(lanesim.Params(), lanesim.Generate(s).Stamps, cuts)
			if err != nil || cycles == 0 {
				t.Errorf("with %d cycles: %v", cycles, err)
			}
		})
	}
}
