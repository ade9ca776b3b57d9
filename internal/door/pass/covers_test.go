package pass

import (
	"testing"

	"tidewater/protocol"
)

func TestABundleIsCoveredByItsPassOrByAShareOfTheFreePart(t *testing.T) {
	issuer, other := protocol.PublicKey{1}, protocol.PublicKey{2}
	issuers := &protocol.Issuers{Free: protocol.Quota{Calls: 200, Bytes: 100_000}, List: []protocol.Issuer{{Key: issuer, Total: protocol.Quota{Calls: 1000, Bytes: 60_000}}}}
	quota := protocol.Quota{Calls: 100, Bytes: 100_000}
	for _, c := range []struct {
		issuer       protocol.PublicKey
		calls, bytes int
		want         bool
	}{{issuer, 200, 120_000, true}, {issuer, 201, 1, false}, {issuer, 1, 120_001, false}, {other, 40, 20_000, true}, {other, 41, 1, false}} {
		if got := Covers(issuers, 5, protocol.Pass{Issuer: c.issuer, Quota: quota, Expiry: 1}, 1, c.calls, c.bytes); got != c.want {
			t.Errorf("%+v gives %v", c, got)
		}
	}
	if lapsed := (protocol.Pass{Issuer: issuer, Quota: quota, Expiry: 1}); Covers(issuers, 5, lapsed, 2, 41, 1) || !Covers(issuers, 5, lapsed, 2, 40, 1) {
		t.Error("a pass that has lapsed covers more or less than the free part")
	}
	if !Covers(new(protocol.Issuers), 5, protocol.Pass{}, 1, protocol.MaxBundleCalls, protocol.MaxBundleSize) {
		t.Error("a network with no issuers has a limit")
	}
}
