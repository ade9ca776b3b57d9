package rollup

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater/protocol"
)

const (
	// MaxTxSize is the size of the largest transaction, in bytes.
	MaxTxSize = 128 << 10

	// A part is partMark, its index, the number of parts, and its bytes. No transaction begins with partMark.
	partMark   = 0x80
	partHeader = 3
)

// ErrUnprotected has go-ethereum's words, which wallets look for.
var ErrUnprotected = errors.New("only replay-protected (EIP-155) transactions allowed over RPC")

// Decode reads a transaction of a kind that the rollup executes. It checks neither the signature nor the chain.
func Decode(raw []byte) (*types.Transaction, error) {
	if len(raw) > MaxTxSize {
		return nil, fmt.Errorf("%w: transaction size %d, limit %d", txpool.ErrOversizedData, len(raw), MaxTxSize)
	}
	tx := new(types.Transaction)
	if err := tx.UnmarshalBinary(raw); err != nil {
		return nil, fmt.Errorf("not an Ethereum transaction: %w", err)
	}
	switch tx.Type() {
	case types.LegacyTxType, types.AccessListTxType, types.DynamicFeeTxType, types.SetCodeTxType:
	default:
		return nil, fmt.Errorf("%w: %d", types.ErrTxTypeNotSupported, tx.Type())
	}
	if !tx.Protected() && (tx.To() != nil || tx.Nonce() > 0) {
		return nil, ErrUnprotected
	}
	return tx, nil
}

// Payloads splits a transaction into payloads of at most maxPayload bytes. Pass
// them all to one Send, with the same account.
func Payloads(raw []byte, maxPayload int) (payloads [][]byte, err error) {
	if len(raw) <= maxPayload {
		return [][]byte{raw}, nil
	}
	room := maxPayload - partHeader
	if len(raw) > room*math.MaxUint8 {
		return nil, fmt.Errorf("the transaction has %d bytes, which is over %d of this network's payloads", len(raw), math.MaxUint8)
	}
	count := (len(raw) + room - 1) / room
	for part := range slices.Chunk(raw, room) {
		payloads = append(payloads, append([]byte{partMark, byte(len(payloads)), byte(count)}, part...))
	}
	return payloads, nil
}

// joiner joins parts that have consecutive positions, one account and one time. So none spans two blocks.
type joiner struct {
	account     protocol.PublicKey
	time        protocol.Stamp
	next, count byte
	raw         []byte
}

// add takes each position in turn, and returns the bytes that it completes, if any.
func (j *joiner) add(entry protocol.Entry, call protocol.Call) []byte {
	payload, before := call.Payload, *j
	*j = joiner{}
	if len(payload) < partHeader || payload[0] != partMark {
		return payload
	}
	index, count := payload[1], payload[2]
	if index == 0 {
		before = joiner{account: call.Account, time: entry.Time, count: count}
	}
	if index != before.next || count != before.count || call.Account != before.account || entry.Time != before.time ||
		index >= count || len(before.raw)+len(payload)-partHeader > MaxTxSize {
		return nil
	}
	before.raw = append(before.raw, payload[partHeader:]...)
	if before.next++; before.next == count {
		return before.raw
	}
	*j = before
	return nil
}
