package rollup

import (
	"fmt"
	"math/big"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater/internal/knownbug"
)

type countingSigner struct {
	types.Signer
	recoveries atomic.Int64
}

func (s *countingSigner) Sender(tx *types.Transaction) (common.Address, error) {
	s.recoveries.Add(1)
	return s.Signer.Sender(tx)
}

// One signature fits any transaction, each time for another sender, so junk costs its author nothing.
func TestACarrierThatPaysNothingCostsFewRecoveries(t *testing.T) {
	const junk = 1000
	v, r, s := must(Decode(signed(0))).RawSignatureValues()
	var feed []position
	for i := range uint64(junk) {
		tx := types.NewTx(&types.DynamicFeeTx{ChainID: big.NewInt(7), Gas: 21000 + i, GasFeeCap: common.Big32, To: &common.Address{2}, V: v, R: r, S: s})
		feed = append(feed, position{1, must(tx.MarshalBinary())})
	}
	reader := open(t, t.TempDir())
	signer := &countingSigner{Signer: reader.signer}
	reader.signer = signer
	reader.read(append(feed, position{1, signed(0)}), 0, junk+1)
	if used := reader.finish().GasUsed; used != 21000 {
		t.Fatalf("%d gas was paid for, want one transfer's", used)
	}
	var seen error
	if count := signer.recoveries.Load(); count > junk/2 {
		seen = fmt.Errorf("%d senders were recovered for one account's %d unpaid payloads", count, junk)
	}
	knownbug.Always(t, seen)
}
