package main

import (
	"crypto/x509"
	"path/filepath"
	"testing"
)

func TestAMachineWithNoRootCertificatesCanVerifyServers(t *testing.T) {
	t.Setenv("SSL_CERT_DIR", t.TempDir())
	t.Setenv("SSL_CERT_FILE", filepath.Join(t.TempDir(), "missing"))
	if roots, err := x509.SystemCertPool(); err != nil || roots.Equal(x509.NewCertPool()) {
		t.Errorf("there are no roots: %v", err)
	}
}
