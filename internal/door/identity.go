package door

import (
	"crypto/tls"
	"crypto/x509"
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater/internal/certchain"
	"tidewater/internal/release"
)

// describeProcess adds the metrics that operators, doors and followers must all have. Each has one Door.
func describeProcess(config Config) {
	with := promauto.With(config.Metrics)
	with.NewGauge(prometheus.GaugeOpts{Name: "tidewater_build_info", Help: "Always 1. The label is the commit that this program was built from.",
		ConstLabels: prometheus.Labels{"commit": release.Commit()}}).Set(1)
	ofChain := func(name, help string, seconds func(*x509.Certificate) int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if config.TLS != nil && config.TLS.GetCertificate != nil {
				if served, err := config.TLS.GetCertificate(&tls.ClientHelloInfo{}); err == nil && served != nil && served.Leaf != nil {
					return float64(seconds(certchain.FirstToEnd(served)))
				}
			}
			return math.Inf(1)
		})
	}
	ofChain("tidewater_certificate_expiry_timestamp_seconds", "When the first certificate expires in the chain that clients see, or +Inf without one.",
		func(c *x509.Certificate) int64 { return c.NotAfter.Unix() })
	ofChain("tidewater_certificate_lifetime_seconds", "For how long the chain's first certificate to expire was issued, or +Inf without one.",
		func(c *x509.Certificate) int64 { return c.NotAfter.Unix() - c.NotBefore.Unix() })
}
