package protocol

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
)

// CallProof shows one call of a bundle without the others. With the call's receipt, it proves
// what took that position, and that its account signed it.
type CallProof struct {
	Header BundleHeader
	Index  int
	Call   Call
	// Signature is that of the call's account.
	Signature Signature
	// Path is the call's audit path to the header's root, from the leaf up.
	Path []Hash
}

// ProveCall returns the proof of one call, which shares b's memory. It hashes the whole bundle.
func (b Bundle) ProveCall(index int) (*CallProof, error) {
	p := &CallProof{Header: *b.Header(), Index: index}
	leaves := make([]Hash, p.Header.CallCount())
	if index < 0 || index >= len(leaves) {
		return nil, p.noSuchCall()
	}
	for i, call := range b.Calls() {
		leaves[i] = call.leaf()
		if i == index {
			p.Call = call
		}
	}
	for i := range p.Header.AccountCount() {
		if *b.account(i) == p.Call.Account {
			p.Signature = *b.signature(i)
		}
	}
	p.Path = NewSpan(Edge{}, leaves).Path(uint64(index))
	return p, nil
}

// Verify checks that p shows the call that entry names, and that its account signed it.
// The caller must also verify the entry's receipt.
func (p *CallProof) Verify(network Hash, entry Entry) error {
	if err := p.Header.Validate(network); err != nil {
		return err
	}
	if p.Index < 0 || p.Index >= p.Header.CallCount() {
		return fmt.Errorf("%w: %w", p.noSuchCall(), errProof)
	}
	id := p.Header.ID()
	root, fits := climb(p.Call.leaf(), uint64(p.Index), uint64(p.Header.CallCount()), p.Path)
	if !fits || root != p.Header.root() || entry.Ref != Ref(id) || entry.ID != id.Call(p.Index) {
		return fmt.Errorf("the call is not the one at position %d: %w", entry.Position, errProof)
	}
	if !signedBundle(network, id, &p.Call.Account, &p.Signature) {
		return CodeBadSignature.Err()
	}
	return nil
}

func (p *CallProof) noSuchCall() error {
	return fmt.Errorf("a bundle of %d calls has no call %d", p.Header.CallCount(), p.Index)
}

// Append appends p's binary form to b.
func (p *CallProof) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint16(append(b, p.Header[:]...), uint16(p.Index))
	b = binary.BigEndian.AppendUint64(append(b, p.Call.Account[:]...), p.Call.Nonce)
	b = append(binary.BigEndian.AppendUint32(b, uint32(len(p.Call.Payload))), p.Call.Payload...)
	b = append(b, p.Signature[:]...)
	return appendHashes(binary.BigEndian.AppendUint32(b, uint32(len(p.Path))), p.Path)
}

// DecodeCallProof reads a CallProof that fills b, and keeps b. It verifies nothing.
func DecodeCallProof(b []byte) (*CallProof, error) {
	return decode(b, "proof of a call", (*Reader).callProof)
}

// MarshalText writes p's binary form in lowercase hex.
func (p *CallProof) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p.Append(nil)), nil }

// UnmarshalText reads what MarshalText wrote. It verifies nothing.
func (p *CallProof) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("the proof of a call is not hex: %w", err)
	}
	decoded, err := DecodeCallProof(b)
	if err == nil {
		*p = *decoded
	}
	return err
}

func (r *Reader) callProof() *CallProof {
	p := new(CallProof)
	copy(p.Header[:], r.Bytes(BundleHeaderSize))
	p.Index = int(r.Uint16())
	p.Call = Call{Account: PublicKey(r.Hash()), Nonce: r.Uint64(), Payload: r.Bytes(r.Count(1, MaxPayload))}
	p.Signature = r.Signature()
	p.Path = r.hashes(r.Count(len(Hash{}), bits.Len(MaxBundleCalls-1)))
	return p
}
