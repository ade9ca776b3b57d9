package gateway

import (
	"context"
	"encoding/json"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// batch runs the sends of one JSON-RPC batch side by side. go-ethereum makes a batch's
// calls in turn, and each send waits for its block, so the first send starts them all.
type batch struct {
	*request
	sends map[string]func() (common.Hash, error) // by the transaction's bytes; nil until the first send
}

type batchKey struct{}

// sendParams has the methods that send, and how many parameters each takes at most.
var sendParams = map[string]int{"eth_sendRawTransaction": 1, "eth_sendRawTransactionSync": 2}

// sendsIn returns the transactions that a batch sends.
func sendsIn(body []byte) (sends [][]byte) {
	var calls []json.RawMessage
	_ = json.Unmarshal(body, &calls) // a single call is no batch
	for _, text := range calls {
		var call struct {
			JSONRPC, Method string
			Params          []json.RawMessage
		}
		if json.Unmarshal(text, &call) != nil || call.JSONRPC != "2.0" || len(call.Params) == 0 || len(call.Params) > sendParams[call.Method] {
			continue
		}
		var raw hexutil.Bytes
		if json.Unmarshal(call.Params[0], &raw) == nil {
			sends = append(sends, raw)
		}
	}
	return sends
}

// inBatch returns what send gives for raw, and starts the other sends of the caller's batch.
func inBatch(ctx context.Context, raw []byte, send func(context.Context, []byte) (common.Hash, error)) (common.Hash, error) {
	b, ok := ctx.Value(batchKey{}).(*batch)
	if ok {
		defer b.rest()()
	}
	if ok && b.sends == nil {
		b.sends = map[string]func() (common.Hash, error){}
		for _, other := range sendsIn(b.body) {
			var hash common.Hash
			var err error
			var sending sync.WaitGroup
			sending.Go(func() { hash, err = send(ctx, other) })
			b.sends[string(other)] = func() (common.Hash, error) {
				sending.Wait()
				return hash, err
			}
		}
	}
	if ok && b.sends[string(raw)] != nil {
		return b.sends[string(raw)]()
	}
	return send(ctx, raw)
}
