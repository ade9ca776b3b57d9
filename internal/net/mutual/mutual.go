// Package mutual lets two processes that know each other's Ed25519 keys meet over
// TLS 1.3, with no authority, on a port that strangers can reach.
package mutual

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"tidewater/protocol"
)

// Certificate wraps a key in the certificate that TLS needs to carry it. Its
// dates are never checked, so a wrong clock cannot cut anyone off.
func Certificate(key *protocol.PrivateKey) (tls.Certificate, error) {
	private := key.Std()
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}, err
}

// Config serves either end. The handshake fails unless both speak one of protocols,
// and accept passes the other end's key.
func Config(own tls.Certificate, protocols []string, accept func(protocol.PublicKey) error) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{own},
		ClientAuth:                  tls.RequireAnyClientCert,
		NextProtos:                  protocols,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// There is no authority and no host name to check. TLS still proves that
		// the other end holds its certificate's key, and that key is judged below.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !slices.Contains(protocols, state.NegotiatedProtocol) {
				return fmt.Errorf("protocol %q was not negotiated", protocols[len(protocols)-1])
			}
			key, ok := Key(state)
			if !ok {
				return errors.New("it has no Ed25519 key")
			}
			return accept(key)
		},
	}
}

// Key returns the other end's key.
func Key(state tls.ConnectionState) (protocol.PublicKey, bool) {
	if len(state.PeerCertificates) > 0 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return protocol.PublicKey(key), true
		}
	}
	return protocol.PublicKey{}, false
}
