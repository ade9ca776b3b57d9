package grant

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater/protocol"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type vector struct {
	Name, Secret, Payload string
	Owner, Key            protocol.PublicKey
	ExpiryMs              uint64 `json:"expiry_ms"`
}

func (v vector) bytes() []byte { return must(hex.DecodeString(v.Payload)) }

func (v vector) says(m *Message) bool {
	return m.Owner == v.Owner && m.Key == v.Key && m.expiryMs() == v.ExpiryMs
}

// The valid vectors were signed by ethers, and by Chromium's virtual authenticator.
var vectors = func() (file struct {
	Venue          Venue
	Valid, Invalid []vector
}) {
	err := json.Unmarshal(must(os.ReadFile("testdata/grants.json")), &file)
	return must(file, err)
}()

func check(venue Venue, payload []byte) (*Message, error) {
	m, err := Parse(payload)
	if err != nil {
		return nil, err
	}
	return m, m.Verify(venue)
}

func TestVectors(t *testing.T) {
	for _, v := range vectors.Valid {
		if m, err := check(vectors.Venue, v.bytes()); err != nil || !v.says(m) {
			t.Errorf("%s: got %v and %v", v.Name, m, err)
		}
	}
	for _, v := range vectors.Invalid {
		if _, err := check(vectors.Venue, v.bytes()); err == nil {
			t.Errorf("%s: accepted", v.Name)
		}
	}
}

func TestASignatureHoldsForOneNetworkAndVenue(t *testing.T) {
	moved, renamed := vectors.Venue, vectors.Venue
	moved.Network[31]++
	renamed.Name += "2"
	for _, v := range vectors.Valid {
		for _, venue := range []Venue{moved, renamed} {
			if _, err := check(venue, v.bytes()); err == nil {
				t.Errorf("%s: accepted by %v", v.Name, venue)
			}
		}
	}
}

func TestEveryByteCounts(t *testing.T) {
	for _, v := range vectors.Valid {
		for i := range v.bytes() {
			changed := v.bytes()
			changed[i] ^= 4
			for _, payload := range [][]byte{changed, changed[:i]} {
				if _, err := check(vectors.Venue, payload); err == nil {
					t.Errorf("%s: accepted %d bytes, with byte %d changed", v.Name, len(payload), i)
				}
			}
		}
	}
}

func TestAWellSignedAssertionMustStillBeTheRightKind(t *testing.T) {
	key, m := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), &Message{Expiry: protocol.Second}
	venue := Venue{Origins: []string{"https://a.example"}}
	for _, c := range []struct {
		flags        byte
		client, want string
	}{
		{5, `"type":"webauthn.get","origin":"https://a.example"`, "<nil>"},
		{29, `"type":"webauthn.get","origin":"https:\/\/a.example","crossOrigin":false,"other":1`, "<nil>"},
		{1, `"type":"webauthn.get","origin":"https://a.example"`, "did not verify"},
		{4, `"type":"webauthn.get","origin":"https://a.example"`, "did not verify"},
		{5, `"type":"webauthn.create","origin":"https://a.example"`, "not a WebAuthn assertion"},
		{5, `"type":"webauthn.get","origin":"https://blog.a.example"`, "takes no passkeys from"},
		{5, `"type":"webauthn.get","origin":"https://a.example","crossOrigin":true`, "frame"},
	} {
		data, client := make([]byte, minAuthenticatorData), fmt.Appendf(nil, `{%s,"challenge":%q}`, c.client, challenge(venue, m))
		data[flagsOffset] = c.flags
		clientHash := sha256.Sum256(client)
		signed := sha256.Sum256(slices.Concat(data, clientHash[:]))
		payload := append(head(m, schemePasskey), must(key.PublicKey.Bytes())...)
		for _, field := range [][]byte{data, client, must(ecdsa.SignASN1(rand.Reader, key, signed[:]))} {
			payload = append(binary.BigEndian.AppendUint32(payload, uint32(len(field))), field...)
		}
		if _, err := check(venue, payload); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("flags %d and %s: got %v, want %s", c.flags, c.client, err, c.want)
		}
	}
}

func FuzzOnlyWhatAnOwnerSignedVerifies(f *testing.F) {
	for _, v := range slices.Concat(vectors.Valid, vectors.Invalid) {
		f.Add(v.bytes())
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		m, err := check(vectors.Venue, payload)
		if err == nil && !slices.ContainsFunc(vectors.Valid, func(v vector) bool { return v.says(m) }) {
			t.Fatalf("accepted %v", m)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	for _, v := range vectors.Valid {
		b.Run(v.Name, func(b *testing.B) {
			for payload := v.bytes(); b.Loop(); {
				must(check(vectors.Venue, payload))
			}
		})
	}
}
