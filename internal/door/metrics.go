package door

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// register does nothing if registerer is nil. The counts are kept by loop, so that frames share no cache line.
func (d *Door) register(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	counter := func(name, help string, of func(*tray) *atomic.Uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() (sum float64) {
			for _, t := range d.trays {
				sum += float64(of(t).Load())
			}
			return sum
		})
	}
	counter("tidewater_frames_total", "Frames read from clients.", func(t *tray) *atomic.Uint64 { return &t.count })
	counter("tidewater_frame_bytes_total", "Bytes of the frames read from clients.", func(t *tray) *atomic.Uint64 { return &t.bytes })
	counter("tidewater_gateway_transactions_total", "Transactions that clients sent, refused ones included.", func(t *tray) *atomic.Uint64 { return &t.received })
	counter("tidewater_door_sifted_total", "Transactions left unchecked in an overload, because they were past their connection's allowance.", func(t *tray) *atomic.Uint64 { return &t.sifted })
	counter("tidewater_door_shed_total", "Transactions refused unchecked, because the door was behind.", func(t *tray) *atomic.Uint64 { return &t.shed })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidewater_gateway_stream_limit", Help: "The most streams that this door takes."},
		func() float64 { return float64(d.sockets.Stats().MaxStreams) })
	counter("tidewater_door_uncredited_total", "Transactions refused unchecked, because the core was behind and gave no credit.", func(t *tray) *atomic.Uint64 { return &t.uncredited })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidewater_gateway_streams", Help: "Open client streams."}, func() float64 { return float64(d.open.Load()) })
}
