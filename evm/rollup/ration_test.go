package rollup

import (
	"math/big"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater/protocol"
)

type countingSigner struct {
	types.Signer
	recoveries atomic.Int64
}

func (s *countingSigner) Sender(tx *types.Transaction) (common.Address, error) {
	s.recoveries.Add(1)
	return s.Signer.Sender(tx)
}

// junk returns made-up transactions. One signature fits any transaction, each time for another sender.
func junk(count int, carrier func(int) protocol.PublicKey) (calls []protocol.Call) {
	v, r, s := must(Decode(signed(0))).RawSignatureValues()
	for i := range count {
		tx := types.NewTx(&types.DynamicFeeTx{ChainID: big.NewInt(7), Gas: 21001 + uint64(i), GasFeeCap: common.Big32, To: &common.Address{2}, V: v, R: r, S: s})
		calls = append(calls, protocol.Call{Account: carrier(i), Payload: must(tx.MarshalBinary())})
	}
	return calls
}

func oneKey(int) protocol.PublicKey      { return protocol.PublicKey{'j'} }
func freshKeys(i int) protocol.PublicKey { return protocol.PublicKey{'j', byte(i), byte(i >> 8)} }

func carried(carrier byte, nonce uint64, copies int) []protocol.Call {
	return slices.Repeat([]protocol.Call{{Account: protocol.PublicKey{carrier}, Payload: signed(nonce)}}, copies)
}

func openRationed(dir string, from *uint64) (*Chain, error) {
	rationed := config
	rationed.RationFrom = from
	return Open(dir, rationed, protocol.Hash{})
}

// block starts an executor, which makes one block of the calls. It returns how many were executed, and how many signatures were checked.
func block(t *testing.T, dir string, rationFrom *uint64, page int, calls ...[]protocol.Call) (executed int, checks int64) {
	r := readerOf(t, must(openRationed(dir, rationFrom)))
	signer, first := &countingSigner{Signer: r.signer}, r.chain.Cursor()
	r.signer = signer
	for items := range slices.Chunk(r.decode(func(yield func(protocol.Entry, protocol.Call) bool) {
		for i, call := range slices.Concat(calls...) {
			yield(protocol.Entry{Position: first + uint64(i), Time: 1}, call)
		}
	}), page) {
		r.check(r.apply(items))
	}
	r.finish()
	return len(slices.DeleteFunc(r.seen, func(o Outcome) bool { return o.Skipped != nil })), signer.recoveries.Load()
}

func TestJunkCostsFewChecksAndKeepsNoPayerOut(t *testing.T) {
	const count = 4000
	for _, carrier := range []func(int) protocol.PublicKey{oneKey, freshKeys} {
		for _, page := range []int{1, count} {
			dir, from, flood := t.TempDir(), new(uint64), junk(count, carrier)
			block(t, dir, from, page, carried('a', 0, 1), carried('j', 1, 1))
			if executed, checks := block(t, dir, from, page, flood, carried('a', 2, 1), carried('a', 3, 1)); executed != 2 || checks > count/8 {
				t.Errorf("beside %d checks, %d of 2 were executed for a carrier with credit", checks, executed)
			}
			if executed, _ := block(t, dir, from, page, flood, carried('b', 4, 1000), carried('b', 5, 1)); executed != 2 {
				t.Errorf("%d of 2 were executed for a new carrier that sent copies of its first", executed)
			}
		}
	}
}

func TestAChainKeepsItsResultsUntilItsRationBegins(t *testing.T) {
	dir, flood := t.TempDir(), junk(300, freshKeys)
	for round, step := range []struct {
		from     *uint64
		executed int
		refused  *uint64
	}{{nil, 1, new(uint64(300))}, {new(uint64(602)), 1, new(uint64(601))}, {new(uint64(602)), 0, nil}} {
		if executed, _ := block(t, dir, step.from, 100, flood, carried(byte(round), uint64(round), 1)); executed != step.executed {
			t.Fatalf("round %d executed %d", round, executed)
		}
		if _, err := openRationed(dir, step.refused); err == nil || !strings.Contains(err.Error(), "rationFrom") {
			t.Fatalf("after round %d, other rules for what was executed give %v", round, err)
		}
	}
}

func TestAFolderThatTheReleaseTookPastItsRationIsRefused(t *testing.T) {
	for from, refused := range map[uint64]bool{0: true, 5: true, 10: false} {
		dir := t.TempDir()
		block(t, dir, &from, 1, carried('a', 0, 1))
		chain := must(openRationed(dir, &from))
		must(0, chain.db.Put(cursorKey, []byte{7: 10}))
		must(0, chain.Close())
		if chain, err := openRationed(dir, &from); (err != nil) != refused {
			t.Errorf("with a ration from %d, it gives %v", from, err)
		} else if err == nil {
			must(0, chain.Close())
		}
	}
}

func TestCopiesThatComeTogetherCostOneCheck(t *testing.T) {
	if executed, checks := block(t, t.TempDir(), new(uint64), 100, carried('a', 0, 50), carried('b', 0, 50)); executed != 1 || checks != 1 {
		t.Errorf("%d were executed, with %d checks", executed, checks)
	}
}
