package grant

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tidewater/protocol"
)

const (
	pointSize    = 65
	maxFieldSize = 1024

	// Authenticator data begins with a hash, the flags and a counter.
	flagsOffset          = 32
	minAuthenticatorData = 37
	presentAndVerified   = 0x01 | 0x04
)

// passkeyProof is a WebAuthn assertion, with the key that made it.
type passkeyProof struct{ point, authenticatorData, clientData, signature []byte }

func readPasskey(r *protocol.Reader) (owner protocol.PublicKey, _ passkeyProof) {
	field := func() []byte { return r.Bytes(r.Count(1, maxFieldSize)) }
	p := passkeyProof{r.Bytes(pointSize), field(), field(), field()}
	return sha256.Sum256(append([]byte(tagOwner), p.point...)), p
}

func (p passkeyProof) verify(venue Venue, m *Message) error {
	var client struct {
		Type, Challenge, Origin string
		CrossOrigin             bool
	}
	switch {
	case json.Unmarshal(p.clientData, &client) != nil || client.Type != "webauthn.get" || len(p.authenticatorData) < minAuthenticatorData:
		return errors.New("the proof is not a WebAuthn assertion")
	case client.Challenge != challenge(venue, m):
		return errSignature
	case !slices.Contains(venue.Origins, client.Origin):
		return fmt.Errorf("the venue takes no passkeys from %q", client.Origin)
	case client.CrossOrigin:
		return errors.New("the passkey signed in another site's frame")
	case p.authenticatorData[flagsOffset]&presentAndVerified != presentAndVerified:
		return errors.New("the passkey did not verify its user")
	}
	clientHash := sha256.Sum256(p.clientData)
	signed := sha256.Sum256(slices.Concat(p.authenticatorData, clientHash[:]))
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), p.point)
	if err != nil || !ecdsa.VerifyASN1(key, signed[:], p.signature) {
		return errSignature
	}
	return nil
}

// challenge returns what a passkey signs, as a browser writes it.
func challenge(venue Venue, m *Message) string {
	hash := sha256.Sum256(slices.Concat(m.head(), venue.Network[:], []byte(venue.Name)))
	return base64.RawURLEncoding.EncodeToString(hash[:])
}
