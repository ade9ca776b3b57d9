package main

import (
	"strings"
	"testing"

	"tidewater/internal/door/doortest"
)

func TestEveryCallIsOrdered(t *testing.T) {
	network := doortest.Start(t, nil)
	network.KeepSealing()
	var out strings.Builder
	if err := trade(network.Genesis.Keeping(nil), &out); err != nil || strings.Count(out.String(), "ordered at") != 4 {
		t.Errorf("it printed %q, and ended with %v", out.String(), err)
	}
}
