package peer

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/committeetest"
	"tidewater/protocol"
)

func TestALinkWorksWhileItsConnectionIsMadeAgainForANewKey(t *testing.T) {
	for rotated := range 2 {
		n := newNetwork(t)
		n.genesis = n.genesis.Keeping(nil)
		var slow atomic.Bool
		dialling, answer := make(chan struct{}, 1), make(chan struct{})
		ends := []*member{n.start(0, func(c *Config) {
			c.Dial = func(ctx context.Context, peer int, address string) (net.Conn, error) {
				if peer != 1 {
					<-ctx.Done()
				} else if slow.Swap(false) {
					dialling <- struct{}{}
					<-answer
				}
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}
		}), n.start(1)}
		joined(t, ends...)

		g, key := n.genesis, protocol.KeyFromSeed([32]byte{99})
		h := &protocol.Handover{Committee: g.Successor()}
		h.Committee.Operators[rotated].Key = key.Public()
		h.Certificate = &protocol.Certificate{Commit: protocol.Commit{Block: protocol.SeamHash(h.Block, &h.Committee)}}
		for seat := range g.Quorum() {
			h.Certificate.Votes = append(h.Certificate.Votes,
				protocol.Vote{Operator: seat, Signature: g.Sign(n.keys[seat], protocol.PurposeCommit, h.Certificate.Message())})
		}
		if err := errors.Join(g.Learn(h), ends[rotated].SetKey(key)); err != nil {
			t.Fatal(err)
		}

		slow.Store(true)
		old := ends[0].link(1, Urgent).session.Load()
		old.retireAt = time.Now().Add(time.Hour) // and its renewal is due
		old.retire()
		eventually(t, "it dials", func() bool { return len(dialling) > 0 })
		sent := ends[0].Send(1, Urgent, []byte{1})
		if sent {
			ends[1].receive(t)
		}
		if close(answer); !sent {
			t.Fatal("the link was down during the handshake")
		}
		for i, end := range ends {
			eventually(t, "the connection is new", func() bool { s := end.Stats(1-i, Urgent); return s.Connected && s.Connections > 1 })
		}
	}
}

func TestAnOperatorThatSleptWhileItsPeersMovedAndRotatedIsCalledBack(t *testing.T) {
	n := newNetwork(t)
	later := n.genesis.Keeping(nil)
	keys := committeetest.Rotate(t, later, n.keys, protocol.Result{})
	sleeper := n.start(0, func(c *Config) {
		c.Dial = func(context.Context, int, string) (net.Conn, error) { return nil, errors.New("it has moved") }
	})
	mover := n.start(1, func(c *Config) { c.Genesis, c.Key = later, keys[1] })
	var asking sync.WaitGroup
	t.Cleanup(asking.Wait)
	for _, m := range []*member{sleeper, mover} {
		asking.Go(func() { m.AskHandovers(t.Context()) })
	}
	eventually(t, "the sleeper has the handover", func() bool { return n.genesis.Latest().Term() == 1 })
}
