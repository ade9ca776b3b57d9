package rollup

import (
	"bytes"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"tidewater/protocol"
)

var (
	key    = must(crypto.ToECDSA(bytes.Repeat([]byte{1}, 32)))
	config = Config{ChainID: 7, BaseFee: 10, Alloc: types.GenesisAlloc{crypto.PubkeyToAddress(key.PublicKey): {Balance: big.NewInt(1e18)}}}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// signed returns a transfer, after any changes.
func signed(nonce uint64, changes ...func(*types.DynamicFeeTx)) []byte {
	tx := &types.DynamicFeeTx{ChainID: big.NewInt(7), Nonce: nonce, To: &common.Address{1}, Value: common.Big1, Gas: 21000, GasFeeCap: big.NewInt(10)}
	for _, change := range changes {
		change(tx)
	}
	return must(types.MustSignNewTx(key, types.LatestSignerForChainID(tx.ChainID), tx).MarshalBinary())
}

func creating(code []byte, gas uint64) func(*types.DynamicFeeTx) {
	return func(tx *types.DynamicFeeTx) { tx.To, tx.Data, tx.Gas = nil, code, gas }
}

type position struct {
	time    protocol.Stamp
	payload []byte
}

// reader is an executor that a test feeds.
type reader struct {
	executor
	decoder
	t    *testing.T
	seen []Outcome
}

func open(t *testing.T, dir string) *reader {
	return readerOf(t, must(Open(dir, config, protocol.Hash{})))
}

func readerOf(t *testing.T, chain *Chain) *reader {
	r := &reader{t: t}
	r.executor = newExecutor(chain, func(uint64) (bool, error) { return false, nil }, func(p progress) error { return chain.show(p, r) })
	r.decoder = *chain.newDecoder(r, func() seams { return nil })
	return r
}

func (*reader) Known(common.Hash) *types.Transaction { return nil }
func (r *reader) Saved(_ uint64, outcomes []Outcome) { r.seen = append(r.seen, outcomes...) }

func (r *reader) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *reader) read(feed []position, from, end int) { r.check(r.apply(r.items(feed, from, end))) }

func (r *reader) items(feed []position, from, end int) []item {
	return r.decode(func(yield func(protocol.Entry, protocol.Call) bool) {
		for i := from; i < end && yield(protocol.Entry{Position: uint64(i), Time: feed[i].time}, protocol.Call{Payload: feed[i].payload}); i++ {
			continue
		}
	})
}

func (r *reader) finish() *types.Header {
	r.check(r.settle(1 << 62))
	r.check(r.chain.Close())
	return r.chain.CurrentHeader()
}

func replay(t *testing.T, feed []position) (*types.Header, []Outcome) {
	r := open(t, t.TempDir())
	r.read(feed, 0, len(feed))
	return r.finish(), r.seen
}

func TestPagesCertificatesAndRestartsChangeNoHash(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var feed []position
	var now protocol.Stamp
	for nonce := range uint64(150) {
		raw := signed(nonce)
		if nonce >= 50 && nonce < 70 {
			raw = signed(nonce, creating([]byte{0xfe}, params.MaxTxGas)) // burns it all, and so fills blocks
		} else if random.IntN(3) == 0 {
			now += protocol.Stamp(random.IntN(8)) * slotLength / 4
		}
		for _, payload := range append(must(Payloads(raw, 40+random.IntN(100))), [][]byte{raw, []byte("junk"), signed(nonce + 2)}[:random.IntN(4)]...) {
			feed = append(feed, position{now, payload})
		}
	}
	want, outcomes := replay(t, feed)
	if executed := slices.DeleteFunc(outcomes, func(o Outcome) bool { return o.Skipped != nil }); len(executed) != 150 {
		t.Fatalf("%d of 150 were executed", len(executed))
	}
	for range 3 {
		dir := t.TempDir()
		r := open(t, dir)
		for from := 0; from < len(feed); {
			end := min(from+1+random.IntN(12), len(feed))
			r.read(feed, from, end)
			if from = end; random.IntN(20) == 0 {
				r.check(r.chain.Close())
				r = open(t, dir)
				from = int(r.chain.Cursor())
			} else if end < len(feed) {
				r.check(r.settle(feed[end].time - protocol.Stamp(random.IntN(3))*slotLength/4))
			}
		}
		if got := r.finish(); got.Hash() != want.Hash() {
			t.Fatalf("a live reader ends at block %v, %v, and a replay at %v, %v", got.Number, got.Hash(), want.Number, want.Hash())
		}
	}
}

