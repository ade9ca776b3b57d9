package replica

import (
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

func TestOnlyAnOperatorsOwnSignaturesMarkItAsForked(t *testing.T) {
	b := newBench(t)
	forked := func(operator int) bool { return b.standing.PassedOver(operator) > 0 }
	evidence := func(signers ...int) []byte {
		var headers []lane.Header
		for i, signer := range signers {
			header := lane.Header{Lane: 3, Height: 7, Frontier: protocol.Stamp(i), Acks: make([]uint64, b.Genesis.N())}
			headers = append(headers, lane.Sign(b.Genesis, keyOf(signer), header, nil).Header)
		}
		return (&lane.Fork{Low: headers[0], High: headers[1]}).Append([]byte{tagFork})
	}
	for _, forged := range [][]byte{evidence(3, 5), evidence(5, 3)} {
		if _, err := b.Decode(5, forged); err == nil {
			t.Fatal("forged evidence was taken")
		}
	}
	if forked(3) {
		t.Fatal("forged evidence was charged")
	}
	if b.deliver(5, evidence(3, 3)); !forked(3) || forked(5) {
		t.Fatal("the evidence did not mark its signer alone")
	}
	b.now.Since += time.Hour
	b.lanes.SetTime(lane.Time{Since: b.now.Since})
	if b.deliver(5, evidence(3, 3)); forked(3) {
		t.Fatal("the term did not end, or old evidence renewed it")
	}
}
