package test

import "testing"

func TestADeadPeerHasNoRoundTrip(t *testing.T) {
	network := startNetwork(t)
	shown := func(operator string) bool {
		family := network.scrape(t, 1)["tidewater_peer_rtt_seconds"]
		return family != nil && hasLabel(family, "operator", operator)
	}
	eventually(t, "operator 4 has a round trip", func() bool { return shown("4") })
	network.Kill(4)
	eventually(t, "operator 4 has none, and operator 3 still has", func() bool { return !shown("4") && shown("3") && !shown("1") })
}
