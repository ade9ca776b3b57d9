package config

import (
	"net"
	"strings"
	"testing"
)

func TestTrustedProxiesAreAddressesOrRanges(t *testing.T) {
	proxies, err := ParseProxies(" 10.0.0.0/24,192.0.2.1, fd00::/8 ")
	if err != nil || len(proxies) != 3 || !proxies[0].Contains(net.IP{10, 0, 0, 9}) || proxies[1].String() != "192.0.2.1/32" {
		t.Errorf("got %v, %v", proxies, err)
	}
	for _, bad := range []string{"proxy.example.com", "10.0.0.0/33", "*"} {
		if _, err := ParseProxies("::1," + bad); err == nil || !strings.Contains(err.Error(), `trusted_proxies: "`+bad) {
			t.Errorf("%s: %v", bad, err)
		}
	}
}
