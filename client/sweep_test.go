package client

import (
	"errors"
	"testing"
	"time"

	"tidewater/protocol"
)

func TestAReceiptForALaterFlightCutsTheBlindWaitShort(t *testing.T) {
	draft := protocol.Genesis{Name: "fake"}
	for i := range 5 {
		draft.Operators = append(draft.Operators, protocol.Operator{Name: string(rune('a' + i)), Key: protocol.KeyFromSeed([32]byte{byte(i)}).Public()})
	}
	genesis, err := protocol.NewGenesis(draft)
	if err != nil {
		t.Fatal(err)
	}
	sent := time.Unix(100, 0)
	for _, c := range []struct {
		answered, after time.Duration // since the flight was sent
		asks            bool
	}{{time.Millisecond, doubtBackoff, true}, {-time.Millisecond, doubtBackoff, false}, {-time.Millisecond, blindWait, true}} {
		source := &link{health: health{up: true, answered: sent.Add(c.answered)}}
		other := &link{number: 1, health: health{up: true}}
		f := &flight{sent: sent}
		f.watchAt(source, sent)
		client := &Client{genesis: genesis, source: source}
		// In the empty view, the heartbeats show no receipt to be due.
		if client.chase(f, []*link{source, other}, view{}, sent.Add(c.after)); (f.watcher == other) != c.asks {
			t.Errorf("%+v is not so", c)
		}
	}
}

// Operators refuse such an expiry, but the client may never hear them.
func TestAFarExpiryDoesNotPutOffTheOutcome(t *testing.T) {
	c := &Client{genesis: &protocol.Genesis{}, config: Config{Patience: time.Second, MaxPending: 1}, pending: map[protocol.ID]*item{}}
	c.genesis.Params.MaxExpiry = 30 * protocol.Second
	tx, err := protocol.SignTx(protocol.Hash{}, protocol.KeyFromSeed([32]byte{}), 1, protocol.StampOf(time.Now().Add(time.Hour)), nil)
	if err != nil {
		t.Fatal(err)
	}
	if err := c.Send(Batch{Txs: []protocol.Tx{tx}}); err != nil {
		t.Fatal(err)
	}
	var ended reports
	f := c.queue.oldest
	if c.giveUp(f, f.created.Add(31*time.Second), &ended); f.open == 0 {
		t.Fatal("it ended early")
	}
	if c.giveUp(f, f.created.Add(32*time.Second), &ended); f.open > 0 || !errors.Is(ended.outcomes[0].Err, ErrNoReceipt) || c.queue.bytes > 0 {
		t.Errorf("it got %+v", ended.outcomes)
	}
}

func TestAnOutageKeepsOnlyTheLatestCallsThatWereNotSent(t *testing.T) {
	const lifetime = 10 * time.Second
	for name, story := range map[string]struct {
		connected    int
		held, left   bool
		newer, after time.Duration // from the first call to the second, and to the sweep
		want         protocol.Code
	}{
		"no later call":          {after: lifetime / 2},
		"a short outage":         {newer: maxHeld, after: lifetime / 2},
		"a long outage":          {newer: maxHeld + 1, after: maxHeld + 1, want: protocol.CodeBehind},
		"regrouping":             {connected: 1, held: true, newer: maxHeld + 1, after: maxHeld + 1, want: protocol.CodeBehind},
		"a slow line":            {connected: 5, newer: lifetime / 2, after: lifetime / 2},
		"sent before the outage": {left: true, newer: lifetime / 2, after: lifetime + time.Second},
		"expired unsent":         {after: lifetime + time.Second, want: protocol.CodeExpired},
	} {
		c := &Client{genesis: &protocol.Genesis{}, config: Config{Patience: lifetime, MaxPending: 2}, pending: map[protocol.ID]*item{}}
		c.genesis.Params.MaxExpiry = 30 * protocol.Second
		for nonce := range uint64(2) {
			tx, err := protocol.SignTx(protocol.Hash{}, protocol.KeyFromSeed([32]byte{}), nonce, protocol.StampOf(time.Now().Add(lifetime)), nil)
			if err = errors.Join(err, c.Send(Batch{Txs: []protocol.Tx{tx}})); err != nil {
				t.Fatal(err)
			}
		}
		f := c.queue.oldest
		f.left, f.newer.created, c.connected = story.left, f.created.Add(story.newer), story.connected
		if story.held {
			c.heldUntil = f.created.Add(lifetime)
		}
		var ended reports
		var got protocol.Code
		if c.giveUp(f, f.created.Add(story.after), &ended); f.open == 0 {
			got = protocol.CodeOf(ended.outcomes[0].Err)
		}
		if got != story.want || got.Final() {
			t.Errorf("%s: the first call got %v, want %v", name, got, story.want)
		}
	}
}
