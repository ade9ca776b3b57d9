package sender

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

func TestAReceiptForALaterFlightCutsTheBlindWaitShort(t *testing.T) {
	genesis := committee(t, 5)
	sent := time.Unix(100, 0)
	for _, c := range []struct {
		answered, after time.Duration // since the flight was sent
		asks            bool
	}{{time.Millisecond, doubtBackoff, true}, {-time.Millisecond, doubtBackoff, false}, {-time.Millisecond, blindWait, true}} {
		client := New(Config{Genesis: genesis, Nodes: 2}, nowhere{}, sent)
		source, other := client.links[0], client.links[1]
		client.source, source.up, source.answered, other.up = source, true, sent.Add(c.answered), true
		f := &Flight{sent: sent, lastExpiry: protocol.MaxStamp}
		f.watchAt(source, sent)
		// In the empty view, the heartbeats show no receipt to be due.
		if client.chase(f, sent.Add(c.after)); (f.watcher == other) != c.asks {
			t.Errorf("%+v is not so", c)
		}
	}
}

// Operators refuse such an expiry, but the client may never hear them.
func TestAFarExpiryDoesNotPutOffTheOutcome(t *testing.T) {
	c := unconnected(Config{Patience: time.Second, MaxPending: 1})
	tx, err := protocol.SignTx(protocol.Hash{}, protocol.KeyFromSeed([32]byte{}), 1, protocol.StampOf(time.Now().Add(time.Hour)), nil)
	if err != nil {
		t.Fatal(err)
	}
	if err := c.send(Call{Txs: []protocol.Tx{tx}}); err != nil {
		t.Fatal(err)
	}
	f := c.queue.oldest
	if c.giveUp(f, f.created.Add(31*time.Second)); f.open == 0 {
		t.Fatal("it ended early")
	}
	if c.giveUp(f, f.created.Add(32*time.Second)); f.open > 0 || !errors.Is(c.ended.outcomes[0].Err, ErrNoReceipt) || c.queue.bytes > 0 {
		t.Errorf("it got %+v", c.ended.outcomes)
	}
}

// withBacklog returns a client with a call for each lifetime, a second apart and up to now, and a connection that is to replay them.
func withBacklog(t *testing.T, now time.Time, lifetimes ...time.Duration) (*Sender, *link) {
	c := unconnected(Config{Patience: time.Second, MaxPending: len(lifetimes)})
	l := c.links[0]
	for i, lifetime := range lifetimes {
		created := now.Add(time.Duration(i+1-len(lifetimes)) * time.Second)
		tx, err := protocol.SignTx(protocol.Hash{}, protocol.KeyFromSeed([32]byte{}), uint64(i), protocol.StampOf(created.Add(lifetime)), make([]byte, leastReplayBytes))
		if err = errors.Join(err, c.send(Call{Txs: []protocol.Tx{tx}})); err != nil {
			t.Fatal(err)
		}
		f := c.queue.newest
		f.created, f.born, f.carrier = created, protocol.StampOf(created), l
	}
	l.up = true
	l.rewind()
	return c, l
}

func TestThePaceOfAReplayLetsNothingExpire(t *testing.T) {
	const long, short = 20 * time.Second, 1500 * time.Millisecond
	for name, story := range map[string]struct {
		lifetimes []time.Duration
		written   int // in the first write
	}{
		"all have time":      {[]time.Duration{long, long, long, long}, 1},
		"the third has none": {[]time.Duration{long, long, short, long}, 3},
	} {
		now := time.Now()
		c, l := withBacklog(t, now, story.lifetimes...)
		var w Load
		c.rush(now)
		if l.take(&w, now); len(w.Frames) != story.written {
			t.Errorf("%s: %d frames went at once", name, len(w.Frames))
		}
	}
}

// replayed returns how many times faster than they were made calls of 30 long transactions are replayed, and at what weight a second.
func replayed(t *testing.T, accounts int, gap time.Duration) (speed, rate float64) {
	const calls, perCall = 40, 30
	now, c := time.Now(), unconnected(Config{Patience: time.Second, MaxPending: calls * perCall})
	l := c.links[0]
	var weight float32
	for call := range calls {
		var batch Call
		for i := range perCall {
			key := protocol.KeyFromSeed([32]byte{byte(i % accounts)})
			tx, err := protocol.SignTx(protocol.Hash{}, key, uint64(call*perCall+i), protocol.StampOf(now.Add(25*time.Second)), make([]byte, leastReplayBytes))
			if err != nil {
				t.Fatal(err)
			}
			batch.Txs, weight = append(batch.Txs, tx), weight+advice.Weigh(tx)
		}
		if err := c.send(batch); err != nil {
			t.Fatal(err)
		}
		c.queue.newest.created = now.Add(time.Duration(call-calls) * gap)
	}
	l.up = true
	var took time.Duration
	for l.rewind(); l.cursor != nil; {
		var w Load
		l.take(&w, now)
		took += w.Pause
	}
	return float64(calls*gap) / float64(took), float64(weight) / took.Seconds()
}

