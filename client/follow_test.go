package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

var errDone = errors.New("done")

func TestField12FeedResumesWithNoGapOrRepeat(t *testing.T) {
	faults := map[string]conduct{
		"honest":     {},
		"withholds":  {withhold: true},
		"drips":      {drip: true},
		"pruned":     {pruned: true},
		"skips":      {pageShift: 1},
		"repeats":    {pageShift: -1},
		"dies":       {down: true},
		"no bodies":  {tamper: func(p *protocol.Proven) { p.Txs = nil }},
		"other body": {tamper: func(p *protocol.Proven) { p.Txs[0].Payload()[0] ^= 1 }},
	}
	for name, tamper := range forgeries {
		faults[name] = conduct{tamper: tamper}
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeNetwork(t, 5)
			f.firstFeed = &fault
			txs := f.sign(t, 400, 8, time.Minute)
			for page := range slices.Chunk(txs, 50) {
				f.order(page)
			}
			next := uint64(7)
			err := f.dial(t, client.Config{}).Follow(within(t), next, func(page *protocol.Proven) error {
				if err := page.Verify(f.genesis); err != nil {
					return err
				}
				for i, entry := range page.Entries {
					if entry.Position != next || !slices.Equal(page.Txs[i], txs[next]) {
						t.Fatalf("got position %d, want %d", entry.Position, next)
					}
					next++
				}
				if next == uint64(len(txs)) {
					return errDone
				}
				return nil
			})
			if !errors.Is(err, errDone) {
				t.Fatalf("stopped at %d: %v", next, err)
			}
		})
	}
}

func TestFollowOutlastsAnOutage(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{})
	f.order([]protocol.Tx{f.tx(t)})
	err := c.Follow(within(t), 0, func(page *protocol.Proven) error {
		if page.Start() == 1 {
			return errDone
		}
		f.set(conduct{down: true})
		eventually(t, "every link is down", func() bool { return source(c) < 0 })
		f.order([]protocol.Tx{f.tx(t)})
		time.AfterFunc(200*time.Millisecond, func() { f.set(conduct{}) })
		return nil
	})
	if !errors.Is(err, errDone) {
		t.Fatal(err)
	}
}

func TestFollowSaysWhenAllHavePruned(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.set(conduct{pruned: true})
	if err := f.dial(t, client.Config{}).Follow(within(t), 0, nil); protocol.CodeOf(err) != protocol.CodePruned {
		t.Fatal(err)
	}
}

func TestCloseEndsFollow(t *testing.T) {
	c := newFakeNetwork(t, 5).dial(t, client.Config{})
	time.AfterFunc(50*time.Millisecond, c.Close)
	if err := c.Follow(within(t), 0, nil); !errors.Is(err, client.ErrClosed) {
		t.Fatal(err)
	}
}

func TestLookupBelievesOnlyProof(t *testing.T) {
	f := newFakeNetwork(t, 5)
	c := f.dial(t, client.Config{})
	want := f.mustSubmit(t, c, f.tx(t)).Entry
	if _, err := c.Receipt(within(t), protocol.ID{1}); protocol.CodeOf(err) != protocol.CodeNotFound || client.Final(err) {
		t.Errorf("an unknown ID got %v", err)
	}
	for name, tamper := range forgeries {
		f.set(conduct{tamper: tamper})
		if _, err := c.Receipt(within(t), want.ID); err == nil {
			t.Errorf("%s: the forgery was believed", name)
		}
		for honest := range 5 {
			f.set(conduct{tamper: tamper})
			f.set(conduct{withhold: true}, (honest+1)%5)
			f.set(conduct{}, honest)
			if receipt, err := c.Receipt(within(t), want.ID); err != nil || receipt.Entry != want {
				t.Errorf("%s: got %+v, %v", name, receipt, err)
			}
		}
	}
}

func TestOneOperatorCannotSayThatThereIsNoReceipt(t *testing.T) {
	f, way := newFakeNetwork(t, 5), new(line)
	f.set(conduct{withhold: true}, 0)
	tx := f.tx(t)
	f.order([]protocol.Tx{tx})
	way.narrow = true
	id, _ := tx.Names(f.genesis.Network())
	if _, err := f.dial(t, client.Config{Dial: way.dial}).Receipt(within(t), id); err == nil || protocol.CodeOf(err) != 0 {
		t.Fatalf("got %v", err)
	}
}

func TestAClientThatFindsFewOperatorsAsksThemForHandovers(t *testing.T) {
	network := doortest.Start(t, nil)
	first := network.Genesis.Keeping(nil)
	network.Seal()
	network.Rotate()
	for name, work := range map[string]func(*client.Client){
		"reader": func(c *client.Client) { _ = c.Follow(t.Context(), 0, nil) },
		"sender": func(c *client.Client) { _, _ = c.Submit(t.Context(), network.Sign(1, 8)) },
	} {
		genesis := first.Keeping(nil)
		c, err := client.Dial(t.Context(), client.Config{Genesis: genesis, Dial: (&line{narrow: true}).dial})
		if err != nil {
			t.Fatal(err)
		}
		var working sync.WaitGroup
		working.Go(func() { work(c) })
		eventually(t, "the "+name+" has the handover", func() bool { return genesis.Latest().Epoch == 1 })
		c.Close()
		working.Wait()
	}
}

// Leavers answer that they are behind, and send no certificate of the committee that followed.
func TestAClientThatFindsOnlyLeaversAsksThemForHandovers(t *testing.T) {
	network := doortest.Start(t, nil)
	genesis := network.Genesis.Keeping(nil)
	network.Seal()
	network.Rotate()
	network.SetState(desk.State{Behind: "out of the committee"})
	c, err := client.Dial(t.Context(), client.Config{Genesis: genesis})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	// The first calls may be refused before the client has heard that all are behind.
	nonce := uint64(0)
	eventually(t, "it has the handover", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		nonce++
		_, _ = c.Submit(ctx, network.Sign(nonce, 8))
		return genesis.Latest().Epoch == 1
	})
}

func TestAReaderThatIsRefusedBacksOff(t *testing.T) {
	t.Parallel()
	f := newFakeNetwork(t, 5)
	ctx, cancel := context.WithCancel(within(t))
	defer cancel()
	var dials atomic.Int64
	full := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has(protocol.SettledParameter) {
			f.stream(t.Context(), 0, w, r)
		} else if dials.Add(1) == 5 {
			cancel()
		}
	}))
	t.Cleanup(full.Close)
	c, began := f.dial(t, client.Config{Relays: []string{full.URL}}), time.Now()
	err := c.FollowSettled(ctx, 0, func(*protocol.Proven) error { return nil }, func(*protocol.Certificate) error { return nil })
	if took := time.Since(began); !errors.Is(err, context.Canceled) || took < time.Second {
		t.Errorf("five dials took %v, and ended with %v", took, err)
	}
}
