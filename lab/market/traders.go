//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/client"
	"tidewater/client/sender"
	"tidewater/grant"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	// greedyCalls is the rate of the pass of a trader that sends far more.
	greedyCalls = 40
	bulkBytes   = 4000
	racers      = 8
	takerDelay  = 200 * time.Millisecond
)

type traders struct {
	*network
	record  *record
	trading context.Context
	running sync.WaitGroup
	readers readers
	foreign []*process
}

// A trader has one client and one Stream.
type trader struct {
	*traders
	name   string
	client *client.Client
	stream *client.Stream
	key    *protocol.PrivateKey
	random *rand.Rand
}

func (t *traders) dial(relays ...string) *client.Client {
	c := get(client.New(client.Config{Genesis: get(protocol.ParseGenesis(t.genesis)), Relays: relays}))
	_ = c.Wait(context.Background()) // it goes on trying
	return c
}

func (t *traders) newTrader(name string, c *client.Client, lifetime time.Duration) *trader {
	random := t.scene.Random(name)
	return &trader{t, name, c, get(c.Stream(client.StreamConfig{Lifetime: lifetime})), protocol.GenerateKey(), random}
}

// ample returns a pass that no trader here can use up.
func (t *traders) ample(account protocol.PublicKey) protocol.Pass {
	pass, _ := t.scene.PassOf(sender.Holding{Account: account})
	t.record.with(func() { t.record.Passes[account.String()] = true })
	return pass
}

func (t *trader) holding() *trader {
	must(t.client.Carry(t.ample(t.key.Public())))
	return t
}

// every runs step at random times, with that mean gap, until trading ends.
func (t *trader) every(gap time.Duration, step func()) {
	t.running.Go(func() {
		for wait.Sleep(t.trading, between(t.random, 0, 2*gap)) {
			step()
		}
	})
}

func (t *traders) begin() {
	t.record.Passes = map[string]bool{}
	direct, others, relayed := t.dial(), t.dial(), t.dial(t.followers[1].url, t.followers[2].url)
	first := t.newTrader("maker", direct, 0).holding()
	first.quote(15 * time.Millisecond)
	t.newTrader("hasty maker", others, 150*time.Millisecond).holding().quote(40 * time.Millisecond)
	t.newTrader("relayed maker", relayed, 0).holding().quote(40 * time.Millisecond)
	t.newTrader("format 1", others, 0).holding().sendSingles()
	t.newTrader("grantee", others, 0).lease()
	for i := range racers {
		t.newTrader(fmt.Sprint("racer ", i), direct, 0).holding().race(t.newTrader(fmt.Sprint("taker ", i), others, 0).holding(), fmt.Sprint("R", i))
	}
	greedy := t.newTrader("greedy", t.dial(), 0)
	must(greedy.client.Carry(protocol.SignPass(t.scene.Genesis.Network(), t.scene.IssuerKey(), greedy.key.Public(),
		protocol.Quota{Calls: greedyCalls, Bytes: 1 << 20}, protocol.StampOf(time.Now().Add(time.Hour)))))
	greedy.every(20*time.Millisecond, func() {
		if greedy.send(greedy.key, "GY 1", "GY 2", "GY 3", "GY 4"); greedy.client.Allowance() > 0 {
			t.record.with(func() { t.record.Allowances++ })
		}
	})
	stranger := t.newTrader("stranger", t.dial(), 0)
	stranger.every(40*time.Millisecond, func() { stranger.send(protocol.GenerateKey(), "ST 1", "ST 2", "ST 3") })
	if *bulk > 0 {
		filler, junk := t.newTrader("bulk", t.dial(), 0).holding(), "ZZ"+strings.Repeat("z", bulkBytes-2)
		filler.every(20*time.Second/time.Duration(*bulk), func() { filler.send(filler.key, slices.Repeat([]string{junk}, 20)...) })
	}
	t.beginForeign()
	t.beginReading(first.key.Public())
}

// note records calls before they leave, and returns what records their outcomes.
func (t *trader) note(key *protocol.PrivateKey, chained bool, after *name, payloads ...string) (calls []client.Call, noted []*call, done func([]client.Outcome)) {
	for i, payload := range payloads {
		calls = append(calls, client.Call{Key: key, Nonce: client.NextNonce(), Payload: []byte(payload)})
		noted = append(noted, &call{name: name{key.Public(), calls[i].Nonce}, Trader: t.name, Chained: chained, Joined: i > 0, After: after,
			Sum: crc32.ChecksumIEEE(calls[i].Payload), Sent: t.record.now()})
	}
	t.record.with(func() { t.record.Calls = append(t.record.Calls, noted...) })
	return calls, noted, func(outcomes []client.Outcome) {
		for _, o := range outcomes {
			t.end(noted[o.Index], o.Entry.Position, o.Err)
		}
	}
}

