// Package rollup executes a Tidewater feed as an Ethereum chain. Its blocks are a function of the
// Config and the feed's entries, so all copies reach the same hashes.
//
// # Payloads
//
// A payload is a signed Ethereum transaction, from any Tidewater account. The rollup ignores everything but
// transactions of types 0, 1, 2 and 4 that have its chain's ID and at most [MaxTxSize] bytes.
// From the Config's KeylessFrom on, it also takes keyless deployments: those that name no chain, have nonce 0 and create a contract.
// It ignores the deposit type 0x7e because that is unsigned, and anyone can write to the feed.
//
// A transaction that exceeds the network's max_payload goes in parts, which [Payloads] makes. A part is the byte 0x80,
// its index from 0, the number of parts, and its bytes. Parts count only at consecutive positions, with one account
// and one time, so put them in one Send. The rollup ignores an incomplete set.
//
// # Blocks
//
// The EVM of Osaka executes transactions in the feed's order. An invalid one is skipped, and changes nothing.
// That includes a repeat, and a nonce that comes too early. One that reverts is in the block, and pays.
//
// A block holds the entries whose times lie in one tenth of a second. A
// certificate's time tells a live executor that the tenth is over. A block ends early
// when less than 2^24 gas of its [GasLimit] is left. If nothing was executed,
// there is no block.
//
// A header's timestamp is its entries' time in whole seconds. Its extraData is the position after its last entry,
// in 8 bytes, big-endian. PREVRANDAO is zero, and no system contract is called.
//
// # The ration
//
// Junk costs its sender nothing, and an executor a signature check. So each Tidewater account
// has credit. It gains a check for each 3,000 gas of a transaction that it carries, which is the price of ECRECOVER,
// up to 1,024 checks. A transaction that is checked and skipped takes one, or else counts as unpaid.
// A repeat of a transaction of the same block needs no check. Each epoch of the network begins with no credit and no unpaid checks.
//
// Let n be a block's unpaid checks so far, divided by 16 and rounded down. If a transaction's account has no credit, it is
// checked only if Keccak-256 of its last entry's position and time, in 8 bytes each, big-endian, begins with n zero bits.
// Otherwise it is skipped with [ErrUnchecked].
//
// The ration holds for positions that were ordered under edition 7 of the network's rules or a later one,
// and as the Config's RationFrom and RationOnlyFrom say. Credit also lapses at each of those two.
package rollup

import (
	"encoding/binary"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"tidewater/protocol"
)

// GasLimit is every block's gas limit. It does not limit the rate, because a
// new block follows a full block at once.
const GasLimit = 100_000_000

// Config defines a rollup. All of it but the optional positions counts in the hash of block 0.
type Config struct {
	// ChainID tells apart the rollups that share a network.
	ChainID uint64 `json:"chainId"`
	// From is the first position of the feed that is executed. The rollup ignores
	// earlier positions.
	From uint64 `json:"from"`
	// RationFrom, if not nil, is a position from which junk is rationed, whatever the network's edition.
	// It changes nothing before that. Only a chain that adopted it before edition 7 needs it.
	RationFrom *uint64 `json:"rationFrom,omitempty"`
	// RationOnlyFrom, if not nil, says that nothing before it is rationed, and all from it on. It is for an executor
	// that cannot follow the edition, and must be a position that an executor's error or log gave.
	RationOnlyFrom *uint64 `json:"rationOnlyFrom,omitempty"`
	// RationOnlyCheck is what that error or log gave beside it. A folder takes no new RationOnlyFrom without it.
	RationOnlyCheck string `json:"rationOnlyCheck,omitempty"`
	// KeylessFrom, if not nil, is the position from which keyless deployments are executed.
	// Executors that have not reached it may adopt it one at a time.
	KeylessFrom *uint64 `json:"keylessFrom,omitempty"`
	// BaseFee is the price of gas in wei. It is burnt, and tips go to FeeRecipient.
	BaseFee      uint64             `json:"baseFee"`
	FeeRecipient common.Address     `json:"feeRecipient"`
	Alloc        types.GenesisAlloc `json:"alloc"`

	digest [32]byte // of its file
	slip   error    // in its file
}

// position returns the first executed position from a named one on, or never.
func (c Config) position(named *uint64) uint64 {
	if named == nil {
		return never
	}
	return max(*named, c.From)
}

// genesis pins the rules to Osaka, so that a newer go-ethereum changes no hash.
func (c Config) genesis(network protocol.Hash) *core.Genesis {
	block, time := new(big.Int), new(uint64)
	return &core.Genesis{
		Config: &params.ChainConfig{
			ChainID:        new(big.Int).SetUint64(c.ChainID),
			HomesteadBlock: block, EIP150Block: block, EIP155Block: block, EIP158Block: block,
			ByzantiumBlock: block, ConstantinopleBlock: block, PetersburgBlock: block, IstanbulBlock: block,
			BerlinBlock: block, LondonBlock: block, TerminalTotalDifficulty: block,
			ShanghaiTime: time, CancunTime: time, PragueTime: time, OsakaTime: time,
			BlobScheduleConfig: &params.BlobScheduleConfig{Cancun: params.DefaultCancunBlobConfig, Prague: params.DefaultPragueBlobConfig},
		},
		ExtraData:  binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(network[:], c.ChainID), c.From),
		GasLimit:   GasLimit,
		BaseFee:    new(big.Int).SetUint64(c.BaseFee),
		Difficulty: new(big.Int),
		Coinbase:   c.FeeRecipient,
		Alloc:      c.Alloc,
	}
}
