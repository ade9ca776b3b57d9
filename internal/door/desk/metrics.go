package desk

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater/internal/door/answer"
)

type metrics struct {
	late, nevers prometheus.Counter
	refusals     *answer.Refusals
}

// newMetrics registers nothing if registerer is nil.
func newMetrics(registerer prometheus.Registerer, d *Desk) *metrics {
	factory := promauto.With(registerer)
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidewater_gateway_" + name, Help: help}, value)
	}
	gauge("watches", "Receipts being waited for.", func() float64 {
		d.mu.Lock()
		defer d.mu.Unlock()
		return float64(d.watches.admitted + d.watches.shared)
	})
	gauge("account_allowance", "Transactions a second that an account with no history can get in now.", d.allowance)
	gauge("account_advice", "Transactions a second that clients are asked to keep one account to.", d.accountAdvice)
	gauge("door_wait_seconds", "How long frames have lately waited at the doors for their checks.", func() float64 { return d.admission.Status().DoorWait.Seconds() })
	gauge("issuers", "Issuers of passes that are in force.", func() float64 { return float64(len(d.passes.Issuers().List)) })
	gauge("passes", "Passes that are kept, since their accounts have lately used them.", func() float64 { return float64(d.passes.Holders()) })
	gauge("budget", "Calls a second that the operators have agreed to admit, or 0 for no limit.", func() float64 {
		if budget := d.admission.Status().Budget; !math.IsInf(budget, 1) {
			return budget
		}
		return 0
	})
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "tidewater_" + name + "_total", Help: help})
	}
	return &metrics{
		refusals: answer.NewRefusals(registerer),
		nevers:   counter("gateway_nevers", "IDs of which this operator has signed that they will never be ordered."),
		late:     counter("late_frames", "Frames that were turned away, since the lane had passed the time at which they were read."),
	}
}
