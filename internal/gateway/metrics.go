package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater/protocol"
)

type metrics struct {
	received prometheus.Counter
	refused  [protocol.CodeInternal + 1]prometheus.Counter
}

// newMetrics registers nothing if registerer is nil.
func newMetrics(registerer prometheus.Registerer, s *Server) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{received: factory.NewCounter(prometheus.CounterOpts{
		Name: "tidewater_gateway_transactions_total", Help: "Transactions that clients sent, refused ones included.",
	})}
	refused := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tidewater_gateway_refusals_total", Help: "Transactions and frames refused, by error code.",
	}, []string{"code"})
	for code := protocol.CodeMalformed; int(code) < len(m.refused); code++ {
		m.refused[code] = refused.WithLabelValues(code.String())
	}
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidewater_gateway_" + name, Help: help}, value)
	}
	gauge("streams", "Open client streams.", func() float64 { return float64(s.streams.Load()) })
	gauge("watches", "Receipts being waited for.", func() float64 { return float64(s.watches.size()) })
	gauge("account_allowance", "Transactions a second that one account may send now.", s.admission.Level)
	gauge("account_advice", "Transactions a second that clients are asked to keep one account to.", s.admission.Advice)
	return m
}

// countRefusals adds each run of one code at once, as an overload gives long runs.
func (m *metrics) countRefusals(refusals []protocol.Refusal) {
	run := 0
	for i := range refusals {
		if run++; i+1 == len(refusals) || refusals[i+1].Code != refusals[i].Code {
			// A follower passes on its operators' codes, which it may not know.
			if code := int(refusals[i].Code); code > 0 && code < len(m.refused) {
				m.refused[code].Add(float64(run))
			}
			run = 0
		}
	}
}
