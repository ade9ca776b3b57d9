package book

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"tidewater/executor"
	"tidewater/grant"
	"tidewater/protocol"
)

var (
	wallet              = protocol.PublicKey{9}
	deskA, deskB, rival = protocol.PublicKey{1}, protocol.PublicKey{2}, protocol.PublicKey{3}
)

// These are the executor's limits, as the manual gives them.
const nonceWindow, maxEarly, guestTime, maxHeld = 128, 1024, 60 * protocol.Second, 1 << 20

// desks is a book in which two keys trade for one wallet, and a third for another.
type desks struct {
	*rig
	now protocol.Stamp
}

func deskGrants() grant.Table {
	terms := grant.Terms{Owner: wallet, Expiry: protocol.MaxStamp}
	return grant.Table{Grants: map[protocol.PublicKey]grant.Terms{deskA: terms, deskB: terms, rival: {Owner: protocol.PublicKey{8}, Expiry: terms.Expiry}}}
}

const today = 1_800_000_000 * protocol.Second

func newDesks(t *testing.T) *desks {
	return &desks{newRig(t, func(r *rig) { r.past = &executor.Past{Grants: deskGrants()} }), today}
}

func (d *desks) post(key protocol.PublicKey, nonce uint64, payload ...any) {
	d.apply(protocol.Entry{Time: protocol.EntryTime(d.now, d.now), ID: expiring(d.now + protocol.Second)}, key, nonce, fmt.Sprint(payload...))
}

func (d *desks) send(key protocol.PublicKey, nonce uint64, want string, payload ...any) {
	d.Helper()
	d.post(key, nonce, payload...)
	if got := linePosition.ReplaceAllString(d.events(), "0 "); !strings.Contains(got, want) || want == "" && got != "" {
		d.Fatalf("%q with nonce %d: got %q, want %q", fmt.Sprint(payload...), nonce, got, want)
	}
}

var linePosition = regexp.MustCompile(`(?m)^\d+ `)

func (d *desks) quote(key protocol.PublicKey, first uint64, count int) {
	d.Helper()
	for i := range uint64(count) {
		d.send(key, first+i, "resting", "sell 1 at 9")
	}
}

func TestTwoDesksLoseNoneOfEachOthersOrders(t *testing.T) {
	t.Parallel()
	d := newDesks(t)
	d.quote(deskA, 1, 2*nonceWindow)
	d.quote(deskB, 1, 2*nonceWindow)
	d.send(deskA, 2*nonceWindow, executor.ErrSpent.Error(), "sell 1 at 9")
	for _, nonce := range []int{1, 2 * nonceWindow} { // below the window, and in it
		d.send(deskA, 0, "cancelled", "cancel ", nonce)
		d.send(deskA, 0, "nothing to cancel", "cancel ", nonce)
	}
	d.send(deskA, 0, "in advance", "cancel 1000")
	d.quote(deskB, 1000, 1)
	d.send(deskA, 1000, executor.ErrSpent.Error(), "sell 1 at 9")
	if want := 4*nonceWindow - 1; d.resting != want {
		t.Errorf("%d orders rest, not %d", d.resting, want)
	}
}

func TestNoKeyShutsOutAnother(t *testing.T) {
	t.Parallel()
	d, random := newDesks(t), rand.New(rand.NewPCG(1, 1))
	var highs []uint64
	for i := range uint64(2 * maxEarly) {
		high := 1<<63 + i<<40 + random.Uint64N(1<<40)
		highs = append(highs, high)
		d.quote(deskA, high, 1)
		d.send(deskA, 0, "in advance", "cancel ", high+1)
		d.send(deskA, 0, "in advance", "cancel ", high+2, " of ", deskB)
	}
	d.quote(deskB, nonceAt(d.now), 10)
	// Each round left two early cancels, and only the last maxEarly are kept.
	d.quote(deskB, highs[len(highs)-maxEarly/2-1]+2, 1)
	d.send(deskB, highs[len(highs)-maxEarly/2]+2, "cancelled in advance", "sell 1 at 9")
	d.send(deskA, 0, "in advance", "cancel ", nonceAt(d.now)+10, " of ", deskB)
	lapsed := nonceAt(d.now) + 10
	d.now += 2 * guestTime
	d.quote(deskB, lapsed, 1)
}

