package config

import (
	"fmt"
	"net"
	"strings"

	"github.com/realclientip/realclientip-go"
)

// ParseProxies reads trusted_proxies: addresses and CIDR ranges, parted by commas or spaces.
func ParseProxies(text string) ([]net.IPNet, error) {
	var proxies []net.IPNet
	for item := range strings.FieldsSeq(strings.ReplaceAll(text, ",", " ")) {
		networks, err := realclientip.AddressesAndRangesToIPNets(item)
		if err != nil {
			return nil, fmt.Errorf("trusted_proxies: %q is not an IP address, or a range such as 10.0.0.0/24", item)
		}
		proxies = append(proxies, networks...)
	}
	return proxies, nil
}
