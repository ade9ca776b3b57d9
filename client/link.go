package client

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"tidewater/protocol"
)

const (
	// The round trip is measured again after pingWrites writes or a call to Status, and at most every pingEvery.
	pingWrites = 64
	pingEvery  = 2 * time.Second
	// The pause between two dials doubles up to idleBackoff. A client with work to do cuts it to busyBackoff.
	minBackoff  = 20 * time.Millisecond
	busyBackoff = 400 * time.Millisecond
	idleBackoff = 10 * time.Second
)

// link is the standing connection to one node. Nothing that it does can block
// another link.
type link struct {
	client *Client
	number int
	url    string      // without the user and password, so that no error can show them
	header http.Header // has those
	http   *http.Client
	doors  doors
	wake   chan struct{} // for the writer
	redial chan struct{} // cuts the pause between two dials short

	// The rest is guarded by client.mu.
	health
	stream    *stream   // nil while it is down
	door      string    // the URL of the last stream
	former    []string  // those that it moved from, which are asked only for handovers
	lost      time.Time // when the last stream or dial ended
	mustProbe bool
	mustPing  bool
	pinged    time.Time
	lastTrip  time.Duration // of the last ping
	patience  time.Duration // of the last probe
	misses    int           // connections in a row that a probe ended
	replaying bool          // the cursor has not reached the end since it was put back
	cursor    *flight       // the next to consider; nil at the end of the queue
	roamed    uint64        // the roaming flights up to this call are for this connection
	errands   []errand
	released  []protocol.ID // that it is yet to be told of
	// turnedAway means that the node was behind when it got a copy of a transaction
	// that the caller still waits for. Nothing newer may reach it before another copy
	// does, so it is sent nothing until it is ready.
	turnedAway bool
	rewound    time.Time // when that last ended
}

func newLink(c *Client, number int, address string) (*link, error) {
	// There is no telling which part of a malformed URL is a password, so none is shown.
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") ||
		strings.Contains(parsed.EscapedPath()+parsed.RawQuery+parsed.Fragment, "@") {
		return nil, fmt.Errorf("client: the URL of node %d is not like http[s]://[USER:PASSWORD@]HOST[:PORT], with any punctuation in the password percent-encoded", number)
	}
	request := http.Request{Header: http.Header{}}
	if user := parsed.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
		parsed.User = nil
	}
	if parsed.RawQuery != "" || parsed.Fragment != "" {
		return nil, fmt.Errorf("client: the URL of node %d has a query or a fragment; it may have only a path after the host", number)
	}
	l := &link{client: c, number: number, url: strings.TrimRight(parsed.String(), "/"), header: request.Header}
	l.wake, l.redial = make(chan struct{}, 1), make(chan struct{}, 1)
	l.http = httpClient(l.transport(netip.Addr{}))
	l.door, l.doors.home, l.doors.seed, l.bias = l.url, l.url, maphash.MakeSeed(), rand.N(maxBias)
	return l, nil
}

// headerFor keeps a password for the URL that it came with.
func (l *link) headerFor(door string) http.Header {
	if door != l.url {
		return http.Header{}
	}
	return l.header.Clone()
}

// run keeps the link connected until the client closes.
func (l *link) run() {
	backoff := minBackoff
	for {
		home := l.doors.homeURL()
		s, err := l.connect(l.client.ctx)
		if err == nil {
			err = l.serve(s)
			if l.doors.fail(s.route); time.Since(s.heard) > deadAfter {
				backoff = minBackoff
			}
		}
		select {
		case <-l.redial: // from before this failure
		default:
		}
		l.client.linkDown(l, home, err)
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-l.redial:
		case <-l.client.ctx.Done():
			return
		}
		backoff = min(2*backoff, idleBackoff)
	}
}

// serve runs one connection and returns why it ended.
func (l *link) serve(s *stream) error {
	ctx, cancel := context.WithCancel(l.client.ctx)
	var helpers sync.WaitGroup
	defer func() {
		cancel()
		s.close()
		helpers.Wait()
	}()
	if err := l.client.linkUp(l, s); err != nil {
		return err
	}
	helpers.Go(func() { l.write(ctx, s, &helpers) })
	var complaint error // the node's reason for closing, if it came last
	for {
		frame, err := s.read(context.Background())
		if err != nil && complaint != nil {
			return fmt.Errorf("the node closed the connection: %w", complaint)
		} else if err != nil {
			return err
		}
		complaint = nil
		switch frame := frame.(type) {
		case *protocol.Head:
			l.client.onHead(l, frame)
		case *protocol.Advice:
			if !l.client.config.IgnoreAdvice {
				l.client.onAdvice(l, frame)
			}
		case *protocol.Doors:
			l.learn(frame.URLs)
		case *protocol.Moved:
			l.onMoved(s.route.door, frame)
		case *protocol.Receipts:
			l.client.onReceipts(l, &frame.Proven)
		case *protocol.Refusals:
			l.client.onRefusals(l, frame.Items)
		case *protocol.Error:
			l.client.onError(l, frame)
			complaint = frame
		}
		l.client.listen(l)
	}
}

