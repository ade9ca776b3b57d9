package protocol_test

import (
	"slices"
	"testing"

	"tidewater/protocol"
)

func packed(tb testing.TB, network protocol.Hash, count int, sizes ...int) (protocol.PackedSubmit, []protocol.Tx) {
	tb.Helper()
	key := protocol.KeyFromSeed([32]byte{1})
	var frame protocol.Submit
	for i := range count {
		tx, err := protocol.SignTx(network, key, uint64(i), protocol.Stamp(i)*protocol.Second, make([]byte, sizes[i%len(sizes)]))
		if err != nil {
			tb.Fatal(err)
		}
		frame.Txs = append(frame.Txs, tx)
	}
	submit, _ := protocol.PeekSubmit(frame.AppendFrame(nil))
	return submit, frame.Txs
}

func TestAFramesIDsAreThoseOfItsTransactions(t *testing.T) {
	network := protocol.Hash{7}
	for _, count := range []int{1, 100} {
		submit, txs := packed(t, network, count, 0, 32, 72, 600, protocol.MaxPayload/2)
		if !slices.EqualFunc(submit.IDs(network), txs, func(id protocol.ID, tx protocol.Tx) bool { return id == tx.ID(network) }) {
			t.Errorf("a frame of %d has other IDs", count)
		}
	}
}

func BenchmarkIDsOf256(b *testing.B) {
	network := protocol.Hash{7}
	submit, txs := packed(b, network, 256, 32, 72, 32, 72, 32, 72, 200)
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			submit.IDs(network)
		}
	})
	b.Run("singly", func(b *testing.B) {
		for b.Loop() {
			for _, tx := range txs {
				tx.ID(network)
			}
		}
	})
}
