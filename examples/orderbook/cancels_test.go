package main

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/grant"
	"tidewater/protocol"
)

var (
	wallet              = protocol.PublicKey{9}
	deskA, deskB, rival = protocol.PublicKey{1}, protocol.PublicKey{2}, protocol.PublicKey{3}
)

// desks is a book in which two keys trade for one wallet, and a third for another.
type desks struct {
	*testing.T
	book
	now protocol.Stamp
}

func newDesks(t *testing.T) *desks {
	d := &desks{t, newBook(), 1_800_000_000 * protocol.Second}
	terms := grant.Terms{Owner: wallet, Expiry: protocol.MaxStamp}
	d.Keys.Grants = map[protocol.PublicKey]grant.Terms{deskA: terms, deskB: terms, rival: {Owner: protocol.PublicKey{8}, Expiry: terms.Expiry}}
	return d
}

func (d *desks) send(key protocol.PublicKey, nonce uint64, want string, payload ...any) {
	d.Helper()
	var events strings.Builder
	tx := must(protocol.SignTx(protocol.Hash{}, maker, 0, d.now+protocol.Second, nil))
	id, _ := tx.Names(protocol.Hash{})
	d.apply(protocol.Entry{Time: protocol.EntryTime(d.now, d.now), ID: id}, protocol.Call{Account: key, Nonce: nonce, Payload: fmt.Append(nil, payload...)}, &events)
	if got := events.String(); !strings.Contains(got, want) || want == "" && got != "" {
		d.Fatalf("%q with nonce %d: got %q, want %q", fmt.Sprint(payload...), nonce, got, want)
	}
}

func (d *desks) quote(key protocol.PublicKey, first uint64, count int) {
	d.Helper()
	for i := range uint64(count) {
		d.send(key, first+i, "resting", "sell 1 at 9")
	}
}

func TestTwoDesksLoseNoneOfEachOthersOrders(t *testing.T) {
	d := newDesks(t)
	d.quote(deskA, 1, 2*nonceWindow)
	d.quote(deskB, 1, 2*nonceWindow)
	d.send(deskA, 2*nonceWindow, errSpent.Error(), "sell 1 at 9")
	for _, nonce := range []int{1, 2 * nonceWindow} { // below the window, and in it
		d.send(deskA, 0, "cancelled", "cancel ", nonce)
		d.send(deskA, 0, "nothing to cancel", "cancel ", nonce)
	}
	d.send(deskA, 0, "in advance", "cancel 1000")
	d.quote(deskB, 1000, 1)
	d.send(deskA, 1000, errSpent.Error(), "sell 1 at 9")
	if want := 4*nonceWindow - 1; len(d.Asks) != want {
		t.Errorf("%d orders rest, not %d", len(d.Asks), want)
	}
}

func TestNoKeyShutsOutAnother(t *testing.T) {
	d, random := newDesks(t), rand.New(rand.NewPCG(1, 1))
	for i := range uint64(2 * maxEarly) {
		high := 1<<63 + i<<40 + random.Uint64N(1<<40)
		d.quote(deskA, high, 1)
		d.send(deskA, 0, "in advance", "cancel ", high+1)
		d.send(deskA, 0, "in advance", "cancel ", high+2, " of ", deskB)
	}
	d.quote(deskB, nonceAt(d.now), 10)
	if len(d.Early[wallet]) != maxEarly {
		t.Errorf("it keeps %d early cancels", len(d.Early[wallet]))
	}
	d.send(deskA, 0, "in advance", "cancel ", nonceAt(d.now)+10, " of ", deskB)
	lapsed := nonceAt(d.now) + 10
	d.now += 2 * guestTime
	if d.quote(deskB, lapsed, 1); len(d.Early) > 0 {
		t.Error("it keeps lapsed cancels")
	}
}

