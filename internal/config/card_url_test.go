package config

import (
	"errors"
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

func TestACardTakesNoURLThatClientsRefuse(t *testing.T) {
	var seen error
	for _, url := range []string{"http://a.example:1/@a", "http://a.example:1/#", "HTTP://a.example:1"} {
		if _, err := NewCard("test", protocol.Operator{Name: "a", PeerAddress: "a.example:2", ClientURL: url}, protocol.GenerateKey()); err == nil {
			seen = errors.Join(seen, fmt.Errorf("a card may have the URL %s", url))
		}
	}
	knownbug.Always(t, seen)
}
