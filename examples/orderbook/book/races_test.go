package book

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater/executor"
	"tidewater/grant"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// judge follows a book's events. Once a cancel has come, its order may trade only as a taker, and with orders from before it.
type judge struct {
	*testing.T
	delay  protocol.Stamp
	times  []protocol.Stamp  // by position
	placed map[string]uint64 // by an order's name in the log
	// cancelled has the position of each order's first cancel, and expired the first deadline that passed after it was placed.
	cancelled map[string]uint64
	expired   map[string]protocol.Stamp
	// races counts the orders that were cancelled as takers, with something left.
	races int
}

// check takes the events that came before the call at next.
func (j *judge) check(events string, next uint64) {
	for line := range strings.Lines(events) {
		var position, quantity, price uint64
		var taker, maker string
		if _, err := fmt.Sscanf(line, "%d resting %s", &position, &taker); err == nil {
			if at, has := j.cancelled[strings.TrimSuffix(taker, ":")]; has && at < next {
				j.races++
			}
		}
		if _, err := fmt.Sscanf(line, "%d trade %d at %d: %s takes from %s", &position, &quantity, &price, &taker, &maker); err != nil {
			continue
		}
		isGone := func(order string) bool {
			at, cancelled := j.cancelled[order]
			deadline, expired := j.expired[order]
			return cancelled && at < next || expired && deadline <= j.times[position]+j.delay
		}
		if isGone(maker) || isGone(taker) && j.placed[maker] > position {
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
		j := judge{T: t, delay: protocol.SpanOf(delay), placed: map[string]uint64{}, cancelled: map[string]uint64{}, expired: map[string]protocol.Stamp{}}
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
			j.check(r.events(), position)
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

func TestAHeldQuoteTakesALaterOrderWhenItsOwnDelayEnds(t *testing.T) {
	t.Parallel()
	var seen error
	if strings.Contains(race(t, true, timed{0, taker, 1, "buy 1 at 101"}, timed{0, maker, 1, "sell 100 at 101"},
		timed{180, taker, 2, "buy 99 at 101"}, timed{240, maker, 2, "cancel 1"}), "trade 99") {
		seen = errors.New("a bid at 180 ms beat a cancel at 240 ms")
	}
	knownbug.Always(t, seen)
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