func TestACancelFindsAnotherKeysOrder(t *testing.T) {
	d := newDesks(t)
	old := nonceAt(d.now)
	d.quote(deskA, 7, 2)
	d.quote(deskA, old, 1)
	d.send(rival, 0, "in advance", "cancel 7")
	d.send(rival, 0, "nothing to cancel", "cancel 7 of ", deskA)
	d.send(maker.Public(), 0, "not an order", "cancel 7 of ", deskA)
	d.send(deskB, 0, "cancelled 09000000/7\n", "cancel 7")
	d.quote(deskB, 7, 2)
	d.send(deskB, 0, "cancelled 09000000/8\n", "cancel 8 of ", deskA)
	d.quote(deskB, old+1, nonceWindow)
	d.send(deskB, 0, fmt.Sprintf("cancelled 09000000/%d\n", old), "cancel ", old)
	for _, o := range d.Asks {
		if o.Key != deskB {
			t.Errorf("%v of the first desk is left", o)
		}
	}

	d.send(deskB, 0, "in advance", "cancel ", old+1000)
	d.send(deskA, old+1000, "cancelled in advance", "sell 1 at 9")
	d.send(deskB, 0, "in advance", "cancel 9 of ", deskA)
	d.send(deskA, 9, "cancelled in advance", "sell 1 at 9")

	d.send(deskA, 10, "", "buy 1000 at 9")
	d.send(deskB, 0, "", "cancel 10 of ", deskA)
	d.now += protocol.Second
	d.send(deskB, 0, "buy 870 at 9\n0 cancelled 09000000/10\n", "hello")
}

func TestCancellingAnotherKeysOrdersShutsNoKeyOut(t *testing.T) {
	for _, ahead := range []protocol.Stamp{guestTime / 2, 1000 * guestTime} {
		for _, own := range []uint64{1, nonceAt(newDesks(t).now)} {
			d := newDesks(t)
			for i := range uint64(nonceWindow) {
				d.send(deskB, own+i, "in advance", "cancel ", nonceAt(d.now+ahead)+i)
			}
			d.quote(deskB, own+nonceWindow, 1)
			d.send(deskB, nonceAt(d.now+ahead), "cancelled in advance", "sell 1 at 9")
		}
	}
}

func TestRepeatedCancelsOfAWaitingTakerAreBounded(t *testing.T) {
	d := newDesks(t)
	d.quote(rival, 1, 1)
	d.send(deskA, 1, "", "buy 5 at 9")
	d.send(deskB, 1, "", "buy 5 at 9")
	for d.send(deskA, 0, "", "cancel 1"); len(d.Takers.Held) < maxHeld; {
		d.Takers.Held = append(d.Takers.Held, d.Takers.Held[2])
	}
	for range 10 {
		d.send(deskA, 0, "", "cancel 1")
		d.send(deskB, 0, "", "cancel 1")
	}
	if len(d.Takers.Held) != maxHeld+1 {
		t.Errorf("%d wait", len(d.Takers.Held))
	}
	d.now += protocol.Second
	if d.send(rival, 0, "cancelled", "hello"); len(d.Bids) > 0 {
		t.Errorf("%v is left", d.Bids)
	}
}

// A book of release 0.6.0 that took no grant goes on unasked, so a replay must read its history as that release did.
func TestAPlainKeysCancelNamesNoKey(t *testing.T) {
	d, plain := newDesks(t), protocol.PublicKey{4}
	d.quote(plain, 5, 1)
	d.send(plain, 6, "ignored 04000000/6: not an order", "cancel 5 of ", plain)
	d.send(plain, 7, "ignored 04000000/7: not an order", "cancel 5 of junk")
}

// stateOfVersion3 returns a state as release 0.6.0 saved it.
func stateOfVersion3(fields string) state {
	text := `{"version":3,"next":1,` + fields + `}`
	return must(decodeState(fmt.Appendf(nil, `{"version":3,"state":%s,"crc32":%d}`, text, crc32.ChecksumIEEE([]byte(text)))))
}

func TestABookWithSharedNoncesKeepsItsResults(t *testing.T) {
	if s := stateOfVersion3(`"book":{}`); s.checkRules(false) != nil {
		t.Error("a book that had no grant is refused")
	}
	for _, first := range []uint64{100, 1 << 63} {
		d := newDesks(t)
		var shared []string
		for i := range uint64(nonceWindow) {
			shared = append(shared, fmt.Sprint(first+i))
		}
		s := stateOfVersion3(fmt.Sprintf(`"shelved":1,"book":{"asks":[{"account":"%v","nonce":5,"quantity":1,"price":9}],"spent":{"%[1]v":[%s]}}`, wallet, strings.Join(shared, ",")))
		if s.checkRules(false) == nil || s.checkRules(true) != nil {
			t.Fatal("it must be refused unless its results are to be kept")
		}
		s.Book.Keys = d.Keys
		d.book = s.Book
		d.send(deskA, first, errSpent.Error(), "sell 1 at 9")
		if !isDefault(first) {
			d.send(deskA, 6, errNonceTooLow.Error(), "sell 1 at 9")
		}
		d.quote(deskA, nonceAt(d.now), nonceWindow)
		d.send(deskA, 0, "cancelled 09000000/5\n", "cancel 5")
	}
}
