package test

import (
	"errors"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// A call that one operator lists and a dead one still could holds the horizon, until the others relay it.
func TestUnpaidCallsBesideADeadOperatorHoldUpNoProofOfNever(t *testing.T) {
	t.Parallel()
	issuer := protocol.GenerateKey().Public().String()
	n := startNetworkWith(t, localnet.Options{Operators: 5}, func(local *localnet.Network) {
		(&network{Network: local}).nameIssuers(t, issuer, 0, 1, 2, 3, 4)
	})
	n.awaitIssuer(t, issuer)
	n.Kill(4)
	stranger, err := client.Dial(within(t), client.Config{Genesis: n.Genesis, IgnoreAdvice: true})
	must(t, err)
	defer stranger.Close()
	sign := func(life protocol.Stamp) protocol.Bundle {
		bundle, err := protocol.SignBundle(n.Genesis.Network(), stranger.Now()+life, protocol.ID{}, []protocol.UnsignedCall{{Key: protocol.GenerateKey()}})
		must(t, err)
		return bundle
	}
	// This ends before the dead lane is given up, after protocol.LanePatience.
	unsent, outcome := sign(5*protocol.Second).Header().ID(), make(chan error, 1)
	go func() { _, err := stranger.Await(within(t), unsent); outcome <- err }()
	// Each operator gets other calls, and so has no room in its free part for its peers'.
	for i := 0; len(outcome) == 0; i++ {
		must(t, stranger.Send(client.Batch{Bundle: sign(2 * protocol.Second), To: []int{i % 4}}))
		time.Sleep(4 * time.Millisecond)
	}
	if err := <-outcome; !errors.Is(err, client.ErrNever) {
		t.Fatalf("a call that was never sent has no proof of that: %v", err)
	}
	t.Log("the proof came", (stranger.Now() - unsent.UnitExpiry()).Duration(), "after the expiry")
}
