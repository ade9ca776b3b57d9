package protocol

import "errors"

// Found is one position with its body, as a node answers a lookup over HTTP.
type Found struct {
	// Transaction is set in format 1, and Call for a call of a bundle.
	Transaction Tx         `json:"transaction,omitempty"`
	Call        *CallProof `json:"call,omitempty"`
	Receipt     *Receipt   `json:"receipt"`
}

// Found returns p.Entries[i] with its body. It hashes all of p, and all of that call's bundle.
func (p *Proven) Found(i int) (*Found, error) {
	receipt, err := p.Receipt(i)
	found := &Found{Transaction: p.Txs[i], Receipt: receipt}
	if call := p.Bodies().Call(i); call.Bundle != nil && err == nil {
		found.Call, err = call.Bundle.ProveCall(call.Index)
	}
	return found, err
}

// VerifyBody checks that f has the body that its receipt names. The caller must also verify the receipt.
func (f *Found) VerifyBody(network Hash) error {
	switch {
	case f.Receipt == nil || (f.Call == nil) == (f.Transaction == nil):
		return errors.New("it needs a receipt, and either a transaction or the proof of a call")
	case f.Call != nil:
		return f.Call.Verify(network, f.Receipt.Entry)
	}
	alone := Proven{Entries: []Entry{f.Receipt.Entry}, Txs: []Tx{f.Transaction}}
	return alone.VerifyBodies(network)
}

// Body returns the account, nonce and payload, once VerifyBody has passed.
func (f *Found) Body() Call {
	if f.Call != nil {
		return f.Call.Call
	}
	return f.Transaction.Call()
}