// ping measures the round trip. Pings wait behind data, so it keeps the least
// that it has seen, and lets that rise slowly.
func (l *link) ping(ctx context.Context, s *stream) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if began := time.Now(); s.socket.Ping(ctx) == nil {
		l.client.mu.Lock()
		defer l.client.mu.Unlock()
		l.lastTrip = time.Since(began)
		l.roundTrip = min(l.lastTrip, l.roundTrip+l.roundTrip/4)
	}
}

// write sends what the queue has for l, until the connection ends.
func (l *link) write(ctx context.Context, s *stream, helpers *sync.WaitGroup) {
	var w load
	writes := 0
	for c := l.client; ctx.Err() == nil; {
		c.mu.Lock()
		now, more := time.Now(), false
		if !now.Before(c.heldUntil) {
			l.take(&w, now)
			more = l.cursor != nil || len(l.errands) > 0
		}
		l.noteWrite(&w, now)
		writes++
		ping := l.mustPing || writes > pingWrites && now.Sub(l.pinged) > pingEvery
		if ping {
			writes, l.pinged, l.mustPing = 0, now, false
		}
		c.mu.Unlock()
		if w.doubtful != nil {
			c.weed(w.doubtful, &w.ended)
		}
		w.ended.deliver()
		if len(w.frames) > 0 && s.write(w.frames...) != nil {
			sleep(ctx, lateAfter) // in which the reader may yet learn the node's reason
			s.cut()
			return
		}
		for _, written := range w.written {
			written(l.number)
		}
		if ping {
			helpers.Go(func() { l.ping(ctx, s) })
		}
		if w.pause > 0 {
			sleep(ctx, w.pause-time.Since(now))
		}
		clear(w.frames)
		clear(w.written)
		if w = (load{frames: w.frames[:0], written: w.written[:0]}); !more {
			select {
			case <-l.wake:
			case <-ctx.Done():
			}
		}
	}
}

// linkUp refuses a stream that was still opening when its seat moved, and so was not cut.
func (c *Client) linkUp(l *link, s *stream) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.home != l.doors.homeURL() {
		return errors.New("its seat has moved")
	}
	l.up, l.failure, l.intact, l.roundTrip = true, nil, time.Now(), s.roundTrip
	l.stream, l.door = s, s.route.door
	l.hear(&s.head, s.heard)
	l.asked, l.lastTrip, l.pinged, l.mustPing = s.dialled, s.roundTrip, s.heard, false
	l.spoke, l.probed, l.mustProbe, l.unanswered = s.heard, time.Time{}, false, 0
	l.advice, l.roamed, c.upset = 0, 0, l.intact
	l.cursor, l.replaying = c.queue.oldest, true
	c.regroup(+1, l.intact)
	c.setClock()
	c.chooseSource(l.intact)
	return nil
}

// linkDown notes the end of a stream or a dial, which began when the seat was at home.
func (c *Client) linkDown(l *link, home string, cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if l.up {
		if l.misses++; now.Sub(l.intact) > 4*l.patience {
			l.misses = 0
		}
		if errors.Is(cause, os.ErrDeadlineExceeded) {
			cause = fmt.Errorf("the node did not acknowledge a write in %v", l.patience.Round(time.Millisecond))
		} else {
			l.misses = 0
		}
		l.rewind()
		l.up, l.released, c.upset = false, nil, now
		c.regroup(-1, now)
	}
	l.up, l.failure, l.stream, l.lost = false, cause, nil, now
	if errors.As(cause, new(forgeryError)) {
		l.shun(now)
	}
	if home != l.doors.homeURL() {
		l.failure = nil // its new address is yet to be tried
		signal(l.redial)
	} else if len(l.former) > 0 {
		c.seekHandovers(now)
	}
	c.chooseSource(now)
}
