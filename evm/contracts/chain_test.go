package contracts

import (
	"encoding/json"
	"errors"
	"math/big"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"tidewater/protocol"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func readJSON[T any](path string) (value T) {
	err := json.Unmarshal(must(os.ReadFile(path)), &value)
	return must(value, err)
}

// verifier is the contract on go-ethereum's state transition, in memory and under Osaka's rules.
type verifier struct {
	abi     abi.ABI
	state   *state.StateDB
	address *common.Address
	gas     uint64 // of the whole last transaction
}

var sender = must(crypto.ToECDSA(common.Hash{1}.Bytes()))

func deploy(t testing.TB, g *protocol.Genesis) *verifier {
	return must(construct(t, Deploy(g)[0].Inputs[0]))
}

func construct(t testing.TB, genesis []byte) (*verifier, error) {
	if _, err := os.Stat("build"); err != nil {
		t.Skip("needs the contract: run npm ci and npm run build")
	}
	built := readJSON[struct {
		ABI      abi.ABI
		Bytecode hexutil.Bytes
		Sources  map[string]struct{ Content string }
	}]("build/TidewaterVerifier.json")
	for name, source := range built.Sources {
		if string(must(os.ReadFile(name))) != source.Content {
			t.Fatal(name, "has changed: run npm run build")
		}
	}
	v := &verifier{abi: built.ABI, state: must(state.New(types.EmptyRootHash, state.NewDatabaseForTesting()))}
	_, err := v.transact(append(built.Bytecode, must(v.abi.Pack("", genesis))...))
	v.address = new(crypto.CreateAddress(crypto.PubkeyToAddress(sender.PublicKey), 0))
	return v, err
}

// transact returns a revert's reason as its error, and panics if a transaction fails without one.
func (v *verifier) transact(data []byte) ([]byte, error) {
	rules, zero := params.MainnetChainConfig, new(big.Int)
	signer, nonce := types.LatestSigner(rules), v.state.GetNonce(crypto.PubkeyToAddress(sender.PublicKey))
	tx := types.MustSignNewTx(sender, signer, &types.LegacyTx{Nonce: nonce, To: v.address, Gas: params.MaxTxGas, Data: data})
	block := vm.BlockContext{CanTransfer: core.CanTransfer, Transfer: core.Transfer,
		BlockNumber: rules.GrayGlacierBlock, Time: *rules.OsakaTime, BaseFee: zero, Random: new(common.Hash)}
	result := must(core.ApplyMessage(vm.NewEVM(block, v.state, rules, vm.Config{}), must(core.TransactionToMessage(tx, signer, zero)), nil))
	v.state.Finalise(rules.Rules(block.BlockNumber, true, block.Time))
	if v.gas = result.UsedGas; result.Failed() {
		return nil, errors.New(must(abi.UnpackRevert(result.Revert())))
	}
	return result.ReturnData, nil
}

func (v *verifier) call(method string, inputs ...any) ([]any, error) {
	out, err := v.transact(must(v.abi.Pack(method, inputs...)))
	if err != nil {
		return nil, err
	}
	return must(v.abi.Unpack(method, out)), nil
}

func (v *verifier) invoke(i Invocation) ([]any, error) {
	var inputs []any
	for _, input := range i.Inputs {
		inputs = append(inputs, []byte(input))
	}
	return v.call(i.Method, inputs...)
}

const accepted = ""

func reason(_ any, err error) string {
	if err == nil {
		return accepted
	}
	return err.Error()
}

func (v *verifier) expect(t testing.TB, i Invocation, want string) []any {
	t.Helper()
	out, err := v.invoke(i)
	if got := reason(out, err); got != want {
		t.Fatalf("%s: got %q, want %q", i.Method, got, want)
	}
	return out
}
