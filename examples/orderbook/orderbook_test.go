package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/grant"
	"tidewater/protocol"
)

var maker, taker = protocol.KeyFromSeed([32]byte{1}), protocol.KeyFromSeed([32]byte{2})

var names = strings.NewReplacer(maker.Public().String()[:8], "maker", taker.Public().String()[:8], "taker")

// step is a transaction and its events, which | separates. It expires at one second.
type step struct {
	key           *protocol.PrivateKey
	nonce         uint64
	payload, want string
}

// play executes steps at an agreed time, and lets each settle before the next.
func play(t *testing.T, b *book, now protocol.Stamp, steps ...step) {
	t.Helper()
	for position, step := range steps {
		tx, err := protocol.SignTx(protocol.Hash{}, step.key, step.nonce, protocol.Second, []byte(step.payload))
		if err != nil {
			t.Fatal(err)
		}
		var events strings.Builder
		id, _ := tx.Names(protocol.Hash{})
		b.apply(protocol.Entry{Position: uint64(position), Time: now, ID: id}, tx.Call(), &events)
		b.settle(now+protocol.SpanOf(takerDelay), &events)
		want := ""
		for line := range strings.SplitSeq(step.want, "|") {
			want += fmt.Sprintln(position, line)
		}
		if got := names.Replace(events.String()); got != want {
			t.Errorf("%s: got %q, want %q", step.payload, got, want)
		}
	}
}

func TestBook(t *testing.T) {
	play(t, new(book), 0, []step{
		{maker, 1, "sell 10 at 101", "resting maker/1: sell 10 at 101"},
		{maker, 2, "sell 5 at 100", "resting maker/2: sell 5 at 100"},
		{maker, 3, "sell 5 at 100", "resting maker/3: sell 5 at 100"},
		{maker, 3, "sell 1 at 1", "ignored maker/3: that nonce is spent"},
		{taker, 9, "cancel 1", "cancelled taker/1 in advance"},
		{taker, 2, "buy 7 at 101", "trade 5 at 100: taker/2 takes from maker/2|trade 2 at 100: taker/2 takes from maker/3"},
		{maker, 4, "cancel 1", "cancelled maker/1"},
		{taker, 3, "buy 10 at 101", "trade 3 at 100: taker/3 takes from maker/3|resting taker/3: buy 7 at 101"},
		{maker, 5, "cancel 3", "nothing to cancel at maker/3"},
		{maker, 6, "sell 1 at 90", "trade 1 at 101: maker/6 takes from taker/3"},
		{maker, 7, "sell -1 at 90", "ignored maker/7: not an order"},
	}...)
}

func TestANonceFillsOnce(t *testing.T) {
	play(t, new(book), 0, []step{
		{maker, 1, "sell 10 at 101", "resting maker/1: sell 10 at 101"},
		{taker, 1, "buy 5 at 101", "trade 5 at 101: taker/1 takes from maker/1"},
		{taker, 1, "buy 5 at 102", "ignored taker/1: that nonce is spent"},
		{maker, 2, "cancel 1", "cancelled maker/1"},
		{maker, 1, "sell 10 at 101", "ignored maker/1: that nonce is spent"},
	}...)
}

func TestACancelThatOvertakesItsOrderHolds(t *testing.T) {
	play(t, new(book), 0, []step{
		{maker, 2, "cancel 1", "cancelled maker/1 in advance"},
		{maker, 1, "sell 10 at 101", "ignored maker/1: that nonce is spent"},
		{taker, 1, "buy 10 at 101", "resting taker/1: buy 10 at 101"},
	}...)
}

func TestAnOrderThatIsOrderedAfterItsExpiryIsNotExecuted(t *testing.T) {
	var b book
	play(t, &b, protocol.Second, step{taker, 1, "buy 10 at 101", "resting taker/1: buy 10 at 101"})
	play(t, &b, protocol.Second+1, step{maker, 1, "sell 1 at 101", "ignored maker/1: it has expired"})
	play(t, &b, 0, step{maker, 1, "sell 2 at 101", "trade 2 at 101: maker/1 takes from taker/1"})
	play(t, &b, protocol.Second+1, step{taker, 2, "cancel 1", "cancelled taker/1"})
}

