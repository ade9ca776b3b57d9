package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater/evm/rollup"
)

const (
	// longestWait is under viem's timeout of 10 s.
	longestWait = 8 * time.Second
	// shortestSend is how long ethers caches an account's nonce. After a quicker answer it would use the same one again.
	shortestSend = 250 * time.Millisecond
)

type object = map[string]any

// extend returns the JSON fields of one of go-ethereum's types, but for those that it lacks, and more.
func extend(value any, more object) (fields object, err error) {
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &fields); err != nil {
		return nil, err
	}
	maps.DeleteFunc(fields, func(_ string, value any) bool { return value == nil })
	maps.Copy(fields, more)
	return fields, nil
}

// validate makes go-ethereum's checks that need no state. rollup.Decode has checked the type.
func validate(tx *types.Transaction, head *types.Header, chain *rollup.Chain) error {
	return txpool.ValidateTransaction(tx, head, chain.Signer, &txpool.ValidationOptions{
		Config: chain.Config(), Accept: math.MaxUint8, MaxSize: rollup.MaxTxSize, MinTip: new(big.Int),
	})
}

type transactionAPI struct{ g *Gateway }

// SendRawTransaction waits for the outcome, since its answer is the one place where every wallet shows an error.
func (a transactionAPI) SendRawTransaction(ctx context.Context, raw hexutil.Bytes) (common.Hash, error) {
	return inBatch(ctx, raw, a.sendAndWait)
}

// SendRawTransactionSync (EIP-7966) gives the receipt. It waits as long as any send, whatever time the wallet names.
func (a transactionAPI) SendRawTransactionSync(ctx context.Context, raw hexutil.Bytes, _ *json.RawMessage) (object, error) {
	hash, err := a.SendRawTransaction(ctx, raw)
	if err != nil {
		return nil, err
	}
	header, err := a.g.chain.HeaderOfTransaction(hash)
	if header == nil || err != nil {
		return nil, cmp.Or[error](err, noOutcomeYet(hash))
	}
	receipt, err := a.receipt(ctx, header, hash)
	if errors.Is(err, errNoRoom) {
		err = noRoomForReceipt{noOutcomeYet(hash)}
	}
	return receipt, err
}

// noRoomForReceipt has a wallet ask for the receipt later.
type noRoomForReceipt struct{ noOutcomeYet }

func (noRoomForReceipt) Error() string {
	return "the transaction is executed, but the gateway has no room for its receipt now"
}

// noOutcomeYet gives a wallet the hash to wait for.
type noOutcomeYet common.Hash

func (noOutcomeYet) ErrorCode() int   { return 4 }
func (e noOutcomeYet) ErrorData() any { return common.Hash(e) }
func (noOutcomeYet) Error() string {
	return fmt.Sprintf("the gateway has kept the transaction, but has no outcome after %v", longestWait)
}

func (a transactionAPI) sendAndWait(ctx context.Context, raw []byte) (common.Hash, error) {
	soonest := time.Now().Add(shortestSend)
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	tx, err := rollup.Decode(raw)
	if err != nil {
		return common.Hash{}, err
	}
	s, err := a.g.submit(ctx, tx)
	if err == nil {
		select {
		case <-s.done:
			err = s.err
		case <-a.g.running.Done():
			err = unknownBecause(fmt.Errorf("the gateway is stopping: %w", context.Cause(a.g.running)))
		case <-ctx.Done(): // still pending
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				err = a.g.enqueue(s)
			} else {
				err = unknownBecause(errors.New("the caller has hung up"))
			}
		}
	}
	if why, failed := errors.AsType[*failure](err); failed {
		_, unsaved := why.durable()
		err = cmp.Or(unsaved, err)
	}
	if err != nil { // another copy may have been executed
		if header, unread := a.g.chain.HeaderOfTransaction(tx.Hash()); unread != nil {
			return common.Hash{}, unknownBecause(unread)
		} else if header == nil {
			return common.Hash{}, err
		}
	}
	time.Sleep(time.Until(soonest))
	return tx.Hash(), nil
}

// locate returns the header of a transaction's block, or else the transaction if it is pending here, or neither.
func (g *Gateway) locate(hash common.Hash) (header *types.Header, pending *types.Transaction, err error) {
	pending = g.Known(hash) // first, as it may be executed meanwhile
	if header, err = g.byTransaction(hash); header != nil || err != nil {
		return header, nil, err
	}
	return nil, pending, nil
}

