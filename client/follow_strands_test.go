package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// far returns a configuration whose reader begins split, with about five strands.
func far(dials *atomic.Int32) client.Config {
	return client.Split(client.Config{Dial: func(ctx context.Context, node int, address string) (net.Conn, error) {
		dials.Add(1)
		return farLink{roundTrip: 40 * time.Millisecond}.dial(ctx, node, address)
	}})
}

func TestStrandsGiveEachPositionOnceAndInOrder(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	m := newMill(t, 40, func() (*protocol.PrivateKey, int) {
		return protocol.KeyFromSeed([32]byte{1}), []int{1, 3, 100, protocol.StridePositions, protocol.MaxBundleCalls}[random.IntN(5)]
	})
	m.add(t, 20_000)
	var dials atomic.Int32
	c, next, blocks := m.dial(t, far(&dials)), uint64(1000), 0
	err := c.FollowSettled(within(t), next, func(page *protocol.Proven) error {
		if page.Start() != next || next > 1000 && page.Calls[0].Index > 0 {
			t.Fatalf("a page starts at %d, with call %d of its bundle, and the last ended at %d", page.Start(), page.Calls[0].Index, next)
		}
		next = page.End()
		return nil
	}, func(certificate *protocol.Certificate) error {
		if blocks++; certificate.Result.Size != next || blocks == 30 {
			return errDone
		}
		m.add(t, 1+random.IntN(2000))
		return nil
	})
	if !errors.Is(err, errDone) || blocks != 30 || client.Unsplit(c) > 0 || dials.Load() < 5+4 {
		t.Errorf("it ended with %v after %d blocks and %d connections, and %d nodes gave no strands", err, blocks, dials.Load(), client.Unsplit(c))
	}
}

func TestANodeThatKnowsNoStrandsIsReadWhole(t *testing.T) {
	t.Parallel()
	f := newFakeNetwork(t, 5)
	txs := f.sign(t, 3*protocol.StridePositions, 8, time.Minute)
	for page := range slices.Chunk(txs, 100) {
		f.order(page)
	}
	c, next := f.dial(t, far(new(atomic.Int32))), uint64(0)
	err := c.Follow(within(t), 0, func(page *protocol.Proven) error {
		if page.Start() != next {
			t.Fatalf("a page starts at %d, and the last ended at %d", page.Start(), next)
		}
		if next = page.End(); next == uint64(len(txs)) {
			return errDone
		}
		return nil
	})
	if !errors.Is(err, errDone) || client.Unsplit(c) == 0 {
		t.Errorf("it ended with %v, and %d nodes gave no strands", err, client.Unsplit(c))
	}
}

func TestAReplayCutsNoBundle(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	m := newMill(t, 40, func() (*protocol.PrivateKey, int) {
		return protocol.KeyFromSeed([32]byte{1}), []int{100, protocol.StridePositions, protocol.MaxBundleCalls}[random.IntN(3)]
	})
	for range 16 {
		m.add(t, 10_000)
	}
	next := uint64(0)
	err := m.dial(t, client.Config{Relays: []string{m.URL()}}).Follow(within(t), 0, func(page *protocol.Proven) error {
		if page.Calls[0].Index > 0 {
			t.Fatalf("the page at %d starts inside a bundle", page.Start())
		}
		if next = page.End(); next == m.edge.Size() {
			return errDone
		}
		return nil
	})
	if !errors.Is(err, errDone) {
		t.Errorf("it ended at %d with %v", next, err)
	}
}
