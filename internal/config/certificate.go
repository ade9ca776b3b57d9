package config

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/certchain"
	"tidewater/internal/wait"
)

// expiryNotice is how long before its end a certificate is complained of. One that is
// short-lived by design gets the last sixth of its life, when its renewal is overdue.
const expiryNotice = 14 * 24 * time.Hour

// Certificate is what clients see, kept in step with its files. Nil stands for plain HTTP.
type Certificate struct {
	chainPath, keyPath string
	served             atomic.Pointer[tls.Certificate]
}

// ReadCertificate loads a chain and its key. With neither file it returns nil.
func ReadCertificate(chainPath, keyPath string) (*Certificate, error) {
	if chainPath == "" && keyPath == "" {
		return nil, nil
	}
	if chainPath == "" || keyPath == "" {
		return nil, errors.New("tls_cert and tls_key: set both or neither")
	}
	c := &Certificate{chainPath: chainPath, keyPath: keyPath}
	pair, err := c.read()
	if err != nil {
		return nil, err
	}
	c.served.Store(pair)
	return c, nil
}

func (c *Certificate) read() (*tls.Certificate, error) {
	chain, err := ReadText(c.chainPath)
	if err != nil {
		return nil, fmt.Errorf("tls_cert: %w", err)
	}
	key, err := readSecret(c.keyPath, people)
	if err != nil {
		return nil, fmt.Errorf("tls_key: %w", err)
	}
	pair, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, fmt.Errorf("tls_cert and tls_key: %w", err)
	}
	return &pair, nil
}

// Config returns a server's settings, which give each handshake the latest certificate.
func (c *Certificate) Config() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.served.Load(), nil }}
}

// Check fails if every client would refuse the certificate now. Otherwise warning says
// if it ends soon, or is not for clientURL, which may be empty.
func (c *Certificate) Check(clientURL string) (warning string, err error) {
	if c == nil {
		return "", nil
	}
	return c.check(c.served.Load(), clientURL)
}

func (c *Certificate) check(pair *tls.Certificate, clientURL string) (warning string, err error) {
	leaf, now := pair.Leaf, time.Now()
	end := leaf.NotAfter.Format(time.RFC3339)
	if now.After(leaf.NotAfter) {
		return "", fmt.Errorf("tls_cert: %s expired at %s, so no client can connect", c.chainPath, end)
	}
	if now.Before(leaf.NotBefore) {
		return "", fmt.Errorf("tls_cert: %s is not valid until %s, so no client can connect", c.chainPath, leaf.NotBefore.Format(time.RFC3339))
	}
	// This is no failure, since a proxy in front may show clients another certificate.
	if parsed, err := url.Parse(clientURL); err == nil && clientURL != "" {
		if mismatch := leaf.VerifyHostname(parsed.Hostname()); mismatch != nil {
			return fmt.Sprintf("tls_cert: clients of %s will refuse %s: %v", clientURL, c.chainPath, mismatch), nil
		}
	}
	switch first := certchain.FirstToEnd(pair); {
	case first.NotAfter.Sub(now) >= min(expiryNotice, first.NotAfter.Sub(first.NotBefore)/6):
		return "", nil
	case first != leaf: // no failure either, since a client may know another path to a root
		return fmt.Sprintf("tls_cert: the issuer %q in %s is valid only until %s; renew the chain", first.Subject, c.chainPath, first.NotAfter.Format(time.RFC3339)), nil
	}
	return fmt.Sprintf("tls_cert: %s expires at %s; renew it", c.chainPath, end), nil
}

// Watch serves renewals as their files appear, and logs what is wrong once and then hourly, until ctx ends.
func (c *Certificate) Watch(ctx context.Context, clientURL string, logger *slog.Logger) {
	if c == nil {
		return
	}
	var said string
	var saidAt time.Time
	wait.Every(ctx, time.Second, func() {
		unused := c.renew(logger)
		warning, failure := c.Check(clientURL)
		if state := fmt.Sprint(unused, warning, failure); state != said || time.Since(saidAt) > time.Hour {
			said, saidAt = state, time.Now()
			if unused != nil {
				logger.Warn("keeping the old certificate, since the files cannot be used", "cause", unused)
			}
			if failure != nil {
				logger.Error(failure.Error())
			} else if warning != "" {
				logger.Warn(warning)
			}
		}
	})
}

// renew keeps the old certificate if the files are half written, or hold one that clients would refuse.
func (c *Certificate) renew(logger *slog.Logger) error {
	pair, err := c.read()
	if err != nil || slices.EqualFunc(pair.Certificate, c.served.Load().Certificate, slices.Equal) {
		return err
	}
	if _, err := c.check(pair, ""); err != nil {
		return err
	}
	c.served.Store(pair)
	logger.Info("serving a new certificate", "expires", pair.Leaf.NotAfter)
	return nil
}
