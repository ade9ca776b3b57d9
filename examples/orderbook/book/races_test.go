package book

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater/executor"
	"tidewater/grant"
	"tidewater/protocol"
)

// judge follows a book's events. Two orders trade only once the later has had its delay. Once a cancel has come, its order
// may trade only at its release, and with orders from before it.
type judge struct {
	*testing.T
	delay  protocol.Stamp
	times  []protocol.Stamp  // by position
	placed map[string]uint64 // by an order's name in the log
	// cancelled has the position of each order's first cancel, and expired the first deadline that passed after it was placed.
	cancelled map[string]uint64
	expired   map[string]protocol.Stamp
	rested    map[string]bool
	// races counts the orders that were cancelled as takers, with something left.
	races int
}

// check takes the events that came before the call at next, which had a settled time.
func (j *judge) check(events string, next uint64, settled protocol.Stamp) {
	for line := range strings.Lines(events) {
		var position, quantity, price uint64
		var taker, maker string
		if _, err := fmt.Sscanf(line, "%d resting %s", &position, &taker); err == nil {
			taker = strings.TrimSuffix(taker, ":")
			j.rested[taker] = true
			if at, has := j.cancelled[taker]; has && at < next {
				j.races++
			}
		}
		if _, err := fmt.Sscanf(line, "%d trade %d at %d: %s takes from %s", &position, &quantity, &price, &taker, &maker); err != nil {
			continue
		}
		due := j.times[max(j.placed[taker], j.placed[maker])] + j.delay
		if due > settled {
			j.Fatalf("a cancel could still have come in time, before position %d: %s", next, line)
		}
		isGone := func(order string) bool {
			at, cancelled := j.cancelled[order]
			deadline, expired := j.expired[order]
			return cancelled && at < next || expired && deadline <= due
		}
		if isGone(maker) || isGone(taker) && (j.rested[taker] || j.placed[maker] > j.placed[taker]) {
			j.Fatalf("a cancel was beaten before position %d: %s", next, line)
		}
	}
}

func TestNoTakerBeatsACancel(t *testing.T) {
	t.Parallel()
	races := 0
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 3))
		delay := []time.Duration{10, 200, 350, 3000}[seed%4] * time.Millisecond
		r := newRig(t, func(r *rig) { r.delay, r.past = delay, new(executor.Past) })
		j := judge{T: t, delay: protocol.SpanOf(delay), placed: map[string]uint64{}, cancelled: map[string]uint64{}, expired: map[string]protocol.Stamp{}, rested: map[string]bool{}}
		const owners = 5
		var orders [owners][]uint64
		var deadlines [owners]protocol.Stamp
		name := func(owner int, nonce uint64) string { return fmt.Sprintf("%02x000001/%d", owner, nonce) }
		now, settled := today, today
		for position := range uint64(300) {
			now += j.delay / 10 * protocol.Stamp(random.IntN(3)*random.IntN(3))
			settled = max(settled, now-j.delay/10*protocol.Stamp(random.IntN(20))) // as liars and stalls hold it back
			for owner, deadline := range deadlines {
				if deadline == 0 || deadline > settled {
					continue
				}
				for _, nonce := range orders[owner] {
					if _, has := j.expired[name(owner, nonce)]; !has {
						j.expired[name(owner, nonce)] = deadline
					}
				}
				deadlines[owner] = 0
			}
			entry, owner := protocol.Entry{Time: protocol.EntryTime(now, settled), ID: expiring(2 * today)}, random.IntN(owners)
			var payload string
			var cancels []uint64
			switch own, kind := orders[owner], random.IntN(20); {
			case kind < 12 || len(own) == 0:
				payload = fmt.Sprintf("%s %d at %d", []string{"buy", "sell"}[random.IntN(2)], 1+random.IntN(2)*random.IntN(100), 100+random.IntN(5))
				orders[owner], j.placed[name(owner, position)] = append(own, position), position
			case kind < 17:
				cancels = own[max(len(own)-1-random.IntN(2), 0):][:1]
				payload = fmt.Sprint("cancel ", cancels[0])
			case kind < 18:
				payload, cancels = "cancel all", own
			default:
				wait := delay / 10 * time.Duration(1+random.IntN(20))
				payload, deadlines[owner] = fmt.Sprint("cancel all after ", wait.Milliseconds()), entry.Time+protocol.SpanOf(wait)
			}
			for _, nonce := range cancels {
				if _, has := j.cancelled[name(owner, nonce)]; !has {
					j.cancelled[name(owner, nonce)] = position
				}
			}
			if seed%2 == 0 {
				must(0, r.Settle(settled))
			}
			if position == 100+seed {
				r.restart()
			}
			j.times = append(j.times, entry.Time)
			r.apply(entry, freeKey(owner), position, payload)
			j.check(r.events(), position, entry.Settled())
		}
		must(0, r.Settle(now+10*j.delay))
		if bids, asks := r.side(0, false), r.side(0, true); bids.count > 0 && asks.count > 0 && bids.best >= ^asks.best {
			t.Errorf("seed %d: the book stays crossed", seed)
		}
		must(0, r.Close())
		races += j.races
	}
	if races < 100 {
		t.Errorf("only %d takers were cancelled with something left", races)
	}
}

