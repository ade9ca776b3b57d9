package client_test

import (
	"testing"

	"tidewater/client"
)

func TestAnOperatorWithAnUnusableURLIsOnlyDown(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.genesis.Operators[0].ClientURL += "/@op0"
	c := f.dial(t, client.Config{})
	if _, err := c.Receipt(within(t), f.mustSubmit(t, c, f.tx(t)).Entry.ID); err != nil {
		t.Error(err)
	}
	if c.Status()[0].Err == nil {
		t.Error("the status does not show the operator as down")
	}
}
