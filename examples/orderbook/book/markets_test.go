package book

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"tidewater/executor"
	"tidewater/protocol"
)

func TestMarketsShareNoncesAndNothingElse(t *testing.T) {
	t.Parallel()
	play(t, newRig(t, nil), 0, []step{
		{maker, 1, "BT sell 10 at 101", "resting maker/1: sell 10 at 101 in BT"},
		{maker, 1, "ET sell 10 at 101", "ignored maker/1: that nonce is spent"},
		{maker, 2, "ZZ sell 10 at 101", "resting maker/2: sell 10 at 101 in ZZ"},
		{taker, 1, "buy 1 at 101", "resting taker/1: buy 1 at 101"},
		{taker, 2, "00 buy 1 at 101", "resting taker/2: buy 1 at 101 in 00"},
		{taker, 3, "BT buy 1 at 102", "trade 1 at 101 in BT: taker/3 takes from maker/1"},
		{taker, 4, "bt buy 1 at 102", "ignored taker/4: not an order"},
		{taker, 4, "BTC buy 1 at 102", "ignored taker/4: not an order"},
		{taker, 4, "BT cancel all", "ignored taker/4: not an order"},
		{taker, 4, "00 cancel 2", "cancelled taker/2"},
		{maker, 3, "cancel all", "cancelling all of maker|cancelled maker/2|cancelled maker/1"},
		{maker, 4, "cancel all", "cancelling all of maker"},
		{maker, 5, "cancel all after 3600001", "ignored maker/5: the wait must be from 0 to 3,600,000 ms"},
		{maker, 5, "cancel all after 18446744073709551615", "ignored maker/5: the wait must be from 0 to 3,600,000 ms"},
		{maker, 5, "sell 2 at 1", "trade 1 at 101: maker/5 takes from taker/1|resting maker/5: sell 1 at 1"},
	}...)
}

func TestCancelAllLetsNoHeldTakerBackOut(t *testing.T) {
	t.Parallel()
	events := race(t, true, timed{0, maker, 1, "sell 4 at 101"}, timed{0, taker, 2, "buy 1 at 1"}, buy,
		timed{40, taker, 3, "cancel all"}, timed{60, taker, 4, "cancel all"})
	const want = `3 cancelling all of taker
3 cancelled taker/2
4 cancelling all of taker
2 trade 4 at 101: taker/1 takes from maker/1
2 resting taker/1: buy 6 at 105
3 cancelled taker/1
`
	if !strings.HasSuffix(events, want) {
		t.Errorf("got\n%s", events)
	}
}

func TestASwitchGoesBeforeTheTakersThatAreDueAfterIt(t *testing.T) {
	t.Parallel()
	set := func(ms protocol.Stamp, wait int) timed {
		return timed{ms, maker, 100 + uint64(ms), fmt.Sprint("cancel all after ", wait)}
	}
	buyAt := func(ms protocol.Stamp) timed { return timed{ms, taker, 1, "buy 10 at 105"} }
	for name, c := range map[string]struct {
		calls  []timed
		trades bool
	}{
		"a taker that is due before": {[]timed{set(0, 1000), buyAt(780)}, true},
		"a taker that is due after":  {[]timed{set(0, 1000), buyAt(800)}, false},
		"a later setting":            {[]timed{set(0, 1000), set(700, 1000), buyAt(1400)}, true},
		"a shorter setting":          {[]timed{set(0, 9000), set(700, 100), buyAt(1400)}, false},
		"a cleared switch":           {[]timed{set(0, 1000), set(700, 0), buyAt(5000)}, true},
		"a copy of a setting":        {[]timed{set(0, 1000), {700, maker, 100, "cancel all after 1000"}, buyAt(1400)}, false},
	} {
		for _, live := range []bool{false, true} {
			events := race(t, live, append([]timed{quote}, c.calls...)...)
			if strings.Contains(events, hit) != c.trades || !c.trades && !strings.Contains(events, "tripped the switch of maker") {
				t.Errorf("%s:\n%s", name, events)
			}
		}
	}
}

func TestASwitchWaitsForTheSettledTimeThroughARestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	at := func(now, settled protocol.Stamp) protocol.Entry {
		return protocol.Entry{Time: protocol.EntryTime(today+now*protocol.Second, today+settled*protocol.Second), ID: expiring(2 * today)}
	}
	r.apply(at(0, 0), maker.Public(), 1, "cancel all after 1000")
	r.apply(at(0, 0), maker.Public(), 2, "BT buy 1 at 9")
	r.apply(at(5, 0), maker.Public(), 3, "cancel all after 1000") // a stall held it back
	r.restart()
	must(0, r.Settle(today+6*protocol.Second))
	r.expect("0 set the switch of maker to 1000 ms\n1 resting maker/2: buy 1 at 9 in BT\n2 set the switch of maker to 1000 ms\n")
	must(0, r.Settle(today+7*protocol.Second))
	r.expect("2 tripped the switch of maker\n2 cancelled maker/2\n")
}

