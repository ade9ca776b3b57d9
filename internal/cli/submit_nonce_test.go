package cli

import (
	"testing"

	"tidewater/client"
)

func TestTheDefaultNonceIsThatOfTheClients(t *testing.T) {
	enterNetwork(t)
	runCommand(t, "keygen", "account.key")
	before := client.NextNonce()
	if nonce, after := signOnly(t, "x").Nonce(), client.NextNonce(); nonce <= before || nonce >= after {
		t.Errorf("between %d and %d it signed nonce %d", before, after, nonce)
	}
}
