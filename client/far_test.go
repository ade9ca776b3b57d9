package client_test

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"time"
)

// farLink models what TCP makes of a long link, for what a node sends. The window begins at ten packets, doubles
// with each round trip that fills it, and ends at a receiver's usual limit. A loss holds up all behind it for a round trip.
type farLink struct {
	roundTrip time.Duration
	loss      float64 // of each packet
}

const packetBytes, mostWindow = 1448, 3 << 20

type segment struct {
	data []byte
	due  time.Time
}

type farConn struct {
	net.Conn
	farLink
	sent, taken chan segment
	closed      <-chan struct{}
	close       func()
	first       segment
	read        int // of first
}

func (l farLink) dial(ctx context.Context, _ int, address string) (net.Conn, error) {
	time.Sleep(l.roundTrip)
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return l.over(ctx, conn), nil
}

func (l farLink) over(ctx context.Context, conn net.Conn) net.Conn {
	c := &farConn{Conn: conn, farLink: l, sent: make(chan segment, 1<<14), taken: make(chan segment, 1<<14)}
	open, cancel := context.WithCancel(context.WithoutCancel(ctx))
	c.closed, c.close = open.Done(), cancel
	go c.carry()
	return c
}

func (c *farConn) carry() {
	defer close(c.sent)
	buffer := make([]byte, 10*packetBytes)
	var flying []segment // due when they are acknowledged
	for window, flight, unread := len(buffer), 0, 0; ; {
		n, err := c.Conn.Read(buffer)
		if err != nil {
			return
		}
		for ; flight+n > window; flying = flying[1:] {
			if flight -= len(flying[0].data); time.Until(flying[0].due) > -c.roundTrip/8 {
				time.Sleep(time.Until(flying[0].due))
				window = min(window+len(flying[0].data), mostWindow)
			}
		}
		for unread += n; unread > mostWindow || len(c.taken) > cap(c.taken)/2; {
			select {
			case taken := <-c.taken:
				time.Sleep(time.Until(taken.due))
				unread -= len(taken.data)
			case <-c.closed:
				return
			}
		}
		data, due := slices.Clone(buffer[:n]), time.Now().Add(c.roundTrip/2)
		flight, flying = flight+n, append(flying, segment{data, due.Add(c.roundTrip / 2)})
		if rand.Float64() < c.loss*float64(1+n/packetBytes) {
			due = due.Add(c.roundTrip)
		}
		c.sent <- segment{data, due}
	}
}

func (c *farConn) Read(b []byte) (n int, _ error) {
	if c.read == len(c.first.data) {
		next, open := <-c.sent
		if !open {
			return 0, io.EOF
		}
		time.Sleep(time.Until(next.due))
		c.first, c.read = next, 0
		c.taken <- segment{next.data, time.Now().Add(c.roundTrip / 2)}
	}
	n = copy(b, c.first.data[c.read:])
	c.read += n
	return n, nil
}

func (c *farConn) Close() error {
	c.close()
	return c.Conn.Close()
}

func (c *farConn) Write(b []byte) (int, error) {
	b = slices.Clone(b)
	time.AfterFunc(c.roundTrip/2, func() { _, _ = c.Conn.Write(b) }) // a failure shows in Read
	return len(b), nil
}
