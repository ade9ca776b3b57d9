package executor

import (
	"errors"
	"testing"
	"time"

	"tidewater/grant"
	"tidewater/protocol"
)

func freshCall(key, owner protocol.PublicKey, nonce uint64) *Call {
	return &Call{Entry: protocol.Entry{Time: today, ID: protocol.ID{0x7f}}, Key: key, Owner: owner, Nonce: nonce}
}

func TestACancelOfManyKeysTakersCannotFillTheQueue(t *testing.T) {
	x := New(Config{})
	orders := NewOrders(x, OrdersConfig[struct{}]{})
	for key := range grant.KeysOfOwner {
		must(0, orders.Hold(must(orders.Place(freshCall(keyOf(key), desk, 7), struct{}{}))))
	}
	const cancels = maxWaiting / grant.KeysOfOwner
	for range cancels {
		orders.Cancel(freshCall(keyOf(-1), desk, 0), 7)
	}
	if err := orders.Hold(must(orders.Place(freshCall(keyOf(-2), keyOf(-2), 1), struct{}{}))); err != nil || orders.waiting.Len() > 2*grant.KeysOfOwner+cancels {
		t.Errorf("%d wait, and another owner's taker gets %v", orders.waiting.Len(), err)
	}
	if orders.settle(today+protocol.Second, true); orders.Len() != 1 {
		t.Errorf("%d orders are left", orders.Len())
	}
}

func TestFreeKeysSwitchesShutNobodyOut(t *testing.T) {
	const limit = 100
	x := New(Config{Keys: firstKeys})
	x.state.Time = today
	orders := NewOrders(x, OrdersConfig[struct{}]{Limit: limit})
	nonce := nonceAt(today)
	call := func(key int) *Call {
		nonce++
		c := freshCall(keyOf(key), keyOf(key), nonce)
		c.signer = x.nonces.signers.Find(&c.Key)
		return c
	}
	const maker, guest = 0, -1
	must(0, x.Spend(call(maker)))
	var refused error
	for key := 1; key < firstKeys+3*limit; key++ {
		refused = orders.CancelAllAfter(call(key), time.Hour)
	}
	if !errors.Is(refused, ErrFull) {
		t.Errorf("the flood's last switch gives %v", refused)
	}
	for i := range limit {
		if _, err := orders.Place(call(guest-i), struct{}{}); err != nil {
			t.Fatalf("new owner %d cannot place an order: %v", i, err)
		}
	}
	if err := errors.Join(orders.CancelAllAfter(call(maker), time.Second), orders.CancelAllAfter(call(1), time.Second), orders.CancelAllAfter(call(guest), 0)); err != nil {
		t.Errorf("a lasting key's switch, a renewal and a clearing give %v", err)
	}
}
