package protocol

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// PassSize is the length of an encoded Pass.
const PassSize = 1 + 8 + 2*len(PublicKey{}) + 4 + 4 + 8 + len(Signature{})

// PassHeader is the HTTP header in which a post shows a Pass, as text.
const PassHeader = "Tidewater-Pass"

// Quota is what may be sent in a second. Bytes are those of whole transactions and bundles. Neither may be zero.
type Quota struct {
	Calls uint32 `json:"calls"`
	Bytes uint32 `json:"bytes"`
}

// Cost returns how long q takes to pay for so many calls and bytes.
func (q Quota) Cost(calls, bytes float64) time.Duration {
	return time.Duration(max(calls/float64(q.Calls), bytes/float64(q.Bytes)) * float64(time.Second))
}

func (q Quota) append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, q.Calls), q.Bytes)
}

func (r *Reader) quota() Quota {
	q := Quota{r.Uint32(), r.Uint32()}
	if q.Calls == 0 || q.Bytes == 0 {
		r.Fail(errors.New("a quota must allow some calls and some bytes"))
	}
	return q
}

// Pass is an issuer's word that an account may send at a rate. It covers only what the account's key
// has signed, so it is no secret. docs/passes.md has the rules.
type Pass struct {
	// Network is the start of the network's ID.
	Network         [8]byte
	Issuer, Account PublicKey
	Quota           Quota
	Expiry          Stamp
	Signature       Signature
}

// SignPass issues a pass.
func SignPass(network Hash, issuer *PrivateKey, account PublicKey, quota Quota, expiry Stamp) Pass {
	p := Pass{Network: [8]byte(network[:]), Issuer: issuer.Public(), Account: account, Quota: quota, Expiry: expiry}
	p.Signature = issuer.sign(p.message(network))
	return p
}

func (p Pass) appendUnsigned(b []byte) []byte {
	b = append(append(append(append(b, Version), p.Network[:]...), p.Issuer[:]...), p.Account[:]...)
	return binary.BigEndian.AppendUint64(p.Quota.append(b), uint64(p.Expiry))
}

func (p Pass) message(network Hash) []byte {
	return p.appendUnsigned(append(append(make([]byte, 0, PassSize), tagPass[:]...), network[:]...))
}

// Append appends the fields that Reader.Pass reads.
func (p Pass) Append(b []byte) []byte { return append(p.appendUnsigned(b), p.Signature[:]...) }

// Pass reads a pass, and verifies nothing.
func (r *Reader) Pass() Pass {
	if version := r.Uint8(); version != Version {
		r.Fail(fmt.Errorf("a pass has the unknown version %d", version))
	}
	p := Pass{[8]byte(r.fixed(8)), PublicKey(r.Hash()), PublicKey(r.Hash()), r.quota(), Stamp(r.Uint64()), r.Signature()}
	if p.Expiry < 0 || p.Expiry > maxPassExpiry {
		r.Fail(errors.New("a pass must expire by the year 2200"))
	}
	return p
}

var maxPassExpiry = StampOf(time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC))

// Verify checks that p is well formed, and that its issuer signed it for a network. It does not check the expiry, or
// that the network names that issuer. Its errors are *Error.
func (p Pass) Verify(network Hash) error {
	if _, err := decode(p.Append(nil), "pass", (*Reader).Pass); err != nil {
		return err
	}
	if p.Network != [8]byte(network[:]) {
		return Errorf(CodeWrongNetwork, "the pass is for another network")
	}
	if !ed25519.VerifyWithOptions(p.Issuer[:], p.message(network), p.Signature[:], signatureRule) {
		return Errorf(CodeBadSignature, "the pass was not signed by its issuer")
	}
	return nil
}

// AddPass puts a pass that Reader.Pass has read in the batch, which then gives the verdict of its Verify.
func (v *TxVerifier) AddPass(p *Pass) {
	if v.counts = append(v.counts, 1); p.Network != [8]byte(v.network[:]) {
		v.batch.AddVerdict(false)
		return
	}
	v.batch.Add((*[32]byte)(&p.Issuer), p.message(v.network), (*[64]byte)(&p.Signature))
}

// String returns the pass in hex, as tidewater pass prints it.
func (p Pass) String() string { return hex.EncodeToString(p.Append(nil)) }

// ParsePass reads what String gives, and verifies nothing. Its errors are *Error.
func ParsePass(text string) (Pass, error) {
	b, err := hex.DecodeString(strings.TrimSpace(strings.TrimPrefix(text, byteOrderMark)))
	if err != nil || len(b) != PassSize {
		return Pass{}, Errorf(CodeMalformed, "a pass is %d hex digits, as tidewater pass issue prints it", 2*PassSize)
	}
	return decode(b, "pass", (*Reader).Pass)
}

// ShowPass gives a node a pass, for the frames that follow. Send it only to one that has sent Issuers.
type ShowPass struct{ Pass Pass }

// AppendFrame implements Frame.
func (s *ShowPass) AppendFrame(b []byte) []byte { return s.Pass.Append(append(b, byte(KindShowPass))) }