func TestWhatIsInvalidIsSkippedWithItsReasonAndLeavesNoTrace(t *testing.T) {
	unprotected := types.MustSignNewTx(key, types.HomesteadSigner{}, &types.LegacyTx{Nonce: 1, To: &common.Address{}, Gas: 21000, GasPrice: big.NewInt(10)})
	unsigned := types.NewTx(&types.DynamicFeeTx{ChainID: big.NewInt(7)})
	want, _ := replay(t, []position{{0, signed(0)}, {0, nil}, {0, signed(1)}})
	for name, c := range map[string]struct {
		payload []byte
		reason  error // nil if it is not this chain's at all
	}{
		"a repeat":      {signed(0), core.ErrNonceTooLow},
		"a gap":         {signed(2), core.ErrNonceTooHigh},
		"no funds":      {signed(1, func(tx *types.DynamicFeeTx) { tx.Value = big.NewInt(2e18) }), core.ErrInsufficientFunds},
		"a low fee":     {signed(1, func(tx *types.DynamicFeeTx) { tx.GasFeeCap = common.Big1 }), core.ErrFeeCapTooLow},
		"little gas":    {signed(1, func(tx *types.DynamicFeeTx) { tx.Gas = 20000 }), core.ErrIntrinsicGas},
		"too much gas":  {signed(1, func(tx *types.DynamicFeeTx) { tx.Gas = GasLimit }), core.ErrGasLimitTooHigh},
		"no signature":  {must(unsigned.MarshalBinary()), types.ErrInvalidSig},
		"another chain": {signed(1, func(tx *types.DynamicFeeTx) { tx.ChainID = common.Big1 }), nil},
		"no chain":      {must(unprotected.MarshalBinary()), nil},
		"a deposit":     {append([]byte{0x7e}, signed(1)[1:]...), nil},
	} {
		got, outcomes := replay(t, []position{{0, signed(0)}, {0, c.payload}, {0, signed(1)}})
		if got.Hash() != want.Hash() || got.GasUsed != 42000 || !errors.Is(outcomes[1].Skipped, c.reason) {
			t.Errorf("%s: %d gas, block %v and not %v, outcomes %v", name, got.GasUsed, got.Hash(), want.Hash(), outcomes)
		}
	}
}

func TestAContractCanReadAllOfItsBlock(t *testing.T) {
	// BLOCKHASH of 0, COINBASE, TIMESTAMP, NUMBER, PREVRANDAO, GASLIMIT, CHAINID, BASEFEE, BLOBHASH, BLOBBASEFEE
	code := common.FromHex("5f40414243444546485f494a")
	header, _ := replay(t, []position{{0, signed(0)}, {slotLength, signed(1)}, {20 * slotLength, signed(2, creating(code, 1e6))}})
	if header.Number.Int64() != 3 || header.Time != 2 || header.GasUsed == 1e6 {
		t.Fatalf("block %v at %d s used %d gas", header.Number, header.Time, header.GasUsed)
	}
}

func TestAFolderOpensOnlyForItsRollupAndNetwork(t *testing.T) {
	dir, other := t.TempDir(), config
	open(t, dir).finish()
	other.From++
	if _, err := Open(dir, other, protocol.Hash{}); err == nil {
		t.Error("it opened for another rollup")
	}
	if _, err := Open(dir, config, protocol.Hash{1}); err == nil {
		t.Error("it opened for another network")
	}
	open(t, dir).finish()
}

func TestOnlyUnbrokenPartsAreJoined(t *testing.T) {
	parts := must(Payloads([]byte("abcdefgh"), 7))
	first := protocol.Call{Payload: parts[0]}
	var j joiner
	if j.add(protocol.Entry{}, first); string(j.add(protocol.Entry{}, protocol.Call{Payload: parts[1]})) != "abcdefgh" {
		t.Error("two parts were not joined")
	}
	if j.add(protocol.Entry{}, first); j.add(protocol.Entry{Time: 1}, protocol.Call{Payload: parts[1]}) != nil {
		t.Error("parts of two times were joined")
	}
	if j.add(protocol.Entry{}, first); j.add(protocol.Entry{}, protocol.Call{Account: protocol.PublicKey{1}, Payload: parts[1]}) != nil {
		t.Error("parts of two accounts were joined")
	}
	j.add(protocol.Entry{}, first)
	if j.add(protocol.Entry{}, protocol.Call{}); j.add(protocol.Entry{}, protocol.Call{Payload: parts[1]}) != nil {
		t.Error("parts with a position between them were joined")
	}
}

func FuzzATransactionSurvivesItsPartsAfterAnyPayload(f *testing.F) {
	f.Add([]byte{partMark, 0, 2, 9}, signed(0), uint8(20))
	f.Add([]byte{partMark, 0, 0}, signed(0), uint8(3))
	f.Fuzz(func(t *testing.T, before, raw []byte, maxPayload uint8) {
		var j joiner
		_, _ = Decode(j.add(protocol.Entry{}, protocol.Call{Payload: before}))
		payloads, err := Payloads(raw, int(maxPayload))
		if _, invalid := Decode(raw); err != nil || invalid != nil {
			return
		}
		var got []byte
		for _, payload := range payloads {
			if got = j.add(protocol.Entry{}, protocol.Call{Payload: payload}); len(payload) > int(maxPayload) {
				t.Fatalf("a payload has %d bytes", len(payload))
			}
		}
		if !bytes.Equal(got, raw) {
			t.Fatalf("%x became %x", raw, got)
		}
	})
}
