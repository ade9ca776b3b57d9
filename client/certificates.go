package client

import (
	"crypto/sha256"
	"fmt"
	"sync"

	"tidewater/protocol"
)

// cacheGeneration is how many certificates a cache keeps at least. It keeps at
// most twice as many.
const cacheGeneration = 4096

// CertificateCache remembers which certificates are valid, so that clients that
// share it check each one once. It is safe for concurrent use.
type CertificateCache struct {
	genesis *protocol.Genesis

	mu         sync.Mutex
	fresh, old map[protocol.Hash]func() error
}

// NewCertificateCache returns an empty cache for g's network.
func NewCertificateCache(g *protocol.Genesis) *CertificateCache {
	return &CertificateCache{genesis: g, fresh: make(map[protocol.Hash]func() error)}
}

// Verify is certificate.Verify, remembered.
func (c *CertificateCache) Verify(certificate *protocol.Certificate) error {
	// The key covers the votes. Otherwise a liar could attach forged votes to a
	// commit known to be true, and the client would keep a receipt that nobody
	// else accepts.
	if len(certificate.Votes) > c.genesis.N() || protocol.TermOfView(certificate.View) > c.genesis.Latest().Term() {
		return certificate.Verify(c.genesis)
	}
	for _, vote := range certificate.Votes {
		if vote.Operator < 0 || vote.Operator >= c.genesis.N() {
			return fmt.Errorf("certificate: vote from operator %d, who is not in the genesis", vote.Operator)
		}
	}
	var scratch [2048]byte
	// A handover bounds what its committee may have signed, so it voids the verdicts on that.
	key := protocol.Hash(sha256.Sum256(protocol.AppendFlag(certificate.Append(scratch[:0]), retired(c.genesis, certificate))))

	c.mu.Lock()
	verdict := c.fresh[key]
	if verdict == nil {
		verdict = c.old[key]
	}
	if verdict == nil {
		if len(c.fresh) >= cacheGeneration {
			c.fresh, c.old = make(map[protocol.Hash]func() error), c.fresh
		}
		verdict = sync.OnceValue(func() error { return certificate.Verify(c.genesis) })
		c.fresh[key] = verdict
	}
	c.mu.Unlock()
	return verdict()
}

// retired reports whether g knows that a certificate's committee has handed over.
func retired(g *protocol.Genesis, certificate *protocol.Certificate) bool {
	return protocol.TermOfView(certificate.View) < g.Latest().Term()
}
