package main

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"tidewater/protocol"
)

func nonceAt(now protocol.Stamp) uint64 { return uint64(now/protocol.Millisecond) << 22 }

// flood sends a cancel from each of many free keys, and returns a way to make the maker's calls.
func flood(b *book, now protocol.Stamp) func(now protocol.Stamp, nonce uint64, payload string) string {
	for i := range 3 * maxAccounts {
		b.apply(protocol.Entry{Time: now}, protocol.Call{Account: protocol.PublicKey{byte(i), byte(i >> 8)}, Payload: fmt.Append(nil, "cancel ", nonceAt(now))}, io.Discard)
	}
	return func(now protocol.Stamp, nonce uint64, payload string) string {
		var events strings.Builder
		b.apply(protocol.Entry{Time: now, ID: protocol.ID{1}}, protocol.Call{Account: maker.Public(), Nonce: nonce, Payload: []byte(payload)}, &events)
		return events.String()
	}
}

func TestFreeKeysShutNoAccountOutForGood(t *testing.T) {
	const start, later = 1000 * protocol.Second, 1100 * protocol.Second
	var b book
	call := flood(&b, start)
	if len(b.Spent)+len(b.Guests) != 2*maxAccounts {
		t.Fatalf("it keeps %d accounts and %d guests", len(b.Spent), len(b.Guests))
	}
	for _, step := range []struct {
		now, signed protocol.Stamp
		want        string
	}{
		{start, start, errNoRoom.Error()},
		{later, later, "resting"},
		{later + guestTime, later, errSpent.Error()},
		{later + 2*guestTime, later, errGuestNonce.Error()},
		{later + 2*guestTime, later + 4*guestTime, errGuestNonce.Error()},
	} {
		if got := call(step.now, nonceAt(step.signed), "sell 1 at 9"); !strings.Contains(got, step.want) {
			t.Errorf("got %q, want %q", got, step.want)
		}
	}
	if len(b.Guests) > 0 || !b.hasAccount(maker.Public()) {
		t.Errorf("%d guests are left, or the maker's order no longer counts as an account", len(b.Guests))
	}
	if got := call(2*later, 0, fmt.Sprint("cancel ", nonceAt(later))); len(b.Asks) > 0 {
		t.Errorf("a forgotten guest's cancel gives %q", got)
	}
}

func TestAFullSideGivesUpItsWorstOrder(t *testing.T) {
	var b book
	for nonce := range uint64(maxResting) {
		b.Asks = append(b.Asks, order{Account: taker.Public(), Nonce: nonce, Quantity: 1, Price: 999})
	}
	play(t, &b, 0, step{maker, 1, "sell 1 at 999", "dropped maker/1: the book is full"},
		step{maker, 2, "sell 1 at 9", "resting maker/2: sell 1 at 9|dropped taker/9999: the book is full"})
}
