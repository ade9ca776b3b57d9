package client_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// idleBlock needs the network's lock.
func (s *fakeSession) idleBlock(conduct conduct) *protocol.Certificate {
	now := protocol.StampOf(time.Now())
	result := protocol.Result{Height: uint64(now), Size: s.edge.Size(), Root: s.edge.Root(), Time: now}
	if result.SetSettled(now); conduct.idle != nil {
		conduct.idle(&result)
	}
	certificate := s.certify(result)
	if conduct.tamper != nil {
		conduct.tamper(&protocol.Proven{Certificate: certificate})
	}
	return certificate
}

func TestNoOperatorHoldsBackOrForgesTheSettledTimeOfAnIdleFeed(t *testing.T) {
	const future = 3600 * protocol.Second
	for name, fault := range map[string]conduct{
		"honest":          {},
		"withholds":       {withhold: true},
		"replays":         {idle: func(r *protocol.Result) { r.Height, r.Time = 1, 1; r.SetSettled(1) }},
		"skips positions": {idle: func(r *protocol.Result) { r.Size++; r.SetSettled(r.Time + future) }},
		"forges":          {tamper: func(p *protocol.Proven) { p.Certificate.Result.SetSettled(p.Certificate.Result.Time + future) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeNetwork(t, 5)
			f.firstFeed = &fault
			began := protocol.StampOf(time.Now())
			err := f.dial(t, client.Config{}).FollowSettled(within(t), 0, nil, func(c *protocol.Certificate) error {
				if settled := c.Result.Settled(); settled >= began+future {
					return errors.New("it was believed")
				} else if settled > began {
					return errDone
				}
				return nil
			})
			if !errors.Is(err, errDone) {
				t.Fatal(err)
			}
		})
	}
}

func TestTrapReadersThatSeeDifferentCertificatesDelayAlike(t *testing.T) {
	const length = 200 * time.Millisecond
	// play reads one feed, and sees a share of its certificates. Even positions are delayed.
	play := func(share float64) (effects []string) {
		feed, luck := rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(2, 2))
		delay := client.Delay[uint64]{Length: length}
		watermark, settled, next := 1_800_000_000*protocol.Second, protocol.Stamp(0), uint64(0)
		release := func(at protocol.Stamp) {
			for entry, position := range delay.Due(at) {
				if entry.Time+protocol.SpanOf(length) > settled {
					t.Fatalf("position %d went before its time", position)
				}
				effects = append(effects, fmt.Sprint("delayed ", position))
			}
		}
		for block := range 2000 {
			watermark += protocol.Stamp(feed.Int64N(int64(60 * protocol.Millisecond)))
			for range max(feed.IntN(6)-3, 0) {
				entry := protocol.Entry{Position: next, Time: protocol.EntryTime(watermark, settled)}
				if block > 0 {
					release(entry.Settled())
				}
				if next++; entry.Position%2 == 0 {
					delay.Add(entry, entry.Position)
				} else {
					effects = append(effects, fmt.Sprint("at once ", entry.Position))
				}
			}
			settled = max(settled, (watermark - protocol.Stamp(feed.Int64N(int64(300*protocol.Millisecond)))).WholeMilliseconds())
			if luck.Float64() < share {
				release(settled)
			}
		}
		release(settled)
		return effects
	}
	live := play(1)
	if len(live) < 900 || !slices.Equal(live, play(0)) || !slices.Equal(live, play(0.1)) {
		t.Fatalf("a replay differs from the %d effects of a live reader", len(live))
	}
}

// The fake network's results are those of an edition before 8.
func TestTrapOldHistoryReleasesTakersAsItDid(t *testing.T) {
	f := newFakeNetwork(t, 5)
	stalled := protocol.StampOf(time.Now()).WholeMilliseconds() - protocol.LongestStage
	f.orderAt(protocol.EntryTime(stalled+protocol.LongestStage-protocol.Millisecond, stalled), []protocol.Tx{f.tx(t)}) // the highest code
	err := f.dial(t, client.Config{}).Follow(within(t), 0, func(page *protocol.Proven) error {
		takers, entry := client.Delay[bool]{Length: 24 * time.Hour}, page.Entries[0]
		takers.Add(protocol.Entry{Time: stalled - protocol.SpanOf(takers.Length)}, true)
		for range takers.Due((&protocol.Entry{Time: entry.Time}).Settled()) {
			t.Error("in edition 8 the same entry releases a taker")
		}
		for range takers.Due(entry.Settled()) {
			return errDone
		}
		return fmt.Errorf("%+v releases no taker", entry)
	})
	if !errors.Is(err, errDone) {
		t.Fatal(err)
	}
}
