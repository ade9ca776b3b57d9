// Package advice holds a client back in an overload: to its allowance, and to its budget for
// resends. It also has the measures of a rate that clients and operators share.
package advice

import "tidewater/protocol"

const (
	// UnitBytes is the longest transaction that counts as one. At about that size, a
	// disk fills its bandwidth as the processors fill theirs.
	UnitBytes = 256
	// UsualBytes is what a quota allows for each call, unless it says otherwise. It covers a bundle of one short call.
	UsualBytes = 2 * UnitBytes
	// AccountLimit is the least rate that one account may send, averaged over about a second.
	AccountLimit = 20_000
	// LightRate is the rate up to which connections count as equally light.
	LightRate = 8
)

// Weigh returns how many transactions one counts as.
func Weigh(tx protocol.Tx) float32 { return max(float32(len(tx))/UnitBytes, 1) }

// WeighCall is Weigh for a bundle's call with so many bytes of payload.
func WeighCall(payload int) float32 { return max(float32(protocol.CallOverhead+payload)/UnitBytes, 1) }

// WeighBundle is Weigh for a whole bundle. It is never more than the sum for its calls.
func WeighBundle(header *protocol.BundleHeader) float32 {
	calls := header.BundleSize() - int64(protocol.BundleHeaderSize+header.AccountCount()*protocol.AccountOverhead)
	return max(float32(header.CallCount()), float32(calls)/UnitBytes)
}

// Share is how much counts against one account's rate.
type Share struct {
	Account protocol.PublicKey
	Weight  float32
}

// ShareOf returns a transaction's share.
func ShareOf(tx protocol.Tx) Share { return Share{tx.Account(), Weigh(tx)} }
