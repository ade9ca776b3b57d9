package budget

import "net/netip"

// Source returns what an address is counted under. One IPv6 host has a whole /64.
func Source(address netip.Addr) netip.Addr {
	if address = address.Unmap(); address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address
}
