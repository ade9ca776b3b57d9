package config

import (
	"testing"

	"tidewater/protocol"
)

func TestACardTakesNoURLThatClientsRefuse(t *testing.T) {
	for _, url := range []string{"http://a.example:1/@a", "http://a.example:1/#", "http://a.example:1/?"} {
		if _, err := NewCard("test", protocol.Operator{Name: "a", PeerAddress: "a.example:2", ClientURL: url}, protocol.GenerateKey()); err == nil {
			t.Errorf("a card may have the URL %s", url)
		}
	}
}
