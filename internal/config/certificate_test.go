package config

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"strings"
	"testing"
	"time"
)

func TestAnIssuerThatEndsBeforeItsLeafIsNoticed(t *testing.T) {
	const day = 24 * time.Hour
	ending := func(in time.Duration) []byte {
		key, template := testKey(1).Std(), &x509.Certificate{NotBefore: time.Now().Add(-400 * day), NotAfter: time.Now().Add(in)}
		der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		must(t, err)
		return der
	}
	leaf, err := x509.ParseCertificate(ending(90 * day))
	must(t, err)
	for left, warned := range map[time.Duration]bool{-day: true, day: true, 30 * day: false} {
		warning, err := new(Certificate).check(&tls.Certificate{Leaf: leaf, Certificate: [][]byte{leaf.Raw, ending(left)}}, "")
		if must(t, err); strings.Contains(warning, "issuer") != warned {
			t.Errorf("with %v left, it says %q", left, warning)
		}
	}
}
