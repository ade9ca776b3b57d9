package scene

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"time"

	"tidewater/lab/workload"
)

// serverName is in every door's certificate, so that a door may have any address.
const serverName = "door.tidelab.invalid"

// ClientTLS trusts the doors of a workload, and nobody else. It is nil if the workload has no TLS.
func ClientTLS(w *workload.Workload) *tls.Config {
	if !w.UsesTLS() {
		return nil
	}
	root, _ := authority(w)
	roots := x509.NewCertPool()
	roots.AddCert(root)
	return &tls.Config{RootCAs: roots, ServerName: serverName, MinVersion: tls.VersionTLS12}
}

// ServerTLS is what a door serves with. It is nil if the workload has no TLS.
func ServerTLS(w *workload.Workload) *tls.Config {
	if !w.UsesTLS() {
		return nil
	}
	return &tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(ServerPEM(w)))}, MinVersion: tls.VersionTLS12}
}

// ServerPEM is the doors' certificate and key as files hold them. The key is on P-256, as most real ones are.
func ServerPEM(w *workload.Workload) (certificate, key []byte) {
	secret := seed(w, "door key")
	secret[0] = 1 // above zero, and below the order of the curve
	private := must(ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:]))
	leaf := template(serverName)
	leaf.DNSNames = []string{serverName}
	root, rootKey := authority(w)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(nil, leaf, root, private.Public(), rootKey))}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(private))})
}

// authority is the same in every process, since Ed25519 signs without chance.
func authority(w *workload.Workload) (*x509.Certificate, ed25519.PrivateKey) {
	secret := seed(w, "certificate authority")
	key, root := ed25519.NewKeyFromSeed(secret[:]), template("tidelab")
	root.IsCA, root.BasicConstraintsValid, root.KeyUsage = true, true, x509.KeyUsageCertSign
	return must(x509.ParseCertificate(must(x509.CreateCertificate(nil, root, root, key.Public(), key)))), key
}

func template(name string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC),
	}
}

// must is for calls whose inputs are all made here.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
