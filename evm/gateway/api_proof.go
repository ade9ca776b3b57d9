package gateway

import (
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/ethereum/go-ethereum/trie/trienode"
)

// GetProof proves an account and some of its slots against a block's state root (EIP-1186).
func (a stateAPI) GetProof(address common.Address, slots []slot, at *rpc.BlockNumberOrHash) (object, error) {
	if len(slots) > maxSlots {
		return nil, invalidParams{fmt.Errorf("ask for at most %d slots", maxSlots)}
	}
	return read(a.g.view, at, func(db *state.StateDB, header *types.Header) (object, error) {
		accounts, err := db.Database().OpenTrie(header.Root)
		if err != nil {
			return nil, err
		}
		accountProof, err := prove(accounts, address[:])
		if err != nil {
			return nil, err
		}
		root := db.GetStorageRoot(address)
		storage, err := db.Database().OpenStorageTrie(header.Root, address, root, accounts)
		proofs := make([]object, len(slots))
		for i := 0; i < len(slots) && err == nil; i++ {
			key := slots[i].key
			proofs[i] = object{"key": slots[i].echo(), "value": (*hexutil.Big)(db.GetState(address, key).Big())}
			proofs[i]["proof"], err = prove(storage, key[:])
		}
		return object{
			"address": address, "balance": (*hexutil.U256)(db.GetBalance(address)), "nonce": hexutil.Uint64(db.GetNonce(address)),
			"codeHash": db.GetCodeHash(address), "storageHash": root, "accountProof": accountProof, "storageProof": proofs,
		}, err
	})
}

func prove(trie state.Trie, key []byte) ([]hexutil.Bytes, error) {
	var nodes trienode.ProofList
	err := trie.Prove(crypto.Keccak256(key), &nodes)
	proof := make([]hexutil.Bytes, len(nodes))
	for i, node := range nodes {
		proof[i] = hexutil.Bytes(node)
	}
	return proof, err
}

// slot is a storage key, which may leave out its leading zeros and its 0x.
type slot struct {
	key   common.Hash
	short bool
}

func (s *slot) UnmarshalText(text []byte) error {
	digits := strings.TrimPrefix(strings.ToLower(string(text)), "0x")
	if s.key.UnmarshalText(fmt.Appendf(nil, "0x%064s", digits)) != nil {
		return fmt.Errorf("a storage key must be up to 32 bytes in hex, and not %.80q", text)
	}
	s.short = len(digits) < 2*common.HashLength-1
	return nil
}

// echo gives a short key back as a number.
func (s slot) echo() any {
	if s.short {
		return (*hexutil.Big)(s.key.Big())
	}
	return s.key
}
