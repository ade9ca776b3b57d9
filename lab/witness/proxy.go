package main

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"
)

// path is one direction between two operators.
type path struct {
	delay  time.Duration
	held   atomic.Bool // bytes wait, as they do behind a dead router
	broken atomic.Bool // connections are closed
	lossy  atomic.Bool // a connection now and then stalls, so that the copies on another overtake it
}

// due is when bytes that are sent now arrive.
func (p *path) due() time.Time {
	if p.lossy.Load() && rand.IntN(50) == 0 {
		return time.Now().Add(p.delay + 200*time.Millisecond)
	}
	return time.Now().Add(p.delay)
}

// relay passes the connections that one operator makes to another, until ctx ends.
func relay(ctx context.Context, listener net.Listener, target string, out, back *path) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			far, err := net.Dial("tcp", target)
			if err != nil {
				return
			}
			defer far.Close()
			open, cancel := context.WithCancel(ctx)
			defer cancel()
			go func() { out.carry(open, near, far); cancel() }()
			go func() { back.carry(open, far, near); cancel() }()
			<-open.Done()
		}()
	}
}

func (p *path) carry(ctx context.Context, from, to net.Conn) {
	type packet struct {
		due   time.Time
		bytes []byte
	}
	packets := make(chan packet, 256)
	go func() {
		defer close(packets)
		buffer := make([]byte, 32<<10)
		for {
			size, err := from.Read(buffer)
			if err != nil {
				return
			}
			select {
			case packets <- packet{p.due(), append([]byte(nil), buffer[:size]...)}:
			case <-ctx.Done():
				return
			}
		}
	}()
	for next := range packets {
		time.Sleep(time.Until(next.due))
		for p.held.Load() && sleep(ctx, 10*time.Millisecond) {
			continue
		}
		if p.broken.Load() || ctx.Err() != nil {
			return
		}
		if _, err := to.Write(next.bytes); err != nil {
			return
		}
	}
}
