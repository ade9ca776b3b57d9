package scene

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"tidewater/client/sender"
	"tidewater/internal/config"
	"tidewater/protocol"
)

// Each pass has ample room, so that a run shows what spam costs their holders.
const passCalls = 100_000

type passes struct {
	once   sync.Once
	issuer *protocol.PrivateKey
	issued *lru.Cache[protocol.PublicKey, protocol.Pass]
}

func (s *Scene) issuing() *passes {
	p := &s.passes
	p.once.Do(func() {
		p.issuer = QuickKey(s.seed("issuer"))
		p.issued, _ = lru.New[protocol.PublicKey, protocol.Pass](1 << 16) // fails only for a size below one
	})
	return p
}

// IssuerKey signs the passes.
func (s *Scene) IssuerKey() *protocol.PrivateKey { return s.issuing().issuer }

// Issuers returns those that every honest operator names.
func (s *Scene) Issuers() *protocol.Issuers {
	if s.Workload.Passes == nil {
		return new(protocol.Issuers)
	}
	return &protocol.Issuers{Free: config.QuotaOf(s.Workload.Passes.FreeCalls, nil),
		List: []protocol.Issuer{{Key: s.issuing().issuer.Public(), Total: protocol.Quota{Calls: math.MaxUint32, Bytes: math.MaxUint32}}}}
}

// PassOf issues an account's pass.
func (s *Scene) PassOf(holding sender.Holding) (protocol.Pass, bool) {
	p, account := s.issuing(), holding.Account
	pass, known := p.issued.Get(account)
	if !known {
		pass = protocol.SignPass(s.Genesis.Network(), p.issuer, account, config.QuotaOf(passCalls, nil), protocol.StampOf(s.Clock.Wall(24*time.Hour)))
		p.issued.Add(account, pass)
	}
	return pass, true
}

// SpamBundle signs so many calls with a fresh key, and no pass.
func (s *Scene) SpamBundle(calls, payloadBytes int, expiry protocol.Stamp, noise *rand.ChaCha8) (protocol.Bundle, error) {
	var seed [32]byte
	_, _ = noise.Read(seed[:]) // never fails
	key, payload, unsigned := QuickKey(seed), make([]byte, payloadBytes), make([]protocol.UnsignedCall, calls)
	payload[0] = byte(Spam)
	for i := range unsigned {
		unsigned[i] = protocol.UnsignedCall{Key: key, Nonce: uint64(i), Payload: payload}
	}
	return protocol.SignBundle(s.Genesis.Network(), expiry, protocol.ID{}, unsigned)
}
