package reprieve

import (
	"encoding/binary"
	"slices"
	"testing"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

var maker = protocol.KeyFromSeed([32]byte{1})

func signed(t testing.TB, nonce uint64, calls, size int, urgent bool) protocol.Bundle {
	unsigned := slices.Repeat([]protocol.UnsignedCall{{Key: maker, Nonce: nonce, Payload: make([]byte, size)}}, calls)
	bundle, err := protocol.SignBundle(protocol.Hash{}, advice.Expiry(100*protocol.Second, urgent), protocol.ID{}, unsigned)
	if err != nil {
		t.Fatal(err)
	}
	return bundle
}

func (t *Table) spends(scope uint64, b protocol.Bundle) bool {
	return t.Spend(scope, b, new(b.Header().ID()))
}

func TestOnlyWhatMayRestEarnsPlaces(t *testing.T) {
	for _, test := range []struct {
		calls        int
		urgent, calm bool
		places       uint64
	}{{1, false, false, 2}, {5, false, true, 10}, {1, true, true, 0}, {2, true, true, 4}, {1, true, false, 0}, {2, true, false, 1}, {9, true, false, 4}} {
		table, spent := New(), uint64(0)
		table.Earn(7, test.calm, protocol.Unit(signed(t, 0, test.calls, 0, test.urgent)))
		for table.spends(7, signed(t, spent, 1, 0, true)) {
			spent++
		}
		if spent != test.places {
			t.Errorf("%+v has %d", test, spent)
		}
	}
}

func TestNothingButANewCancelOfItsOwnSpendsAnAccountsPlaces(t *testing.T) {
	table, cancel := New(), signed(t, 1, 1, 0, true)
	table.Earn(7, true, protocol.Unit(signed(t, 0, 1, 0, false)))
	table.spends(7, cancel)
	for name, spent := range map[string]bool{
		"a copy":           table.spends(7, cancel),
		"another scope":    table.spends(8, signed(t, 2, 1, 0, true)),
		"an order":         table.spends(7, signed(t, 3, 1, 0, false)),
		"a long call":      table.spends(7, signed(t, 4, 1, 1000, true)),
		"too many cancels": table.spends(7, signed(t, 5, 2, 0, true)),
	} {
		if spent {
			t.Errorf("%s is reprieved", name)
		}
	}
	if !table.spends(7, signed(t, 6, 1, 0, true)) {
		t.Error("the last place has gone")
	}
}

func fresh(number int) (h holder) {
	binary.BigEndian.PutUint64(h.account[:], uint64(number))
	return h
}

func TestAMakerOutlastsACrowdOfFreshAccounts(t *testing.T) {
	table := New()
	table.Earn(0, true, protocol.Unit(signed(t, 0, 2, 0, false)))
	for number := range 3 * buckets * ways {
		table.credit(fresh(number), placesPerCall)
	}
	if !table.spends(0, signed(t, 1, 1, 0, true)) {
		t.Error("it has lost its places")
	}
}

func BenchmarkEarn(b *testing.B) {
	table, orders := New(), make([]protocol.Unit, 1000)
	for i := range orders {
		orders[i] = protocol.Unit(signed(b, 0, 1, 64, false))
		binary.BigEndian.PutUint64(orders[i][protocol.BundleHeaderSize:], uint64(i))
	}
	for scope := uint64(0); b.Loop(); scope++ {
		table.Earn(scope%500, true, orders...)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(orders)), "ns/order")
}