// locatePatiently is locate for the calls with which a wallet waits for its transaction.
func (g *Gateway) locatePatiently(ctx context.Context, hash common.Hash) (header *types.Header, pending *types.Transaction, err error) {
	err = outlastLag(ctx, g.Known(hash) != nil, func() (err error) {
		header, pending, err = g.locate(hash)
		return err
	})
	return header, pending, err
}

func (a transactionAPI) GetTransactionByHash(ctx context.Context, hash common.Hash) (object, error) {
	header, pending, err := a.g.locatePatiently(ctx, hash)
	if pending != nil {
		return describe(a.g.chain, pending, nil, 0)
	} else if header == nil || err != nil {
		return nil, err
	}
	tx, index, err := a.g.chain.Transaction(header, hash)
	if err != nil {
		return nil, err
	}
	return describe(a.g.chain, tx, header, index)
}

func (a transactionAPI) GetRawTransactionByHash(ctx context.Context, hash common.Hash) (hexutil.Bytes, error) {
	header, tx, err := a.g.locatePatiently(ctx, hash)
	if header != nil && err == nil {
		tx, _, err = a.g.chain.Transaction(header, hash)
	}
	if tx == nil || err != nil {
		return nil, err
	}
	return tx.MarshalBinary()
}

// GetTransactionReceipt gives null for a transaction that failed, as Ethereum does. An error would end a program that uses ethers.
func (a transactionAPI) GetTransactionReceipt(ctx context.Context, hash common.Hash) (object, error) {
	header, _, err := a.g.locatePatiently(ctx, hash)
	if header == nil || err != nil {
		return nil, err
	}
	return a.receipt(ctx, header, hash)
}

func (a transactionAPI) receipt(ctx context.Context, header *types.Header, hash common.Hash) (object, error) {
	tx, index, err := a.g.chain.Transaction(header, hash)
	if err != nil {
		return nil, err
	}
	receipts, err := a.g.chain.Receipts(header)
	if err == nil {
		err = coverReceipts(ctx, receipts[index])
	}
	if err != nil {
		return nil, err
	}
	return describeReceipt(a.g.chain, tx, receipts[index])
}

// describeReceipt gives a receipt as wallets expect it.
func describeReceipt(chain *rollup.Chain, tx *types.Transaction, receipt *types.Receipt) (object, error) {
	from, err := types.Sender(chain.Signer, tx)
	if err != nil {
		return nil, err
	}
	more := object{"from": from, "to": tx.To(), "type": hexutil.Uint(tx.Type())}
	if tx.To() != nil {
		more["contractAddress"] = nil
	}
	if len(receipt.Logs) == 0 {
		more["logs"] = []any{}
	}
	fields, err := extend(receipt, more)
	delete(fields, "root")
	return fields, err
}

// describe gives a transaction as wallets expect it. header is nil while it is pending.
func describe(chain *rollup.Chain, tx *types.Transaction, header *types.Header, index uint64) (object, error) {
	from, err := types.Sender(chain.Signer, tx)
	if err != nil {
		return nil, err
	}
	more := object{"from": from, "to": tx.To(), "gasPrice": (*hexutil.Big)(tx.GasPrice()), "blockHash": nil, "blockNumber": nil, "blockTimestamp": nil, "transactionIndex": nil}
	if header != nil {
		more["blockHash"], more["blockNumber"], more["transactionIndex"] = header.Hash(), (*hexutil.Big)(header.Number), hexutil.Uint64(index)
		more["blockTimestamp"] = hexutil.Uint64(header.Time)
		more["gasPrice"] = (*hexutil.Big)(new(big.Int).Add(header.BaseFee, tx.EffectiveGasTipValue(header.BaseFee)))
	}
	return extend(tx, more)
}

type statusAPI struct{ g *Gateway }

// GetTransactionStatus says what became of a transaction, and why.
func (a statusAPI) GetTransactionStatus(hash common.Hash) (any, error) {
	switch header, pending, err := a.g.locate(hash); {
	case err != nil:
		return nil, err
	case header != nil:
		return object{"status": "executed"}, nil
	case pending != nil:
		return object{"status": "pending"}, nil
	}
	if why, ok := a.g.failures.Peek(hash); ok {
		return why.durable()
	}
	return object{"status": "unknown"}, nil
}