func TestTheRestOfACancelledTakerIsCancelledOnce(t *testing.T) {
	t.Parallel()
	events := race(t, true, timed{0, taker, 1, "sell 1 at 105"}, timed{0, taker, 2, "buy 1 at 101"},
		timed{0, maker, 1, "sell 100 at 101"}, timed{40, taker, 3, "buy 99 at 105"}, timed{80, maker, 2, "cancel 1"})
	const want = `2 trade 1 at 101: maker/1 takes from taker/2
2 resting maker/1: sell 99 at 101
4 cancelled maker/1
3 trade 1 at 105: taker/3 takes from taker/1
3 resting taker/3: buy 98 at 105
`
	if !strings.HasSuffix(events, want) {
		t.Errorf("got\n%s", events)
	}
}

func TestWhatIsLeftOfATakerWaitsForTheDelayOfALaterOrder(t *testing.T) {
	t.Parallel()
	const rests = "1 resting maker/1: sell 99 at 101\n"
	bid := timed{180, taker, 2, "buy 99 at 102"}
	for name, c := range map[string]struct {
		calls []timed
		want  string
	}{
		"no cancel":             {[]timed{bid}, "1 trade 99 at 102: maker/1 takes from taker/2\n"},
		"its cancel":            {[]timed{bid, {240, maker, 2, "cancel 1"}}, "3 cancelled maker/1\n"},
		"its switch":            {[]timed{{100, maker, 2, "cancel all after 260"}, bid}, "2 tripped the switch of maker\n2 cancelled maker/1\n"},
		"a cancel that is late": {[]timed{bid, {400, maker, 2, "cancel 1"}}, "1 trade 99 at 102: maker/1 takes from taker/2\n3 nothing to cancel at maker/1\n"},
		"a later, better bid":   {[]timed{{20, taker, 3, "buy 99 at 101"}, bid}, "1 trade 99 at 102: maker/1 takes from taker/2\n"},
		"a later taker": {[]timed{{100, taker, 2, "buy 99 at 102"}, {180, taker, 3, "sell 5 at 100"}},
			"3 trade 99 at 102: maker/1 takes from taker/2\n3 resting taker/3: sell 5 at 100\n"},
		"a bid that is replaced": {[]timed{bid, {280, taker, 3, "cancel 2"}, {280, taker, 4, "buy 99 at 102"}, {380, taker, 5, "cancel 4"}},
			"3 cancelled taker/2\n4 trade 99 at 101: taker/4 takes from maker/1\n5 nothing to cancel at taker/4\n"},
	} {
		for _, live := range []bool{false, true} {
			events := race(t, live, append([]timed{{0, taker, 1, "buy 1 at 101"}, {0, maker, 1, "sell 100 at 101"}}, c.calls...)...)
			if !strings.HasSuffix(events, rests+c.want) {
				t.Errorf("%s:\n%s", name, events)
			}
		}
	}
}

func TestNoStallTripsTheSwitchOfAMakerThatKeptSending(t *testing.T) {
	t.Parallel()
	for _, stall := range []protocol.Stamp{16, 60, 3600} {
		for _, keptSending := range []bool{true, false} {
			d := newDesks(t)
			d.post(deskA, 1, "cancel all after 5000")
			d.quote(deskA, 2, 1)
			end, payload := today+stall*protocol.Second, "hello"
			if keptSending {
				payload = "cancel all after 5000"
			}
			d.apply(protocol.Entry{Time: protocol.LimitedEntryTime(end, protocol.Second), ID: expiring(2 * today)}, deskA, 3, payload)
			if must(0, d.Settle(end+protocol.Second)); strings.Contains(d.events(), "tripped") == keptSending {
				t.Errorf("after a stall of %d s, with renewals: %v", stall, keptSending)
			}
		}
	}
}

func TestACounterNamesNoOtherDesksOrder(t *testing.T) {
	t.Parallel()
	d := newDesks(t)
	d.quote(deskA, 1, 5)
	d.send(deskB, 2, "cancelled 09000000/1 in advance", "cancel 1") // its first order was lost
	d.quote(deskB, 3, 1)
	d.send(deskB, nonceAt(d.now), "cancelled 09000000/4 in advance", "cancel 4")
	if d.resting != 6 {
		t.Errorf("%d orders rest", d.resting)
	}
}

func TestAKeyWhoseGrantWasRefusedTradesForNobody(t *testing.T) {
	t.Parallel()
	venue, key, granted, _ := grantVectors()
	other := must(grant.WalletFromHex(strings.Repeat("01", 32)))
	for _, refused := range [][]byte{granted[:60], must(other.Grant(grant.Venue{Network: venue.Network, Name: "another"}, key, today.Time()))} {
		r := newRig(t, func(r *rig) { r.config.Venue = venue })
		r.apply(protocol.Entry{}, key, 1, string(refused))
		r.apply(protocol.Entry{}, rival, 1, string(must(other.Revoke(venue, key))))
		r.restart()
		r.events()
		for _, payload := range []string{"buy 1 at 9", string(granted), "buy 1 at 9"} {
			r.apply(protocol.Entry{}, key, 1, payload)
		}
		r.expect(`2 ignored 3b6a27bc/1: the key's grant was refused, so it trades for nobody
3 granted 3b6a27bc for f39fd6e5
4 resting f39fd6e5/1: buy 1 at 9
`)
	}
}
