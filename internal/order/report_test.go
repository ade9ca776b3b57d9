package order

import (
	"testing"

	"tidewater/protocol"
)

func TestTheNewestTransactionMayYetBeChainedToAnother(t *testing.T) {
	o := New(Params{Lanes: 5})
	a, b, c := o.Add(protocol.Ref{1}), o.Add(protocol.Ref{2}), o.Add(protocol.Ref{3})
	o.Report(0, a, 10)
	if o.ChainsOnly(a, b) {
		t.Fatal("the newest can still be followed by any other")
	}
	o.Report(0, c, 11)
	if o.ChainsOnly(a, b) || !o.ChainsOnly(a, c) {
		t.Fatal("the third follows the first")
	}
	if count := o.ReportChain(1, a, 20, 5); count != 2 || !o.Reported(1, c) || o.Reported(1, b) {
		t.Fatalf("a chain of two gave %d reports", count)
	}
}
