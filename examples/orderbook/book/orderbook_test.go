package book

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/executor"
	"tidewater/grant"
	"tidewater/protocol"
)

// step is a transaction and its events, which | separates. It expires at one second.
type step struct {
	key           *protocol.PrivateKey
	nonce         uint64
	payload, want string
}

// play executes steps at an agreed time, and lets each settle before the next.
func play(t *testing.T, r *rig, now protocol.Stamp, steps ...step) {
	t.Helper()
	for _, step := range steps {
		want := ""
		for line := range strings.SplitSeq(step.want, "|") {
			want += fmt.Sprintln(r.Next(), line)
		}
		r.apply(protocol.Entry{Time: now, ID: expiring(protocol.Second)}, step.key.Public(), step.nonce, step.payload)
		must(0, r.Settle(now+takerDelay))
		if got := r.events(); got != want {
			t.Errorf("%s: got %q, want %q", step.payload, got, want)
		}
	}
}

func TestBook(t *testing.T) {
	t.Parallel()
	play(t, newRig(t, nil), 0, []step{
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
	t.Parallel()
	play(t, newRig(t, nil), 0, []step{
		{maker, 1, "sell 10 at 101", "resting maker/1: sell 10 at 101"},
		{taker, 1, "buy 5 at 101", "trade 5 at 101: taker/1 takes from maker/1"},
		{taker, 1, "buy 5 at 102", "ignored taker/1: that nonce is spent"},
		{maker, 2, "cancel 1", "cancelled maker/1"},
		{maker, 1, "sell 10 at 101", "ignored maker/1: that nonce is spent"},
	}...)
}

func TestACancelThatOvertakesItsOrderHolds(t *testing.T) {
	t.Parallel()
	play(t, newRig(t, nil), 0, []step{
		{maker, 2, "cancel 1", "cancelled maker/1 in advance"},
		{maker, 1, "sell 10 at 101", "ignored maker/1: that nonce is spent"},
		{taker, 1, "buy 10 at 101", "resting taker/1: buy 10 at 101"},
	}...)
}

func TestAnOrderThatIsOrderedAfterItsExpiryIsNotExecuted(t *testing.T) {
	t.Parallel()
	b := newRig(t, nil)
	play(t, b, protocol.Second, step{taker, 1, "buy 10 at 101", "resting taker/1: buy 10 at 101"})
	play(t, b, protocol.Second+1, step{maker, 1, "sell 1 at 101", "ignored maker/1: it has expired"})
	play(t, b, 0, step{maker, 1, "sell 2 at 101", "trade 2 at 101: maker/1 takes from taker/1"})
	play(t, b, protocol.Second+1, step{taker, 2, "cancel 1", "cancelled taker/1"})
}

func TestATakerWaitsForTheSettledTimeThroughARestart(t *testing.T) {
	t.Parallel()
	const ms, start = protocol.Millisecond, 100 * protocol.Second
	r := newRig(t, nil)
	for _, step := range []struct {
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
		r.restart()
		r.apply(protocol.Entry{Time: protocol.EntryTime(start+step.time, start+step.settled), ID: protocol.ID{1}}, step.key.Public(), step.nonce, step.payload)
	}
	const want = `0 resting maker/1: sell 5 at 100
1 resting maker/2: sell 5 at 101
4 cancelled maker/1
2 trade 5 at 101: taker/1 takes from maker/2
2 resting taker/1: buy 5 at 101
3 cancelled taker/1
5 nothing to cancel at maker/2
`
	if got := r.events(); got != want {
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
	must(0, json.Unmarshal(must(os.ReadFile("../../../grant/testdata/grants.json")), &vectors))
	return vectors.Venue, vectors.Valid[0].Key, must(hex.DecodeString(vectors.Valid[0].Payload)), must(hex.DecodeString(vectors.Valid[1].Payload))
}

func TestALateGrantStrandsNoOrder(t *testing.T) {
	t.Parallel()
	venue, key, granted, _ := grantVectors()
	r := newRig(t, func(r *rig) { r.config.Venue = venue })
	for _, payload := range []string{"sell 1 at 9", string(granted), "sell 1 at 9", "cancel 7"} {
		r.apply(protocol.Entry{}, key, 7, payload)
	}
	r.expect(`0 resting 3b6a27bc/7: sell 1 at 9
1 ignored 3b6a27bc/7: the key has traded for itself, so grant a fresh one
2 ignored 3b6a27bc/7: that nonce is spent
3 cancelled 3b6a27bc/7
`)
}

func TestAGrantedKeyTradesForItsOwnerThroughRestarts(t *testing.T) {
	t.Parallel()
	venue, key, granted, revoked := grantVectors()
	for _, restarts := range []bool{true, false} {
		r := newRig(t, func(r *rig) { r.config.Venue = venue })
		for i, payload := range [][]byte{granted[:60], granted, []byte("buy 1 at 9"), revoked, []byte("cancel 2"), granted} {
			if r.apply(protocol.Entry{}, key, uint64(i), string(payload)); restarts {
				r.restart()
			}
		}
		r.expect(`0 ignored 3b6a27bc/0: malformed grant: the input ends too soon
1 granted 3b6a27bc for f39fd6e5
2 resting f39fd6e5/2: buy 1 at 9
3 revoked 3b6a27bc for f39fd6e5
4 ignored 3b6a27bc/4: the key is revoked
5 ignored 3b6a27bc/5: the key is revoked
`)
	}
}

func TestSpentNoncesOutliveARestartAndAnUpgrade(t *testing.T) {
	t.Parallel()
	r := newRig(t, withState(`{"version":1,"network":"%s","next":1,"logged":0,"book":{"bids":null,"asks":[{"account":"%s","nonce":1,"quantity":1,"price":9}]}}`,
		network, maker.Public()))
	for _, step := range []step{
		{taker, 1, "buy 1 at 9", "trade 1 at 9: taker/1 takes from maker/1"},
		{taker, 1, "buy 1 at 9", "ignored taker/1: that nonce is spent"},
		{maker, 1, "sell 1 at 9", "ignored maker/1: that nonce is spent"},
	} {
		play(t, r, 0, step)
		r.restart()
	}
}

func TestCrashBetweenLogAndStateRepeatsNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	r.apply(protocol.Entry{}, maker.Public(), 1, "saved")
	if _, err := Open(r.config, Earlier{}); err == nil {
		t.Error("two books share a folder")
	}
	must(0, r.Close())
	path := filepath.Join(r.config.Dir, "events.log")
	must(0, os.WriteFile(path, append(must(os.ReadFile(path)), "1 tor"...), 0o644))
	if _, err := Open(executor.Config{Dir: r.config.Dir, Venue: grant.Venue{Network: protocol.Hash{2}}}, Earlier{}); err == nil {
		t.Error("the book of another network was opened")
	}
	r.restart()
	r.apply(protocol.Entry{}, maker.Public(), 2, "again")
	const want = "0 ignored maker/1: not an order\n1 ignored maker/2: not an order\n"
	if r.expect(want); names.Replace(string(must(os.ReadFile(path)))) != want {
		t.Errorf("the log is %q", must(os.ReadFile(path)))
	}
}
