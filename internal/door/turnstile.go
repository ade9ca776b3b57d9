package door

import (
	"context"
	"net/http"
	"time"

	"tidewater/internal/net/budget"
	"tidewater/internal/wait"
)

// turnstile paces the new streams and posts of addresses in debt. Each may waste a little before it is
// found out and paused, so without this a sender would only have to connect again and again.
//
// They are not turned away at once, since they may be the debtor's honest neighbours, and since a
// refusal would bring the next handshake sooner. Each address is only one place ahead of the others.
type turnstile struct {
	lines [256]chan struct{}
	front chan struct{}
}

func newTurnstile() *turnstile {
	t := &turnstile{front: make(chan struct{}, 1)}
	for i := range t.lines {
		t.lines[i] = make(chan struct{}, 1)
	}
	return t
}

// awaitTurn returns at once unless the address is in debt. Its stream must then be distrusted, though the wait may have paid the debt.
func (d *Door) awaitTurn(r *http.Request, cost int) (inDebt bool, _ error) {
	address := d.meters.key(budget.AddressOf(r))
	if !d.meters.inDebt(address, d.config.Now()) {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), turnPatience)
	defer cancel()
	for _, place := range []chan struct{}{d.turnstile.lines[uint8(address)], d.turnstile.front} {
		select {
		case place <- struct{}{}:
			defer func() { <-place }()
		case <-ctx.Done():
			return true, errManyCalls
		}
	}
	for !d.meters.takeTurn(d.config.Now(), cost) {
		if !wait.Sleep(ctx, time.Millisecond) {
			return true, errManyCalls
		}
	}
	return true, nil
}
