package test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// issue writes a month's certificate for loopback that ends after so long, and returns its end.
func issue(t *testing.T, dir string, left time.Duration) time.Time {
	t.Helper()
	key, end := protocol.GenerateKey().Std(), time.Now().Add(left).Truncate(time.Second)
	template := &x509.Certificate{NotBefore: end.Add(-30 * 24 * time.Hour), NotAfter: end, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "tls.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o644))
	must(t, os.WriteFile(filepath.Join(dir, "tls.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600))
	return end
}

func TestAnExpiredCertificateIsReportedAndItsRenewalServed(t *testing.T) {
	for _, role := range []string{"start", "door", "follow"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			n, err := localnet.Create(binary, dir, localnet.Options{Operators: 5})
			must(t, err)
			self, address := n.Genesis.Operators[0], strings.TrimPrefix(n.Genesis.Operators[0].ClientURL, "http://")
			genesis := strings.Replace(readText(t, dir, "genesis.json"), self.ClientURL, "https://"+address, 1)
			must(t, os.WriteFile(localnet.GenesisPath(dir), []byte(genesis), 0o644))
			succeed(t, dir, "keygen", "door.key")
			port, err := localnet.FreePorts(1)
			must(t, err)
			admin := fmt.Sprint("127.0.0.1:", port)
			command := slices.Concat([]string{role, "--tls-cert", "tls.crt", "--tls-key", "tls.key", "--admin-listen", admin}, map[string][]string{
				"start":  {"--config", n.ConfigPath(0)},
				"door":   {"--operator", self.Name, "--core", self.PeerAddress, "--url", "https://" + address},
				"follow": {"--listen", address, "--via", n.Genesis.Operators[1].ClientURL},
			}[role])

			issue(t, dir, -time.Hour)
			node := startBackground(t, dir, binary, command...)
			says := func(text string) {
				t.Helper()
				eventually(t, "the log says "+text, func() bool { return strings.Contains(node.output(), text) })
			}
			serves := func(end time.Time) {
				t.Helper()
				eventually(t, "it serves the certificate", func() bool {
					conn, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true})
					if err != nil {
						return false
					}
					defer conn.Close()
					return conn.ConnectionState().PeerCertificates[0].NotAfter.Equal(end)
				})
				if got := scrape(t, admin)["tidewater_certificate_expiry_timestamp_seconds"].Metric[0].Gauge.GetValue(); got != float64(end.Unix()) {
					t.Errorf("the metric is %v for a certificate that ends at %d", got, end.Unix())
				}
			}
			failWith(t, "tls.crt expired at", dir, append(command, "--check")...)
			says("tls.crt expired at")

			end := issue(t, dir, time.Hour)
			serves(end)
			says("renew it")
			succeed(t, dir, append(command, "--check")...)

			must(t, os.WriteFile(filepath.Join(dir, "tls.crt"), []byte("half written"), 0o644))
			says("failed to find any PEM data")
			serves(end)
			serves(issue(t, dir, 20*24*time.Hour))
			if !hasLabel(scrape(t, admin)["tidewater_build_info"], "commit", "") {
				t.Error("no metric gives the commit")
			}
			node.interrupt(t)
		})
	}
}
