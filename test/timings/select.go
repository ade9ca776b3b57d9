package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/client"
	"tidewater/protocol"
)

type selectCommand struct {
	Follower string        `required:"" help:"The URL at which to read."`
	Rate     int           `default:"10000" help:"Calls a second. Topic 0 gets about a fifth, and each later one fewer."`
	Topics   []uint16      `default:"0,30,65535" help:"The topics to read."`
	Idle     int           `help:"How many more readers follow an account that has no calls."`
	For      time.Duration `default:"10s"`
}

// topicReader notes when each position of a topic had its receipt, and when it was read.
type topicReader struct {
	mu              sync.Mutex
	receipted, read map[uint64]time.Time
	bytes           atomic.Int64
	next            atomic.Uint64
}

func (r *topicReader) note(times map[uint64]time.Time, position uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	times[position] = time.Now()
}

// countedConn counts what is read.
type countedConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c countedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.bytes.Add(int64(n))
	return n, err
}

func (r *topicReader) run(ctx context.Context, config client.Config, selector protocol.Selector, from uint64) error {
	config.Dial = func(ctx context.Context, _ int, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return countedConn{conn, &r.bytes}, err
	}
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	err = c.Select(ctx, selector, from, func(selection *protocol.Selection) error {
		for entry := range selection.All() {
			r.note(r.read, entry.Position)
		}
		r.next.Store(selection.Next)
		return nil
	})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// Run times each call from its receipt to its selection, and fails unless the two agree.
func (s *selectCommand) Run(t *target) error {
	c, err := t.dial()
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	reading, ctx := errgroup.WithContext(ctx)
	config, from, readers := client.Config{Genesis: t.config.Genesis, Relays: []string{s.Follower}}, size(c), map[uint16]*topicReader{}
	for _, topic := range s.Topics {
		r := &topicReader{receipted: map[uint64]time.Time{}, read: map[uint64]time.Time{}}
		readers[topic] = r
		reading.Go(func() error { return r.run(ctx, config, protocol.ByTopic(topic), from) })
	}
	for range s.Idle {
		reading.Go(func() error {
			return new(topicReader).run(ctx, config, protocol.ByAccount(protocol.GenerateKey().Public()), from)
		})
	}
	end, err := s.trade(c, readers)
	for _, r := range readers {
		for err == nil && ctx.Err() == nil && r.next.Load() < end {
			time.Sleep(10 * time.Millisecond)
		}
	}
	stop()
	if err := errors.Join(err, reading.Wait()); err != nil {
		return err
	}
	for _, topic := range s.Topics {
		r, w := readers[topic], waits{}
		for position, receipted := range r.receipted {
			if r.read[position].IsZero() {
				return fmt.Errorf("topic %d lacks position %d", topic, position)
			}
			w.all = append(w.all, r.read[position].Sub(receipted))
		}
		if len(r.read) != len(r.receipted) {
			return fmt.Errorf("topic %d gave %d calls, and %d have receipts", topic, len(r.read), len(r.receipted))
		}
		const callBytes = len(protocol.PublicKey{}) + 8 + usualPayload
		w.print(fmt.Sprintf("topic %d, with %d bytes beyond its calls", topic, int(r.bytes.Load())-len(r.read)*callBytes), s.For)
	}
	return nil
}

// trade sends on many Streams, and returns the position after the last that a reader should get.
func (s *selectCommand) trade(c *client.Client, readers map[uint16]*topicReader) (end uint64, _ error) {
	const streams, tick = 64, 10 * time.Millisecond
	var w waits
	var group errgroup.Group
	began := time.Now()
	for seed := range uint64(streams) {
		stream, err := c.Stream(client.StreamConfig{})
		if err != nil {
			return 0, err
		}
		group.Go(func() error {
			key, topics, sent := protocol.GenerateKey(), rand.NewZipf(rand.New(rand.NewPCG(seed, 1)), 1.2, 1, 1000), 0
			for at := rand.N(tick); at < s.For; at += tick {
				calls := make([]client.Call, int(at.Seconds()*float64(s.Rate)/streams)-sent)
				for i := range calls {
					calls[i] = client.Call{Key: key, Payload: make([]byte, usualPayload)}
					binary.BigEndian.PutUint16(calls[i].Payload, uint16(topics.Uint64()))
				}
				if sent += len(calls); len(calls) == 0 {
					continue
				}
				time.Sleep(time.Until(began.Add(at)))
				group.Go(func() error {
					outcomes, err := stream.Submit(context.Background(), calls...)
					for i := 0; i < len(outcomes); i++ {
						if r := readers[binary.BigEndian.Uint16(calls[i].Payload)]; r != nil && err == nil {
							r.note(r.receipted, outcomes[i].Entry.Position)
						}
					}
					w.add(began.Add(at), err)
					return nil
				})
			}
			return nil
		})
	}
	err := group.Wait()
	w.print("sends", time.Since(began))
	for _, r := range readers {
		for position := range r.receipted {
			end = max(end, position+1)
		}
	}
	return end, err
}
