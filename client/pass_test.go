package client

import (
	"testing"

	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func TestThePassThatExpiresLastCounts(t *testing.T) {
	c, issuer := &Client{genesis: doortest.Start(t, nil).Genesis}, protocol.GenerateKey()
	until := func(expiry protocol.Stamp) protocol.Pass {
		return protocol.SignPass(c.genesis.Network(), issuer, issuer.Public(), protocol.Quota{Calls: 1, Bytes: 1}, expiry)
	}
	err := c.Carry(until(2), until(3), until(1))
	if held, _ := c.passes.table().Peek(holdingOf(until(3))); err != nil || held.Expiry != 3 {
		t.Errorf("it holds the one that expires at %d (%v)", held.Expiry, err)
	}
}
