package book

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater/executor"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

func freeKey(i int) protocol.PublicKey {
	return protocol.PublicKey{byte(i), byte(i >> 8), byte(i >> 16), 1}
}

func TestFreeKeysShutNoAccountOutForGood(t *testing.T) {
	t.Parallel()
	const places, start, later = 10_000, 1000 * protocol.Second, 1100 * protocol.Second
	r := newRig(t, func(r *rig) { r.config.Keys = places })
	flood := func(now protocol.Stamp, from int) int {
		r.flood(3*places, protocol.Entry{Time: now}, func(i int) protocol.Call {
			return protocol.Call{Account: freeKey(from + i), Payload: fmt.Append(nil, "cancel ", nonceAt(now))}
		})
		return strings.Count(r.events(), "in advance")
	}
	call := func(now protocol.Stamp, nonce uint64, payload string) string {
		r.apply(protocol.Entry{Time: now, ID: protocol.ID{1}}, maker.Public(), nonce, payload)
		return r.events()
	}
	if kept := flood(start, 0); kept != 2*places {
		t.Fatalf("it keeps %d keys", kept)
	}
	for _, step := range []struct {
		now, signed protocol.Stamp
		want        string
	}{
		{start, start, executor.ErrTooManyKeys.Error()},
		{later, later, "resting"},
		{later + guestTime, later, executor.ErrSpent.Error()},
		{later + 2*guestTime, later, executor.ErrStaleNonce.Error()},
		{later + 2*guestTime, later + 4*guestTime, executor.ErrStaleNonce.Error()},
	} {
		if got := call(step.now, nonceAt(step.signed), "sell 1 at 9"); !strings.Contains(got, step.want) {
			t.Errorf("got %q, want %q", got, step.want)
		}
	}
	if kept := flood(later+2*guestTime, 3*places); kept != places {
		t.Errorf("%d guests are left", places-kept)
	}
	if got := call(2*later, 0, fmt.Sprint("cancel ", nonceAt(later))); r.resting > 0 {
		t.Errorf("a forgotten guest's cancel gives %q", got)
	}
}

func TestAForgottenGuestsOrderStillCountsAsAnAccount(t *testing.T) {
	t.Parallel()
	const places, start = 10_000, 1000 * protocol.Second
	venue, key, granted, _ := grantVectors()
	r := newRig(t, func(r *rig) { r.config.Keys, r.config.Venue = places, venue })
	r.flood(places, protocol.Entry{Time: start}, func(i int) protocol.Call { return protocol.Call{Account: freeKey(i), Payload: []byte("cancel 1")} })
	r.apply(protocol.Entry{Time: start, ID: protocol.ID{1}}, key, nonceAt(start), "sell 1 at 9")
	r.events()
	r.apply(protocol.Entry{Time: start + 3*guestTime}, key, 0, string(granted))
	r.expect("10001 ignored 3b6a27bc/0: the key has traded for itself, so grant a fresh one\n")
}

// quoteFrom has each of many free keys place an offer.
func quoteFrom(r *rig, first, count int, payload string) string {
	r.flood(count, protocol.Entry{}, func(i int) protocol.Call {
		return protocol.Call{Account: freeKey(first + i), Nonce: 1, Payload: []byte(payload)}
	})
	return r.events()
}

func TestAFloodPushesOutNoOrderFromBeforeIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	play(t, r, 0, step{maker, 1, "sell 1 at 999", "resting maker/1: sell 1 at 999"})
	for price := 3; price > 0; price-- {
		if events := quoteFrom(r, price*maxResting, maxResting, fmt.Sprint("sell 1 at ", price)); strings.Contains(events, "maker") {
			t.Fatal("the maker's order was dropped")
		}
	}
	if r.resting != 2*maxResting {
		t.Errorf("%d orders rest", r.resting)
	}
}

func TestAFloodThatHasLeftEvictsNoOrderWhenItReturns(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	quoteFrom(r, 0, maxResting, "sell 1 at 9999")
	play(t, r, 0, step{maker, 1, "sell 1 at 999", "resting maker/1: sell 1 at 999"})
	quoteFrom(r, 0, maxResting, "cancel all")
	r.restart()
	if strings.Contains(quoteFrom(r, maxResting, 2*maxResting, "sell 1 at 998"), "maker") {
		t.Error("the maker's order was alone on its side, and was dropped")
	}
}

func TestAFloodThatStaysEvictsLaterOrders(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	quoteFrom(r, 0, maxResting, "sell 1 at 9999")
	play(t, r, 0, step{maker, 1, "sell 1 at 999", "resting maker/1: sell 1 at 999"})
	var seen error
	if strings.Contains(quoteFrom(r, maxResting, maxResting, "sell 1 at 998"), "dropped maker/1") {
		seen = errors.New("free keys took the safe places, and then pushed the maker out of a spare one")
	}
	knownbug.Always(t, seen)
}

func TestAFullSideGivesUpItsWorstSpareOrder(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	quoteFrom(r, 0, 2*maxResting-2, "sell 1 at 99")
	play(t, r, 0, step{taker, 1, "sell 1 at 999", "resting taker/1: sell 1 at 999"}, step{taker, 2, "sell 1 at 999", "resting taker/2: sell 1 at 999"})
	r.restart()
	play(t, r, 0, step{maker, 1, "sell 1 at 999", "dropped maker/1: the book is full"},
		step{maker, 2, "sell 1 at 9", "resting maker/2: sell 1 at 9|dropped taker/2: the book is full"},
		step{maker, 3, "cancel 2", "cancelled maker/2"},
		step{maker, 4, "sell 1 at 9", "resting maker/4: sell 1 at 9"},
		step{maker, 5, "sell 1 at 9", "resting maker/5: sell 1 at 9|dropped taker/1: the book is full"})
}

func TestAFloodOfOrdersShutsNoMarket(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	r.resting = crowded // as if other markets had them
	if events := quoteFrom(r, 0, 2*sureResting+1, "BT sell 1 at 999"); strings.Count(events, "resting") != 2*sureResting || !strings.HasSuffix(events, "the book is full\n") {
		t.Errorf("the events end with %q", events[len(events)-100:])
	}
	play(t, r, 0, step{maker, 1, "BT sell 1 at 9", "resting maker/1: sell 1 at 9 in BT|dropped e7030001/1: the book is full"})
}
