package budget

import (
	"net/http"
	"net/netip"
)

// AddressOf returns the address of a request's caller.
func AddressOf(r *http.Request) netip.Addr {
	address, _ := netip.ParseAddrPort(r.RemoteAddr) // those that have none count as one
	return address.Addr()
}

// Source returns what an address is counted under. One IPv6 host has a whole /64.
func Source(address netip.Addr) netip.Addr {
	if address = address.Unmap(); address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address
}
