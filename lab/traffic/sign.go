package traffic

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater/lab/scene"
	"tidewater/protocol"
)

// variant says how a transaction differs from the honest encoding of its content.
type variant struct {
	form form
	salt uint64
}

type form uint8

const (
	honest form = iota
	resigned
	badlySigned
	truncated
	wrongNetwork
	expired
	expiryTooFar
	overLimit
	wrongVersion
	wrongScheme
	garbage
)

var malformedForms = map[string]form{
	"truncated":           truncated,
	"wrong_network":       wrongNetwork,
	"expired":             expired,
	"expiry_too_far":      expiryTooFar,
	"one_byte_over_limit": overLimit,
	"wrong_version":       wrongVersion,
	"wrong_scheme":        wrongScheme,
	"garbage":             garbage,
}

// Sign makes the transactions' bytes and names. The scene's clock must be started.
func (p *Plan) Sign(txs []*Tx) (err error) {
	var payload []byte
	for _, tx := range txs {
		if tx.Body, err = p.sign(tx, &payload); err != nil {
			return err
		}
		if form := tx.variant.form; form != truncated && form != garbage {
			tx.ID, tx.Ref = tx.Body.Names(p.scene.Genesis.Network())
		}
	}
	return nil
}

// sign makes a transaction's bytes, and leaves its payload in a buffer that the caller may pass again.
func (p *Plan) sign(tx *Tx, payload *[]byte) (protocol.Tx, error) {
	c, v := tx.content, tx.variant
	network, expiry := p.scene.Genesis.Network(), protocol.StampOf(p.scene.Clock.Wall(0))+protocol.SpanOf(c.made+p.options.Lifetime)
	var noise rand.PCG
	noise.Seed(c.noise, 0)
	size := cmp.Or(int(c.size), int(p.w.PayloadBytes[p.sizes.pick(float64(noise.Uint64()>>11)/(1<<53))][0]))
	switch v.form {
	case wrongNetwork:
		network[0]++
	case expired:
		expiry -= protocol.SpanOf(p.options.Lifetime + time.Hour)
	case expiryTooFar:
		expiry += protocol.SpanOf(24 * time.Hour)
	case overLimit:
		size = p.scene.Genesis.Params.MaxPayload + 1
	}
	*payload = appendNoise((*payload)[:0], size, &noise)
	(*payload)[0] = byte(c.trade)
	body, err := protocol.SignTx(network, p.scene.Key(c.account), c.nonce, expiry, *payload)
	if err != nil {
		return nil, fmt.Errorf("signing a transaction: %w", err)
	}
	if v.form == resigned {
		body = p.Resign(body, c.account, v.salt)
	}
	return v.spoil(body, &noise), nil
}

func appendNoise(b []byte, size int, noise *rand.PCG) []byte {
	end := len(b) + size
	for len(b) < end {
		b = binary.LittleEndian.AppendUint64(b, noise.Uint64())
	}
	return b[:end]
}

func (v variant) spoil(body protocol.Tx, noise *rand.PCG) protocol.Tx {
	switch v.form {
	case badlySigned:
		// The low bytes of S, so that the signature is well formed and only the full check can refuse it.
		low := body[len(body)-ed25519.SignatureSize/2:]
		binary.LittleEndian.PutUint64(low, binary.LittleEndian.Uint64(low)^(v.salt|1))
	case truncated:
		return body[:1+v.salt%uint64(len(body)-1)]
	case wrongVersion:
		body[0] = 0xff
	case wrongScheme:
		body[1] = 0xff
	case garbage:
		return appendNoise(body[:0], len(body), noise)
	}
	return body
}

// Resign returns a copy of an account's transaction with another valid signature, which depends on salt.
func (p *Plan) Resign(body protocol.Tx, account scene.Account, salt uint64) protocol.Tx {
	network := p.scene.Genesis.Network()
	id, _ := body.Names(network)
	var message [16 + len(network) + len(id)]byte
	copy(message[:], "tidewater1:tx")
	copy(message[16:], slices.Concat(network[:], id[:]))
	key := ed25519.PrivateKey(p.scene.Key(account).Std())
	signature, err := key.Sign(p.scene.Noise("resign", salt), message[:], &ed25519.Options{AddedRandomness: true})
	if err != nil {
		panic(err) // the key is whole and the noise never runs out
	}
	return slices.Concat(body[:len(body)-len(signature)], signature)
}
