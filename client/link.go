package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"tidewater/internal/tune"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	// A link holds at most maxQueueBytes of frames and none for longer than
	// maxQueueAge. What it drops, the operator gets from its peers.
	maxQueueBytes = 16 << 20
	maxQueueAge   = 500 * time.Millisecond
	// A connection that has been silent for deadAfter is replaced.
	deadAfter = 5 * time.Second
	// While a crowded node's heartbeats are slow, the pause between pings doubles up to maxPingPause.
	pingEvery    = 2 * time.Second
	maxPingPause = 16 * time.Second
	minBackoff   = 20 * time.Millisecond
	maxBackoff   = 500 * time.Millisecond
)

// link is the standing connection to one node. Nothing that it does can block
// another link.
type link struct {
	client *Client
	number int
	url    string
	http   *http.Client
	health // guarded by client.mu

	wake        chan struct{}
	mu          sync.Mutex // taken after client.mu
	queue       []outgoing
	queuedBytes int
}

type outgoing struct {
	frame   []byte
	queued  time.Time
	written func(operator int)
}

func newLink(c *Client, number int, address string) (*link, error) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("client: node %d: %q is not an http:// or https:// URL", number, address)
	}
	l := &link{client: c, number: number, url: strings.TrimSuffix(address, "/"), wake: make(chan struct{}, 1)}
	l.http = httpClient(l.transport(func(conn net.Conn) net.Conn { return conn }))
	l.bias = rand.N(maxBias)
	return l, nil
}

func (l *link) transport(wrap func(net.Conn) net.Conn) *http.Transport {
	dial := l.client.config.Dial
	if dial == nil {
		dial = func(ctx context.Context, _ int, address string) (net.Conn, error) {
			return (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", address)
		}
	}
	return &http.Transport{
		TLSClientConfig:     l.client.config.TLS.Clone(),
		TLSHandshakeTimeout: connectTimeout, // a handshake outlives the request that began it
		MaxIdleConnsPerHost: 16,
		IdleConnTimeout:     30 * time.Second,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			conn, err := dial(ctx, l.number, address)
			if err != nil {
				return nil, err
			}
			_ = tune.Socket(conn, tune.Congestion) // only speed depends on it
			return wrap(conn), nil
		},
	}
}

// run keeps the link connected until the client closes.
func (l *link) run() {
	backoff := minBackoff
	for {
		began := time.Now()
		s, err := l.connect(l.client.ctx)
		if err == nil {
			err = l.serve(s, time.Since(began))
		}
		l.client.linkDown(l, err)
		if time.Since(began) > deadAfter {
			backoff = minBackoff
		}
		if !wait.Sleep(l.client.ctx, backoff/2+rand.N(backoff/2)) {
			return
		}
		backoff = min(2*backoff, maxBackoff)
	}
}

// serve runs one connection and returns why it ended.
func (l *link) serve(s *stream, handshake time.Duration) error {
	ctx, cancel := context.WithCancel(l.client.ctx)
	var helpers sync.WaitGroup
	defer func() {
		cancel()
		s.close()
		helpers.Wait()
	}()
	l.client.linkUp(l, handshake)
	helpers.Go(func() { l.write(ctx, s) })
	helpers.Go(func() { l.ping(ctx, s) })
	for {
		// A deadline on the socket costs less than a context for each frame.
		if err := s.conn.SetReadDeadline(time.Now().Add(deadAfter)); err != nil {
			return err
		}
		frame, err := s.read(context.Background())
		if err != nil {
			return err
		}
		switch frame := frame.(type) {
		case *protocol.Head:
			l.client.onHead(l, frame)
		case *protocol.Advice:
			l.client.onAdvice(l, frame)
		case *protocol.Receipts:
			l.client.onReceipts(l, &frame.Proven)
		case *protocol.Refusals:
			l.client.onRefusals(l, frame.Items)
		case *protocol.Error:
			l.client.onError(l, frame)
		}
	}
}

// ping measures the round trip. Pings wait behind data, so it keeps the least
// that it has seen, and lets that rise slowly. A ping costs a node more than a
// heartbeat does, and only heartbeats tell that the node is alive.
func (l *link) ping(ctx context.Context, s *stream) {
	pause := pingEvery
	for {
		began := time.Now()
		if s.socket.Ping(ctx) != nil {
			return
		}
		l.client.mu.Lock()
		l.roundTrip = min(time.Since(began), l.roundTrip+l.roundTrip/4)
		if l.head.Slow {
			pause = min(2*pause, maxPingPause)
		} else {
			pause = pingEvery
		}
		l.client.mu.Unlock()
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}

// enqueue never blocks. The caller holds client.mu.
func (l *link) enqueue(out outgoing) {
	if !l.up {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) > 0 && (l.queuedBytes+len(out.frame) > maxQueueBytes || out.queued.Sub(l.queue[0].queued) > maxQueueAge) {
		l.queue, l.queuedBytes, l.intact = nil, 0, out.queued
	}
	l.queue = append(l.queue, out)
	l.queuedBytes += len(out.frame)
	signal(l.wake)
}

// take empties the queue, which reuses spare.
func (l *link) take(spare []outgoing) []outgoing {
	clear(spare)
	l.mu.Lock()
	defer l.mu.Unlock()
	taken := l.queue
	l.queue, l.queuedBytes = spare[:0], 0
	return taken
}

func (l *link) write(ctx context.Context, s *stream) {
	var taken []outgoing
	var frames [][]byte
	for {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
		if taken = l.take(taken); len(taken) == 0 {
			continue
		}
		if time.Since(taken[0].queued) > maxQueueAge {
			l.client.mu.Lock()
			l.intact = time.Now()
			l.client.mu.Unlock()
			continue
		}
		for _, out := range taken {
			frames = append(frames, out.frame)
		}
		if err := s.write(frames...); err != nil {
			_ = s.conn.Close() // ends the reader too
			return
		}
		for _, out := range taken {
			if out.written != nil {
				out.written(l.number)
			}
		}
		clear(frames)
		frames = frames[:0]
	}
}

func (c *Client) linkUp(l *link, handshake time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.up, l.failure, l.heard, l.intact, l.roundTrip = true, nil, time.Time{}, time.Now(), handshake
	l.advice = 0
	c.chooseSource(l.intact)
}

func (c *Client) linkDown(l *link, cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	l.up, l.failure = false, cause
	l.take(nil)
	if errors.As(cause, new(forgeryError)) {
		l.shun(now)
	}
	c.chooseSource(now)
}
