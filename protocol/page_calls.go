package protocol

import (
	"encoding/binary"
	"iter"
)

// Call returns what tx asks for, without copying the payload.
func (tx Tx) Call() Call {
	return Call{Account: tx.Account(), Nonce: tx.Nonce(), Payload: tx.Payload()}
}

// All yields each entry of a page with its account, nonce and payload, in
// either format. It copies no payload. The page must have passed VerifyBodies.
// Pages from the client's Follow have.
func (p *Proven) All() iter.Seq2[Entry, Call] {
	return func(yield func(Entry, Call) bool) {
		var packed []byte // the calls that follow the last one
		bodies := p.Bodies()
		for i, entry := range p.Entries {
			var call Call
			if in := bodies.Call(i); in.Bundle == nil {
				call = p.Txs[i].Call()
			} else {
				if !bodies.Continues(i) {
					packed = in.Bundle.callsFrom(in.Index)
				}
				call, packed = in.Bundle.cutCall(packed)
			}
			if !yield(entry, call) {
				return
			}
		}
	}
}

// callsFrom returns b's packed calls, starting at index.
func (b Bundle) callsFrom(index int) []byte {
	packed := b.packedCalls()
	for range index {
		packed = packed[CallOverhead+binary.BigEndian.Uint32(packed[callLength:]):]
	}
	return packed
}
