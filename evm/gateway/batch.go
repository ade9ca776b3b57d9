package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
)

// batch runs the sends of one JSON-RPC batch side by side. go-ethereum makes a batch's
// calls in turn, and each send waits for its block, so the first send starts them all.
type batch struct {
	*request
	ctx   context.Context                        //nolint:containedctx // The sends outlast the call that starts them.
	sends map[string]func() (common.Hash, error) // by the transaction's bytes; nil until the first send
	kept  int                                    // the room that the answers so far take
}

type batchKey struct{}

// describedBytes is about what the JSON of a receipt or a transaction takes, besides its logs or data.
const describedBytes = 1 << 10

// These have go-ethereum's words.
var (
	timedOut = object{"code": -32002, "message": "request timed out"}
	tooLarge = object{"code": -32003, "message": "response too large"}
)

var noRoom = object{"code": limitExceeded, "message": errNoRoom.Error()}

// serve gives server each call as a batch of its own, and holds room for the answers so far.
// go-ethereum would keep them unseen until the last, also while the request rests.
func (b *batch) serve(server http.Handler, head *http.Request) *reply {
	var calls []json.RawMessage
	if json.Unmarshal(b.body, &calls) != nil || len(calls) < 2 || len(calls) > maxBatch {
		return ask(server, head, b.body)
	}
	if timeout, limited := rpc.ContextRequestTimeout(head.Context()); limited {
		ctx, cancel := context.WithTimeout(head.Context(), timeout)
		defer cancel()
		head = head.WithContext(ctx)
	}
	all, separator := &reply{status: http.StatusOK}, "["
	for _, call := range calls {
		var text []byte
		alone, refusal, taken := slices.Concat([]byte("["), call, []byte("]")), tooLarge, len(b.undo)
		// A send that has begun may execute, so it always gets its outcome.
		begun := b.sends != nil && len(sendsIn(alone)) > 0
		if head.Context().Err() == nil && (begun || all.Len() <= maxResponseBytes && b.crowdedOut == nil) {
			one := ask(server, head, alone)
			if one.status != http.StatusOK {
				return one
			}
			all.header, text, refusal = one.header, bytes.Trim(one.Bytes(), "[]\n"), nil
		}
		if head.Context().Err() != nil {
			refusal = timedOut
		}
		if b.cover(2*(all.Len()+len(text))) != nil { // a buffer grows by doubling
			if b.sends == nil {
				return all
			}
			if len(sendsIn(alone)) == 0 {
				b.undoFrom(taken)
				text, refusal = nil, noRoom
			}
		}
		var named struct{ ID json.RawMessage }
		if len(text) == 0 && refusal != nil && json.Unmarshal(call, &named) == nil && named.ID != nil {
			text = encode(object{"id": named.ID, "error": refusal})
		}
		if len(text) > 0 {
			all.WriteString(separator)
			all.Write(text)
			separator, b.kept = ",", 2*all.Len()
		}
	}
	if all.Len() > 0 {
		all.WriteString("]\n")
	}
	return all
}

// coverAnswer holds room for an answer of so many bytes that is still being made, and for its copies.
func coverAnswer(ctx context.Context, bytes int) error {
	if b, ok := ctx.Value(batchKey{}).(*batch); ok {
		return b.cover(b.kept + copiesKept*bytes)
	}
	return nil
}

// coverReceipts is coverAnswer for the JSON of receipts.
func coverReceipts(ctx context.Context, receipts ...*types.Receipt) error {
	size := 0
	for _, receipt := range receipts {
		size += describedBytes
		for _, log := range receipt.Logs {
			size += logBytes + 2*len(log.Data)
		}
	}
	return coverAnswer(ctx, size)
}

// coverTransactions is coverAnswer for the JSON of transactions.
func coverTransactions(ctx context.Context, txs ...*types.Transaction) error {
	size := 0
	for _, tx := range txs {
		size += describedBytes + 2*int(tx.Size())
	}
	return coverAnswer(ctx, size)
}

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
			sending.Go(func() { hash, err = send(b.ctx, other) })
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