// randomCall gives every kind of payload, from a few keys with small nonces, so that they often meet.
func randomCall(random *rand.Rand, i int) protocol.Call {
	keys := []protocol.PublicKey{deskA, deskB, rival, maker.Public(), taker.Public(), freeKey(random.IntN(20))}
	near := func() int { return max(i/3+4-random.IntN(12), 0) }
	payload := fmt.Sprintf("%s%s %d at %d", []string{"", "BT "}[random.IntN(2)], []string{"buy", "sell"}[random.IntN(2)], 1+random.IntN(9), 100+random.IntN(6))
	switch kind := random.IntN(40); {
	case kind < 8:
		payload = fmt.Sprint("cancel ", near())
	case kind < 10:
		payload = fmt.Sprint("cancel ", near(), " of ", keys[random.IntN(3)])
	case kind < 11:
		payload = "cancel all"
	case kind < 14:
		payload = fmt.Sprint("cancel all after ", 20*random.IntN(40))
	}
	return protocol.Call{Account: keys[random.IntN(len(keys))], Nonce: uint64(near()), Payload: []byte(payload)}
}

func TestCopiesThatRestartOrReplayHaveOneHash(t *testing.T) {
	t.Parallel()
	run := func(seed uint64, live bool, last string) (events string, saved executor.Snapshot) {
		r := newRig(t, func(r *rig) {
			r.past, r.config.Saved = &executor.Past{Grants: deskGrants()}, func(s executor.Snapshot) { saved = s }
		})
		random, now := rand.New(rand.NewPCG(seed, 2)), today
		for i := range 1500 {
			for range random.IntN(4) * random.IntN(4) * (1 + 20*(random.IntN(100)/99)) {
				if now += 10 * protocol.Millisecond; live {
					must(0, r.Settle(now))
				}
			}
			if live && i%300 == 299 {
				r.restart()
			}
			call := randomCall(random, i)
			r.apply(protocol.Entry{Time: protocol.EntryTime(now, now), ID: expiring(now + protocol.Second)}, call.Account, call.Nonce, string(call.Payload))
		}
		r.apply(protocol.Entry{Time: protocol.EntryTime(now, now), ID: expiring(now + protocol.Second)}, maker.Public(), 1<<20, last)
		events = r.events()
		must(0, r.Close())
		return events, saved
	}
	for seed := range uint64(4) {
		live, liveHash := run(seed, true, "ZZ buy 1 at 1")
		replay, replayHash := run(seed, false, "ZZ buy 1 at 1")
		if live != replay || liveHash != replayHash || !strings.Contains(live, "trade") || !strings.Contains(live, "tripped") {
			t.Fatalf("seed %d: a live copy has %v, and a replay %v", seed, liveHash, replayHash)
		}
		if _, other := run(seed, false, "ZZ buy 2 at 1"); other.Hash == replayHash.Hash || other.Position != replayHash.Position {
			t.Errorf("seed %d: another book has %v", seed, other)
		}
	}
}

func FuzzEveryPayloadGetsALine(f *testing.F) {
	for _, seed := range []string{"BT buy 1 at 2", " sell\u00a01 at 0 ", "cancel all after 5", "cancel 1 of " + deskA.String(), "tidewater1:grant", "\xff\n"} {
		f.Add(seed)
	}
	r, nonce := newRig(f, nil), uint64(0)
	f.Fuzz(func(t *testing.T, payload string) {
		position := r.Next()
		nonce++
		r.apply(protocol.Entry{}, maker.Public(), nonce, payload)
		must(0, r.Settle(2*protocol.SpanOf(executor.LongestSwitch)))
		events := r.events()
		for line := range strings.Lines(events) {
			if !strings.HasPrefix(line, fmt.Sprint(position, " ")) {
				t.Errorf("%q gave the line %q", payload, line)
			}
		}
		if events == "" {
			t.Errorf("%q gave no line", payload)
		}
	})
}

func TestAnOwnersStreamHasTheManualsEvents(t *testing.T) {
	t.Parallel()
	d := newDesks(t)
	d.post(deskA, 7, "BT sell 10 at 101")
	d.post(taker.Public(), 1<<63, "BT buy 4 at 105")
	d.now += protocol.Second
	d.post(deskA, 7, "BT sell 10 at 101")
	d.post(deskB, 1, "cancel all after 5000")
	must(0, d.Settle(d.now+6*protocol.Second))
	must(0, d.Sync())
	server := httptest.NewServer(d.Book)
	defer server.Close()
	const order = `"placed":0,"market":"BT","side":"sell","price":"101","left":`
	for owner, want := range map[protocol.PublicKey]string{
		wallet: `0 0 {"type":"resting","nonce":"7","key":"A",` + order + `"10"}
2 1 {"type":"fill","nonce":"7","key":"A",` + order + `"6","quantity":"4","role":"maker"}
3 2 {"type":"rejected","nonce":"7","key":"A","reason":"that nonce is spent"}
4 3 {"type":"switch_set","nonce":"1","key":"B","wait_ms":5000}
5 3 {"type":"switch_tripped","nonce":"0"}
6 3 {"type":"cancelled","nonce":"7","key":"A",` + order + `"6"}
`,
		taker.Public(): `1 1 {"type":"fill","nonce":"9223372036854775808","placed":1,"market":"BT","side":"buy","price":"101","left":"0","quantity":"4","role":"taker"}
`,
	} {
		socket, _, err := websocket.Dial(t.Context(), fmt.Sprintf("%s?owner=%v&from=0", server.URL, owner), nil) //nolint:bodyclose // Dial closes it
		must(0, err)
		var message executor.Message[json.RawMessage]
		must(0, wsjson.Read(t.Context(), socket, &message))
		_ = socket.CloseNow()
		got := ""
		for _, e := range message.Events {
			got += fmt.Sprintln(e.Number, e.Position, string(e.Event))
		}
		if got = strings.NewReplacer(deskA.String(), "A", deskB.String(), "B").Replace(got); got != want {
			t.Errorf("got\n%swant\n%s", got, want)
		}
	}
}
