package book

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// timed is a call and its time in milliseconds. The feed has settled up to that time.
type timed struct {
	ms      protocol.Stamp
	key     *protocol.PrivateKey
	nonce   uint64
	payload string
}

// race executes calls, and returns their events. A live copy also learns of settled times between the calls.
func race(t *testing.T, live bool, calls ...timed) string {
	const start = 100 * protocol.Second
	r, now := newRig(t, nil), start
	defer r.Close()
	for _, c := range calls {
		for ; now < start+c.ms*protocol.Millisecond; now += 10 * protocol.Millisecond {
			if live {
				must(0, r.Settle(now))
			}
		}
		r.apply(protocol.Entry{Time: protocol.EntryTime(now, now), ID: protocol.ID{1}}, c.key.Public(), c.nonce, c.payload)
	}
	must(0, r.Settle(2*start))
	return r.events()
}

var (
	quote, decoy = timed{0, maker, 1, "sell 10 at 101"}, timed{0, taker, 2, "sell 10 at 100"}
	buy, pull    = timed{20, taker, 1, "buy 10 at 105"}, timed{200, taker, 3, "cancel 2"}
)

const hit = "trade 10 at 101: taker/1 takes from maker/1"

func TestNoLaterOrderKeepsAHeldTakerFromItsMaker(t *testing.T) {
	t.Parallel()
	for name, calls := range map[string][]timed{
		"a better offer":              {quote, buy, {80, taker, 2, "sell 10 at 100"}},
		"its cancel":                  {quote, buy, {80, taker, 2, "cancel 1"}},
		"a later bid, behind a decoy": {quote, decoy, buy, {60, taker, 4, "buy 10 at 101"}, pull},
	} {
		if events := race(t, true, calls...); !strings.Contains(events, hit) {
			t.Errorf("%s:\n%s", name, events)
		}
	}
}

func TestATraderSteersItsTakerWithAnOfferThatRestedBeforeIt(t *testing.T) {
	t.Parallel()
	var seen error
	if !strings.Contains(race(t, true, quote, decoy, buy), hit) && strings.Contains(race(t, true, quote, decoy, buy, pull, timed{240, maker, 2, "cancel 1"}), hit) {
		seen = errors.New("a choice at 200 ms beat a cancel at 240 ms")
	}
	knownbug.Always(t, seen)
}

func TestATraderChoosesLateWhetherToTakeALaterOrder(t *testing.T) {
	t.Parallel()
	calls := []timed{decoy, buy, {40, taker, 3, "cancel 2"}, {100, maker, 1, "sell 10 at 101"}}
	pulled := timed{320, maker, 2, "cancel 1"}
	var seen error
	if strings.Contains(race(t, true, append(calls, pulled)...), hit) && !strings.Contains(race(t, true, append(calls, timed{280, taker, 4, "cancel 1"}, pulled)...), hit) {
		seen = errors.New("a choice at 280 ms beat a cancel at 320 ms")
	}
	knownbug.Always(t, seen)
}

func TestHeldTakersShareMakersInTheirOrder(t *testing.T) {
	t.Parallel()
	events := race(t, true, timed{0, maker, 1, "sell 5 at 100"}, timed{0, maker, 2, "sell 5 at 101"},
		timed{20, taker, 1, "buy 3 at 101"}, timed{40, taker, 2, "buy 9 at 101"})
	const want = `2 trade 3 at 100: taker/1 takes from maker/1
3 trade 2 at 100: taker/2 takes from maker/1
3 trade 5 at 101: taker/2 takes from maker/2
3 resting taker/2: buy 2 at 101
`
	if !strings.HasSuffix(events, want) {
		t.Errorf("got\n%s", events)
	}
}

func TestALiveCopyAndAReplayAgree(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		random, calls := rand.New(rand.NewPCG(seed, 1)), make([]timed, 100)
		var ms protocol.Stamp
		for i := range calls {
			ms += 20 * protocol.Stamp(random.IntN(4)*random.IntN(4))
			calls[i] = timed{ms, maker, uint64(i), fmt.Sprintf("cancel %d", max(i-random.IntN(8), 0))}
			if side := random.IntN(3); side < 2 {
				calls[i].payload = fmt.Sprintf("%s %d at %d", []string{"buy", "sell"}[side], 1+random.IntN(9), 100+random.IntN(3))
			}
		}
		if live, replay := race(t, true, calls...), race(t, false, calls...); live != replay || !strings.Contains(live, "trade") {
			t.Fatalf("seed %d: live\n%s\nreplayed\n%s", seed, live, replay)
		}
	}
}