func TestACancelFindsAnotherKeysOrder(t *testing.T) {
	t.Parallel()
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
	for o := range d.orders.Resting() {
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
	t.Parallel()
	for _, ahead := range []protocol.Stamp{guestTime / 2, 1000 * guestTime} {
		for _, own := range []uint64{1, nonceAt(today)} {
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
	t.Parallel()
	d := newDesks(t)
	d.quote(rival, 1, 1)
	d.send(deskA, 1, "", "buy 5 at 9")
	d.send(deskB, 1, "", "buy 5 at 9")
	d.flood(maxHeld-2, protocol.Entry{Time: protocol.EntryTime(d.now, d.now)}, func(int) protocol.Call {
		return protocol.Call{Account: deskA, Payload: []byte("cancel 1")}
	})
	for range 10 {
		d.send(deskA, 0, "", "cancel 1")
		d.send(deskB, 0, "", "cancel 1")
	}
	d.send(deskB, 2, "dropped 09000000/2: too many takers wait", "buy 5 at 9")
	d.now += protocol.Second
	d.post(rival, 0, "hello")
	events := d.events()
	if waited := 2 + strings.Count(events, "cancel"); waited != maxHeld+1 || strings.Count(events, "cancelled") != 2 || d.orders.Len() > 0 {
		t.Errorf("%d waited, and %d orders are left", waited, d.orders.Len())
	}
}

// A book of release 0.6.0 that took no grant goes on unasked, so a replay must read its history as that release did.
func TestAPlainKeysCancelNamesNoKey(t *testing.T) {
	t.Parallel()
	d, plain := newDesks(t), protocol.PublicKey{4}
	d.quote(plain, 5, 1)
	d.send(plain, 6, "ignored 04000000/6: not an order", "cancel 5 of ", plain)
	d.send(plain, 7, "ignored 04000000/7: not an order", "cancel 5 of junk")
}

// withVersion3 gives a rig a state as release 0.6.0 saved it.
func withVersion3(fields string) func(*rig) {
	text := fmt.Sprintf(`{"version":3,"network":"%v","next":1,%s}`, network, fields)
	return withState(`{"version":3,"state":%s,"crc32":%d}`, text, crc32.ChecksumIEEE([]byte(text)))
}

func TestABookWithSharedNoncesKeepsItsResults(t *testing.T) {
	t.Parallel()
	if needsChoice(t, withVersion3(`"book":{}`)) {
		t.Error("a book that had no grant is refused")
	}
	grants, shelved := deskGrants(), uint32(0)
	for name, record := range grants.Records() {
		shelved += crc32.ChecksumIEEE(append([]byte(name), record...))
	}
	for _, first := range []uint64{100, 1 << 63} {
		var shared []string
		for i := range uint64(nonceWindow) {
			shared = append(shared, fmt.Sprint(first+i))
		}
		state := withVersion3(fmt.Sprintf(`"shelved":%d,"book":{"keys":%s,"asks":[{"account":"%v","nonce":5,"quantity":1,"price":9}],"spent":{"%[3]v":[%s]}}`,
			shelved, must(json.Marshal(grants)), wallet, strings.Join(shared, ",")))
		if !needsChoice(t, state) {
			t.Fatal("it must be refused unless its results are to be kept")
		}
		d := &desks{newRig(t, state), today}
		d.send(deskA, first, executor.ErrSpent.Error(), "sell 1 at 9")
		if first == 100 {
			d.send(deskA, 6, executor.ErrNonceTooLow.Error(), "sell 1 at 9")
		}
		d.quote(deskA, nonceAt(d.now), nonceWindow)
		d.send(deskA, 0, "cancelled 09000000/5\n", "cancel 5")
	}
}

func TestAKeyThatIsGrantedAfterAConversionSharesNoNonces(t *testing.T) {
	t.Parallel()
	venue, key, granted, _ := grantVectors()
	owner, shared := must(grant.Parse(granted)).Owner, make([]uint64, nonceWindow)
	for i := range shared {
		shared[i] = nonceAt(protocol.Second) + uint64(i)
	}
	d := &desks{newRig(t, func(r *rig) {
		grants := grant.Table{Grants: map[protocol.PublicKey]grant.Terms{deskA: {Owner: owner, Expiry: protocol.MaxStamp}}}
		r.config.Venue, r.past = venue, &executor.Past{Grants: grants, Nonces: map[protocol.PublicKey][]uint64{owner: shared}}
	}), 100 * protocol.Second}
	d.send(key, 0, "granted", string(granted))
	d.restart()
	d.quote(key, 1, 20)
	d.send(deskA, 1, executor.ErrNonceTooLow.Error(), "sell 1 at 9")
}
