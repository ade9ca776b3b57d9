// Package certchain reads the chain that a TLS server shows.
package certchain

import (
	"crypto/tls"
	"crypto/x509"
)

// FirstToEnd returns the leaf or issuer that expires first.
func FirstToEnd(pair *tls.Certificate) *x509.Certificate {
	first := pair.Leaf
	for _, der := range pair.Certificate[1:] {
		if issuer, err := x509.ParseCertificate(der); err == nil && issuer.NotAfter.Before(first.NotAfter) {
			first = issuer
		}
	}
	return first
}
