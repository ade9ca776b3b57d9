package traffic

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater/lab/record"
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

// Sign fills in each transaction's Call. Unless a Stream is to sign it, Sign
// also fills in its bytes and names: as a one-call bundle if the workload has
// bundles, in which case Replay fills in replays. The scene's clock must be
// started.
func (p *Plan) Sign(txs []*Tx) (err error) {
	const usualPayload = 128
	payloads := make([]byte, 0, len(txs)*usualPayload)
	for _, tx := range txs {
		var noise rand.PCG
		c, start := tx.content, len(payloads)
		noise.Seed(c.noise, 0)
		size := cmp.Or(int(c.size), int(p.w.PayloadBytes[p.sizes.pick(float64(noise.Uint64()>>11)/(1<<53))][0]))
		if tx.variant.form == overLimit {
			size = p.scene.Genesis.Params.MaxPayload + 1
		}
		payloads = appendNoise(payloads, size, &noise)
		payloads[start] = byte(c.trade)
		tx.Call = protocol.UnsignedCall{Key: p.scene.Key(c.account), Nonce: c.nonce, Payload: slices.Clip(payloads[start:])}
		if tx.Streamed || tx.Kind == record.Replay && p.w.Bundles() {
			continue
		}
		if tx.Body, err = p.sign(tx); err != nil {
			return fmt.Errorf("signing a transaction: %w", err)
		}
		tx.Body, tx.Call.Payload = tx.variant.spoil(tx.Body, &noise), nil
		if form := tx.variant.form; form != truncated && form != garbage {
			tx.ID, tx.Ref = tx.Body.Names(p.scene.Genesis.Network())
		}
	}
	return nil
}

func (p *Plan) sign(tx *Tx) (protocol.Unit, error) {
	network, call := p.scene.Genesis.Network(), tx.Call
	expiry := protocol.StampOf(p.scene.Clock.Wall(0)) + protocol.SpanOf(tx.content.made+p.options.Lifetime)
	switch tx.variant.form {
	case wrongNetwork:
		network[0]++
	case expired:
		expiry -= protocol.SpanOf(p.options.Lifetime + time.Hour)
	case expiryTooFar:
		expiry += protocol.SpanOf(24 * time.Hour)
	case resigned:
		call.Key = p.resigner(tx.content.account, tx.variant.salt)
	}
	if p.w.Bundles() {
		bundle, err := protocol.SignBundle(network, expiry, protocol.ID{}, []protocol.UnsignedCall{call})
		return protocol.Unit(bundle), err
	}
	body, err := protocol.SignTx(network, call.Key, call.Nonce, expiry, call.Payload)
	return protocol.Unit(body), err
}

func appendNoise(b []byte, size int, noise *rand.PCG) []byte {
	end := len(b) + size
	for len(b) < end {
		b = binary.LittleEndian.AppendUint64(b, noise.Uint64())
	}
	return b[:end]
}

func (v variant) spoil(body protocol.Unit, noise *rand.PCG) protocol.Unit {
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

// Resign returns a copy of a valid unit with other valid signatures, which depend on salt. It needs each call's account.
func (p *Plan) Resign(unit protocol.Unit, accounts []scene.Account, salt uint64) protocol.Unit {
	network := p.scene.Genesis.Network()
	if tx := unit.Tx(); tx != nil {
		again, _ := protocol.SignTx(network, p.resigner(accounts[0], salt), tx.Nonce(), tx.Expiry(), tx.Payload()) // it was signed once
		return protocol.Unit(again)
	}
	var calls []protocol.UnsignedCall
	for i, call := range unit.Bundle().Calls() {
		calls = append(calls, protocol.UnsignedCall{Key: p.resigner(accounts[i], salt), Nonce: call.Nonce, Payload: call.Payload})
	}
	header := unit.Bundle().Header()
	after, _ := header.After()
	again, _ := protocol.SignBundle(network, header.Expiry(), after, calls) // likewise
	return protocol.Unit(again)
}

// resigner is an account's key, whose signatures also depend on salt.
func (p *Plan) resigner(account scene.Account, salt uint64) *protocol.PrivateKey {
	key := p.scene.Key(account)
	return key.WithSigner(func(message []byte) protocol.Signature {
		signature, err := ed25519.PrivateKey(key.Std()).Sign(p.scene.Noise("resign", salt), message, &ed25519.Options{AddedRandomness: true})
		if err != nil {
			panic(err) // the key is whole and the noise never runs out
		}
		return protocol.Signature(signature)
	})
}