func TestAReplaySlowsToKeepEachAccountWithinItsLimit(t *testing.T) {
	for name, story := range map[string]struct {
		accounts    int
		gap         time.Duration
		least, most float64 // the speed
	}{
		"one account at half its limit": {1, 50 * time.Millisecond, 1.4, 1.7},
		"one account at a third":        {1, 80 * time.Millisecond, 2, 2.8},
		"one account over it":           {1, 10 * time.Millisecond, 1.4, 1.7},
		"as much from several accounts": {5, 50 * time.Millisecond, 2, 2.2},
	} {
		if speed, _ := replayed(t, story.accounts, story.gap); speed < story.least || speed > story.most {
			t.Errorf("%s: the replay went at %.2f times the speed", name, speed)
		}
	}
}

func TestAReplayTakesNoAccountOverItsLimit(t *testing.T) {
	speed, rate := replayed(t, 1, 30*time.Millisecond)
	if rate/speed > advice.AccountLimit {
		t.Fatalf("the account sends %.0f a second by itself", rate/speed)
	}
	if rate > advice.AccountLimit || speed < 1.1 {
		t.Errorf("an account that sent %.0f a second is replayed at %.0f", rate/speed, rate)
	}
}

// It may have been ordered through an earlier call.
func TestWhatExpiredUnsentIsAskedForAndNotCalledExpired(t *testing.T) {
	now := time.Now()
	c, l := withBacklog(t, now, 500*time.Millisecond, time.Minute)
	var w Load
	f := c.queue.oldest
	if c.giveUp(f, now); f.open == 0 {
		t.Fatalf("it ended with %v", c.ended.outcomes[0].Err)
	}
	if l.take(&w, now); len(w.Frames) != 2 || !slices.Equal(w.Frames[0], watchFrame(f)) {
		t.Errorf("%d frames were written", len(w.Frames))
	}
	if c.giveUp(f, now.Add(time.Second)); f.open > 0 || !errors.Is(c.ended.outcomes[0].Err, ErrNoReceipt) {
		t.Errorf("it got %+v", c.ended.outcomes)
	}
}

func TestABacklogForARelayIsNotHeldToThePaceOfRetries(t *testing.T) {
	const calls = 3 * resendCredit
	c := unconnected(Config{Patience: time.Hour, MaxPending: calls, Forward: true, Relayed: true})
	l := c.links[0]
	for nonce := range uint64(calls) {
		tx, err := protocol.SignTx(protocol.Hash{}, protocol.KeyFromSeed([32]byte{}), nonce, protocol.StampOf(time.Now().Add(time.Hour)), nil)
		if err = errors.Join(err, c.send(Call{Txs: []protocol.Tx{tx}})); err != nil {
			t.Fatal(err)
		}
		c.queue.newest.sent = time.Now().Add(-quickRetry)
	}
	c.Up(0, Greeting{Heard: time.Now()}, time.Now())
	if c.Sweep(time.Now()); l.roamed != calls {
		t.Errorf("%d calls were handed to the relay", l.roamed)
	}
}

// watchFrame is for a flight of one item.
func watchFrame(f *Flight) []byte {
	return (&protocol.Watch{IDs: []protocol.ID{f.items[0].id}}).AppendFrame(nil)
}

func unconnected(config Config) *Sender {
	config.Unordered = true
	config.Genesis, config.Nodes = &protocol.Genesis{}, 1
	c := New(config, nowhere{}, time.Now())
	c.genesis.Params.MaxExpiry, c.genesis.Params.MaxPayload = 30*protocol.Second, leastReplayBytes
	return c
}

func TestWhatExpiresIsWatchedAnew(t *testing.T) {
	now := time.Now()
	c, l := withBacklog(t, now, time.Second)
	f := c.queue.oldest
	c.source, l.intact = l, now.Add(-time.Second)
	f.watchAt(l, now)
	for _, step := range []struct {
		after   time.Duration
		watches int
	}{{0, 0}, {1100 * time.Millisecond, 1}, {1200 * time.Millisecond, 1}} {
		if c.chase(f, now.Add(step.after)); len(l.watches) != step.watches {
			t.Errorf("after %v it has asked %d times", step.after, len(l.watches))
		}
	}
}