func TestATakerWaitsForTheSettledTimeThroughARestart(t *testing.T) {
	const ms, start = protocol.Millisecond, 100 * protocol.Second
	dir := t.TempDir()
	var events strings.Builder
	for position, step := range []struct {
		key           *protocol.PrivateKey
		nonce         uint64
		payload       string
		time, settled protocol.Stamp
	}{
		{maker, 1, "sell 5 at 100", 0, 0},
		{maker, 2, "sell 5 at 101", 0, 0},
		{taker, 1, "buy 10 at 101", 20 * ms, 0},
		{taker, 2, "cancel 1", 40 * ms, 20 * ms},
		{maker, 3, "cancel 1", 450 * ms, 220 * ms}, // liars have held it back
		{maker, 4, "cancel 2", 470 * ms, 450 * ms},
	} {
		s, err := openStore(dir, protocol.Hash{1})
		if err != nil {
			t.Fatal(err)
		}
		entry := protocol.Entry{Position: uint64(position), Time: protocol.EntryTime(start+step.time, start+step.settled), ID: protocol.ID{1}}
		s.Book.apply(entry, protocol.Call{Account: step.key.Public(), Nonce: step.nonce, Payload: []byte(step.payload)}, &events)
		if err := s.commit(nil); err != nil {
			t.Fatal(err)
		}
		s.close()
	}
	const want = `0 resting maker/1: sell 5 at 100
1 resting maker/2: sell 5 at 101
4 cancelled maker/1
2 trade 5 at 101: taker/1 takes from maker/2
2 resting taker/1: buy 5 at 101
3 cancelled taker/1
5 nothing to cancel at maker/2
`
	if got := names.Replace(events.String()); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

// grantVectors returns a venue, a key, and that key's grant and revocation.
func grantVectors() (venue grant.Venue, key protocol.PublicKey, granted, revoked []byte) {
	var vectors struct {
		Venue grant.Venue
		Valid []struct {
			Key     protocol.PublicKey
			Payload string
		}
	}
	must(0, json.Unmarshal(must(os.ReadFile("../../grant/testdata/grants.json")), &vectors))
	return vectors.Venue, vectors.Valid[0].Key, must(hex.DecodeString(vectors.Valid[0].Payload)), must(hex.DecodeString(vectors.Valid[1].Payload))
}

func TestALateGrantStrandsNoOrder(t *testing.T) {
	venue, key, granted, _ := grantVectors()
	b, events := book{Keys: grant.Table{Venue: venue}}, new(strings.Builder)
	for i, payload := range []string{"sell 1 at 9", string(granted), "sell 1 at 9", "cancel 7"} {
		b.apply(protocol.Entry{Position: uint64(i)}, protocol.Call{Account: key, Nonce: 7, Payload: []byte(payload)}, events)
	}
	const want = `0 resting 3b6a27bc/7: sell 1 at 9
1 ignored 3b6a27bc/7: the key has traded for itself, so grant a fresh one
2 ignored 3b6a27bc/7: that nonce is spent
3 cancelled 3b6a27bc/7
`
	if events.String() != want {
		t.Errorf("got\n%swant\n%s", events, want)
	}
}

func TestAGrantedKeyTradesForItsOwnerThroughRestarts(t *testing.T) {
	venue, key, granted, revoked := grantVectors()
	dir := t.TempDir()
	var events strings.Builder
	for i, payload := range [][]byte{granted[:60], granted, []byte("buy 1 at 9"), revoked, []byte("cancel 2"), granted} {
		s, err := openStore(dir, venue.Network)
		if err != nil {
			t.Fatal(err)
		}
		s.Book.Keys.Venue = venue
		s.Book.apply(protocol.Entry{Position: uint64(i)}, protocol.Call{Account: key, Nonce: uint64(i), Payload: payload}, &events)
		if err := s.commit(nil); err != nil {
			t.Fatal(err)
		}
		s.close()
	}
	const want = `0 ignored 3b6a27bc/0: malformed grant: the input ends too soon
1 granted 3b6a27bc for f39fd6e5
2 resting f39fd6e5/2: buy 1 at 9
3 revoked 3b6a27bc for f39fd6e5
4 ignored 3b6a27bc/4: the key is revoked
5 ignored 3b6a27bc/5: the key is revoked
`
	if events.String() != want {
		t.Errorf("got\n%swant\n%s", &events, want)
	}
}

func TestSpentNoncesAreBoundedAndNeverFreed(t *testing.T) {
	var s spent
	random, taken := rand.New(rand.NewPCG(1, 1)), map[uint64]bool{}
	for i := range uint64(20 * nonceWindow) {
		// The first nonce is new and within the window. The second may be anything.
		fresh, stray := 2*(i^15), 2*random.Uint64N(i+1)+1
		for _, nonce := range []uint64{fresh, stray, fresh} {
			err := s.add(maker.Public(), nonce)
			if err == nil && taken[nonce] || err != nil && nonce == fresh && !taken[nonce] {
				t.Fatalf("nonce %d, taken %v: %v", nonce, taken[nonce], err)
			}
			taken[nonce] = taken[nonce] || err == nil
		}
	}
	for i := range maxAccounts {
		if err := s.add(protocol.PublicKey{byte(i), byte(i >> 8)}, 1); (err == nil) != (i < maxAccounts-1) {
			t.Fatalf("account %d: %v", i, err)
		}
	}
	if len(s) != maxAccounts || len(s[maker.Public()]) != nonceWindow || s.add(maker.Public(), 1<<20) != nil {
		t.Errorf("%d accounts, of which the maker has %d nonces", len(s), len(s[maker.Public()]))
	}
}

func TestSpentNoncesOutliveARestartAndAnUpgrade(t *testing.T) {
	dir := t.TempDir()
	old := fmt.Sprintf(`{"version":1,"network":"%s","next":1,"logged":0,"book":{"bids":null,"asks":[{"account":"%s","nonce":1,"quantity":1,"price":9}]}}`,
		protocol.Hash{1}, maker.Public())
	if err := os.WriteFile(filepath.Join(dir, "state.json"), []byte(old), 0o644); err != nil {
		t.Fatal(err)
	}
	for _, step := range []step{
		{taker, 1, "buy 1 at 9", "trade 1 at 9: taker/1 takes from maker/1"},
		{taker, 1, "buy 1 at 9", "ignored taker/1: that nonce is spent"},
		{maker, 1, "sell 1 at 9", "ignored maker/1: that nonce is spent"},
	} {
		s, err := openStore(dir, protocol.Hash{1})
		if err != nil {
			t.Fatal(err)
		}
		play(t, &s.Book, 0, step)
		if err := s.commit(nil); err != nil {
			t.Fatal(err)
		}
		s.close()
	}
}

func TestCrashBetweenLogAndStateRepeatsNothing(t *testing.T) {
	dir := t.TempDir()
	s, err := openStore(dir, protocol.Hash{1})
	if err != nil {
		t.Fatal(err)
	}
	s.Next = 1
	if err := s.commit([]byte("0 saved\n")); err != nil {
		t.Fatal(err)
	}
	if _, err := s.log.WriteString("1 tor"); err != nil {
		t.Fatal(err)
	}
	if _, err := openStore(dir, protocol.Hash{1}); err == nil {
		t.Error("two books share a folder")
	}
	s.close()

	if _, err := openStore(dir, protocol.Hash{2}); err == nil {
		t.Error("the book of another network was opened")
	}
	if s, err = openStore(dir, protocol.Hash{1}); err != nil {
		t.Fatal(err)
	}
	defer s.close()
	if log, _ := os.ReadFile(filepath.Join(dir, "events.log")); s.Next != 1 || string(log) != "0 saved\n" {
		t.Errorf("the cursor is %d and the log %q", s.Next, log)
	}
}