func (t *trader) end(c *call, position uint64, err error) {
	t.record.with(func() {
		c.Outcomes, c.Ended, c.Position, c.Outcome = c.Outcomes+1, t.record.now(), position, unknown
		switch {
		case err == nil:
			c.Outcome = ordered
			return
		case errors.Is(err, client.ErrNever):
			c.Outcome = never
		case errors.Is(err, client.ErrNotSent):
			c.Outcome = notSent
		}
		c.Why = err.Error()
	})
}

// A sent is one Send. Its ticket is nil if that failed.
type sent struct {
	ticket *client.Ticket
	first  *call
}

func (t *trader) taken(noted []*call, ticket *client.Ticket, err error) sent {
	for i := 0; err != nil && i < len(noted); i++ {
		t.end(noted[i], 0, err)
	}
	return sent{ticket, noted[0]}
}

func (s sent) wait() bool {
	if s.ticket == nil {
		return false
	}
	_, err := s.ticket.Wait(context.Background())
	return err == nil
}

func (t *trader) send(key *protocol.PrivateKey, payloads ...string) sent {
	calls, noted, done := t.note(key, true, nil, payloads...)
	ticket, err := t.stream.Send(done, calls...)
	return t.taken(noted, ticket, err)
}

func (t *trader) cancel(market string, order sent) sent {
	calls, noted, done := t.note(t.key, false, &order.first.name, fmt.Sprint(market, " cancel ", order.first.Nonce))
	ticket, err := t.stream.SendAfter(order.ticket, done, calls...)
	return t.taken(noted, ticket, err)
}

func (t *trader) order() string {
	return fmt.Sprint("BT ", []string{"buy", "sell"}[t.random.IntN(2)], " ", 1+t.random.IntN(9), " at ", 95+t.random.IntN(10))
}

func (t *trader) quote(gap time.Duration) {
	t.every(gap, func() {
		orders := make([]string, 1+t.random.IntN(1+t.random.IntN(16)))
		for i := range orders {
			orders[i] = t.order()
		}
		if s := t.send(t.key, orders...); s.ticket != nil && t.random.IntN(3) == 0 {
			t.cancel("BT", s)
		}
	})
}

func (t *trader) sendSingles() {
	t.every(150*time.Millisecond, func() {
		calls, noted, done := t.note(t.key, true, nil, t.order())
		tx := get(t.client.Sign(t.key, calls[0].Nonce, calls[0].Payload))
		t.taken(noted, nil, t.client.Send(client.Batch{Txs: []protocol.Tx{tx}, Done: done}))
	})
}

// race has a market to itself. Each quote is dearer than the last, so that no earlier taker can trade with it.
func (t *trader) race(taker *trader, market string) {
	price := 0
	t.every(10*time.Millisecond, func() {
		price++
		quote := t.send(t.key, fmt.Sprint(market, " sell 1 at ", price))
		if !quote.wait() {
			return
		}
		took := taker.send(taker.key, fmt.Sprint(market, " buy 1 at ", price))
		time.Sleep(between(t.random, 0, takerDelay*3/4))
		cancel := t.cancel(market, quote)
		gap := t.record.now() - took.first.Sent
		for tries := 0; !cancel.wait() && tries < 3000; tries++ {
			time.Sleep(20 * time.Millisecond)
			cancel = t.cancel(market, quote)
		}
		took.wait()
		t.record.with(func() { t.record.Races = append(t.record.Races, race{quote.first, took.first, gap}) })
	})
}

func (t *trader) lease() {
	wallet := get(grant.WalletFromHex(strings.Repeat("17", 32)))
	venue := grant.Venue{Network: t.scene.Genesis.Network(), Name: "orderbook"}
	t.every(200*time.Millisecond, func() {
		key, l := protocol.GenerateKey(), lease{Owner: wallet.Account()}
		must(t.client.Carry(t.ample(key.Public())))
		for i, payload := range []string{string(get(wallet.Grant(venue, key.Public(), time.Now().Add(time.Hour)))), "GR sell 1 at 5",
			string(get(wallet.Revoke(venue, key.Public()))), "GR sell 1 at 5"} {
			l.Calls[i] = t.send(key, payload).first
			time.Sleep(between(t.random, 0, 30*time.Millisecond))
		}
		t.record.with(func() { t.record.Leases = append(t.record.Leases, l) })
	})
}

// finish waits for the last outcomes, and has the readers catch up.
func (t *traders) finish() {
	t.running.Wait()
	t.record.Ended = t.record.now()
	t.finishForeign()
	for open, tries := true, 0; open && tries < 150; tries++ {
		time.Sleep(200 * time.Millisecond)
		open = false
		t.record.with(func() {
			for _, c := range t.record.Calls {
				open = open || c.Outcomes == 0
			}
		})
	}
	t.finishReading()
}
