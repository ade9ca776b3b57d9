package mutual

import (
	"net"
	"net/netip"
	"slices"
	"testing"
)

func TestThePorchEvictsFromTheBusiestSource(t *testing.T) {
	p := porch{limit: 3}
	var evicted []int
	for i, address := range []string{"192.0.2.1:1", "[2001:db8::1]:1", "[2001:db8::2]:1", "[2001:db8::3]:1", "192.0.2.2:1"} {
		p.enter(sourceOf(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address))), func() { evicted = append(evicted, i) })
	}
	if !slices.Equal(evicted, []int{1, 2}) {
		t.Errorf("evicted %v", evicted)
	}
}
