package rollup_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/eth/filters"
	"github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/holiman/uint256"

	"tidewater/evm/rollup"
	"tidewater/protocol"
)

// reference starts go-ethereum itself on a copy of a venue's folder. It opens no socket.
func (v *venue) reference() *rpc.Client {
	home := v.t.TempDir()
	must(0, v.chain.Close())
	must(0, os.CopyFS(filepath.Join(home, "geth", "chaindata"), os.DirFS(v.dir)))
	v.open()
	stack := must(node.New(&node.Config{Name: "geth", DataDir: home, P2P: p2p.Config{NoDiscovery: true, NoDial: true}}))
	v.t.Cleanup(func() { stack.Close() })
	config := ethconfig.Defaults
	config.NetworkId, config.SyncMode, config.StateScheme, config.NoPruning, config.LogNoHistory = 7, ethconfig.FullSync, rawdb.HashScheme, true, true
	config.SnapshotCache, config.DatabaseCache, config.TrieCleanCache, config.EthDiscoveryURLs, config.SnapDiscoveryURLs = 0, 16, 16, []string{}, []string{}
	backend := must(eth.New(stack, &config))
	stack.RegisterAPIs([]rpc.API{{Namespace: "eth", Service: filters.NewFilterAPI(filters.NewFilterSystem(backend.APIBackend, filters.Config{}))}})
	must(0, stack.Start())
	for began := time.Now(); !backend.BlockChain().TxIndexDone() && time.Since(began) < time.Minute; {
		time.Sleep(10 * time.Millisecond)
	}
	return stack.Attach()
}

// history gives a venue three blocks with every kind of transaction, and returns the names that requests use.
func (v *venue) history() *strings.Replacer {
	key, payee, price := wallet(0), common.Address{1}, big.NewInt(13)
	from, chainID := crypto.PubkeyToAddress(key.PublicKey), big.NewInt(7)
	contract := crypto.CreateAddress(from, 0)
	const code = "3a34553448" + "5f5fa200" // slot[value] = the price of gas, and a log with the base fee and the value as its topics
	authorization := must(types.SignSetCode(wallet(1), types.SetCodeAuthorization{Address: contract}))
	var names []string
	for _, block := range [][]types.TxData{
		{&types.DynamicFeeTx{Gas: 1e5, GasFeeCap: price, Data: common.FromHex("68" + code + "5f5260096017f3")}},
		{
			&types.LegacyTx{Nonce: 1, To: &payee, Gas: 1e5, GasPrice: price, Value: common.Big1},
			&types.AccessListTx{Nonce: 2, To: &contract, Gas: 1e5, GasPrice: price, Value: common.Big1, AccessList: types.AccessList{{Address: payee, StorageKeys: []common.Hash{{}}}}},
			&types.DynamicFeeTx{Nonce: 3, To: &contract, Gas: 1e5, GasFeeCap: price, GasTipCap: common.Big1, Value: common.Big2},
		},
		{
			&types.SetCodeTx{ChainID: uint256.MustFromBig(chainID), Nonce: 4, To: payee, Gas: 1e5, GasFeeCap: uint256.MustFromBig(price), AuthList: []types.SetCodeAuthorization{authorization}},
			&types.DynamicFeeTx{Nonce: 5, Gas: 1e5, GasFeeCap: price, Data: common.FromHex("5f5ffd")},
		},
	} {
		var calls []protocol.Call
		for _, data := range block {
			tx := types.MustSignNewTx(key, v.chain.Signer, data)
			calls, names = append(calls, protocol.Call{Payload: must(tx.MarshalBinary())}), append(names, fmt.Sprintf("$tx%d", tx.Nonce()), tx.Hash().Hex())
		}
		v.block(calls)
	}
	for name, tx := range map[string]*types.Transaction{
		"$otherChain":  types.MustSignNewTx(key, types.NewEIP155Signer(common.Big1), &types.LegacyTx{Nonce: 6, To: &payee, Gas: 1e5, GasPrice: price}),
		"$unprotected": types.MustSignNewTx(key, types.HomesteadSigner{}, &types.LegacyTx{Nonce: 6, To: &payee, Gas: 1e5, GasPrice: price}),
		"$tooLarge":    v.transfer(0, 6, 1, rollup.MaxTxSize),
		"$tooDear":     types.MustSignNewTx(key, v.chain.Signer, &types.LegacyTx{Nonce: 6, To: &payee, Gas: 1e6, GasPrice: big.NewInt(1e6)}),
		"$tooLate":     types.MustSignNewTx(key, v.chain.Signer, &types.LegacyTx{To: &payee, Gas: 1e5, GasPrice: price}),
	} {
		names = append(names, name, hexutil.Encode(must(tx.MarshalBinary())))
	}
	return strings.NewReplacer(append(names, "$from", from.Hex(), "$contract", contract.Hex(), "$payee", payee.Hex(), "$block", must(v.chain.Header(2)).Hash().Hex(),
		"$one", common.BigToHash(common.Big1).Hex(), "$fee", common.BigToHash(big.NewInt(7)).Hex(), "$authorization", string(must(json.Marshal(authorization))))...)
}

// answer is a result, or else an error's code and data, with its message.
type answer struct {
	Result, Data any
	Code         int
	Message      string
}

func ask(client *rpc.Client, request string) (a answer) {
	method, text, _ := strings.Cut(request, " ")
	var params []any
	must(0, json.Unmarshal([]byte("["+text+"]"), &params))
	if err := client.Call(&a.Result, method, params...); err != nil {
		a.Message = err.Error()
		if coded, ok := errors.AsType[rpc.Error](err); ok {
			a.Code = coded.ErrorCode()
		}
		if detailed, ok := errors.AsType[rpc.DataError](err); ok {
			a.Data = detailed.ErrorData()
		}
	}
	return a
}

// matches needs the words of an error only where its code does not tell wallets its kind.
func (a answer) matches(want answer) bool {
	return reflect.DeepEqual(a.Result, want.Result) && reflect.DeepEqual(a.Data, want.Data) && a.Code == want.Code && (a.Code != -32000 || strings.Contains(want.Message, a.Message))
}

func TestTheGatewayAnswersAsGoEthereumDoes(t *testing.T) {
	v := newVenue(t)
	names := v.history()
	reference := v.reference()
	for line := range strings.Lines(string(must(os.ReadFile("testdata/requests.txt")))) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		request := names.Replace(line)
		if got, want := ask(v.rpc.Client(), request), ask(reference, request); !got.matches(want) {
			t.Errorf("%s\n gives %s\nand not %s", line, must(json.Marshal(got)), must(json.Marshal(want)))
		}
	}
	const newFilter = `eth_newFilter {"fromBlock":"0x1"}`
	own, other := ask(v.rpc.Client(), newFilter).Result, ask(reference, newFilter).Result
	for _, format := range []string{"eth_getFilterLogs %q", "eth_getFilterChanges %q", "eth_uninstallFilter %q"} {
		if got, want := ask(v.rpc.Client(), fmt.Sprintf(format, own)), ask(reference, fmt.Sprintf(format, other)); !got.matches(want) {
			t.Errorf("%s gives %v, and not %v", format, got, want)
		}
	}
	if err := v.chain.Queue().Sync(); err != nil {
		t.Errorf("a request has stopped the executor: %v", err)
	}
}
