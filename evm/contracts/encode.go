// Package contracts makes the inputs of TidewaterVerifier.sol, which is unaudited. See docs/contracts.md.
package contracts

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"tidewater/protocol"
)

// Invocation is a method of the verifier, or "constructor", with its inputs.
type Invocation struct {
	Method string          `json:"method"`
	Inputs []hexutil.Bytes `json:"inputs"`
}

// Deploy makes a verifier, and teaches it the handovers that g has learned.
func Deploy(g *protocol.Genesis) []Invocation {
	all := []Invocation{{"constructor", []hexutil.Bytes{g.AppendIdentity(nil)}}}
	for _, h := range g.Handovers() {
		all = append(append(all, RecordVotes(h.Certificate)...), HandOver(h))
	}
	return all
}

// votesAtOnce is the contract's VOTES_AT_ONCE.
const votesAtOnce = 32

// RecordVotes returns what must precede any use of a certificate, so that each transaction is within
// Ethereum's cap on gas. A small committee needs nothing.
func RecordVotes(c *protocol.Certificate) []Invocation {
	return slices.Repeat([]Invocation{{"recordVotes", []hexutil.Bytes{c.Append(nil)}}}, max(len(c.Votes)-1, 0)/votesAtOnce)
}

// HandOver teaches the verifier the next committee.
func HandOver(h *protocol.Handover) Invocation {
	return Invocation{"handOver", []hexutil.Bytes{h.Append(nil)}}
}

// VerifyCertificate checks a certificate. Its input also suits verifyDoubleCommit.
func VerifyCertificate(c *protocol.Certificate) Invocation {
	return Invocation{"verifyCertificate", []hexutil.Bytes{c.Append(nil)}}
}

// VerifyReceipt checks a receipt of either format. Its first input also suits verifyEntry.
func VerifyReceipt(r *protocol.Receipt) Invocation {
	proof := r.Entry.Append(nil)
	for _, hash := range r.Path {
		proof = append(proof, hash[:]...)
	}
	return Invocation{"verifyReceipt", []hexutil.Bytes{proof, r.Certificate.Append(nil)}}
}

// VerifyCall checks a receipt and its body.
func VerifyCall(f *protocol.Found) Invocation {
	body := []byte(f.Transaction)
	if f.Call != nil {
		body = f.Call.Append(nil)
	}
	return Invocation{"verifyCall", append(VerifyReceipt(f.Receipt).Inputs, body)}
}

// Encode takes the JSON of a genesis, handover, certificate, receipt or lookup. It leaves judging it to the verifier.
func Encode(text []byte) ([]Invocation, error) {
	var has struct{ Operators, Committee, Certificate, Votes, Entry, Receipt, Transaction, Call any }
	if err := json.Unmarshal(text, &has); err != nil {
		return nil, err
	}
	switch {
	case has.Operators != nil:
		g, err := protocol.ParseGenesis(text)
		if err != nil {
			return nil, err
		}
		return Deploy(g), nil
	case has.Committee != nil && has.Certificate != nil:
		return encodeAs(text, HandOver, func(v *protocol.Handover) *protocol.Certificate { return v.Certificate })
	case has.Votes != nil:
		return encodeAs(text, VerifyCertificate, func(v *protocol.Certificate) *protocol.Certificate { return v })
	case has.Entry != nil && has.Certificate != nil:
		return encodeAs(text, VerifyReceipt, func(v *protocol.Receipt) *protocol.Certificate { return v.Certificate })
	case has.Receipt != nil && (has.Transaction == nil) != (has.Call == nil): // with both, one would go unchecked
		return encodeAs(text, VerifyCall, func(v *protocol.Found) *protocol.Certificate { return v.Receipt.Certificate })
	}
	return nil, errors.New("it is not a genesis, handover, certificate or receipt, or the answer to a lookup that succeeded")
}

func encodeAs[T any](text []byte, invoke func(*T) Invocation, certificate func(*T) *protocol.Certificate) ([]Invocation, error) {
	var value T
	if err := json.Unmarshal(text, &value); err != nil {
		return nil, err
	}
	return append(RecordVotes(certificate(&value)), invoke(&value)), nil
}
