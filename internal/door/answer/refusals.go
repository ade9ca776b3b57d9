package answer

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater/protocol"
)

// Refusals counts refusals by their code.
type Refusals [protocol.LastCode + 1]prometheus.Counter

// NewRefusals registers nothing if registerer is nil. A door and a desk in one process share the counters.
func NewRefusals(registerer prometheus.Registerer) *Refusals {
	byCode := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "tidewater_gateway_refusals_total", Help: "Transactions and frames refused, by error code.",
	}, []string{"code"})
	if registerer != nil {
		if taken, ok := errors.AsType[prometheus.AlreadyRegisteredError](registerer.Register(byCode)); ok {
			byCode = taken.ExistingCollector.(*prometheus.CounterVec)
		}
	}
	r := new(Refusals)
	for code := protocol.CodeMalformed; int(code) < len(r); code++ {
		r[code] = byCode.WithLabelValues(code.String())
	}
	return r
}

// Count adds each run of one code at once, as an overload gives long runs.
func (r *Refusals) Count(refusals []protocol.Refusal) {
	run := 0
	for i := range refusals {
		if run++; i+1 == len(refusals) || refusals[i+1].Code != refusals[i].Code {
			// A follower passes on its operators' codes, which it may not know.
			if code := int(refusals[i].Code); code > 0 && code < len(r) {
				r[code].Add(float64(run))
			}
			run = 0
		}
	}
}
