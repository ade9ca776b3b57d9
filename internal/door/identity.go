package door

import (
	"crypto/tls"
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater/internal/release"
)

// describeProcess adds the metrics that operators, doors and followers must all have. Each has one Door.
func describeProcess(config Config) {
	with := promauto.With(config.Metrics)
	with.NewGauge(prometheus.GaugeOpts{Name: "tidewater_build_info", Help: "Always 1. The label is the commit that this program was built from.",
		ConstLabels: prometheus.Labels{"commit": release.Commit()}}).Set(1)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidewater_certificate_expiry_timestamp_seconds",
		Help: "When the certificate that clients see expires, or +Inf without one."}, func() float64 {
		if config.TLS != nil && config.TLS.GetCertificate != nil {
			if served, err := config.TLS.GetCertificate(&tls.ClientHelloInfo{}); err == nil && served != nil && served.Leaf != nil {
				return float64(served.Leaf.NotAfter.Unix())
			}
		}
		return math.Inf(1)
	})
}
