package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"tidewater/internal/x"
)

type xs struct{}

func (xs) Describe(chan<- *prometheus.Desc) {}
func (xs) Collect(out chan<- prometheus.Metric) {
	x.Each(func(k string, v float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("x_"+k, "x", nil, nil), prometheus.GaugeValue, v)
	})
}
