package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
)

const (
	kindSubmit         = 1
	kindWatch          = 2
	kindFollow         = 3
	kindBundle         = 5
	kindHello          = 128
	kindCertificate    = 129
	kindReceipts       = 130
	kindPage           = 131
	kindRefusals       = 132
	kindHead           = 133
	kindError          = 134
	kindAdvice         = 135
	kindDoors          = 136
	kindBundleReceipts = 138
	kindBundlePage     = 139
	kindNever          = 140
	kindCutback        = 142
	kindTally          = 144
	kindLate           = 145
	kindAllowance      = 146

	quietQuery = "?quiet=1"
	neverQuery = "?never=1"

	flagReceipts = 1
	flagForward  = 2
	flagReady    = 1

	maxFrameItems  = 4096
	maxServerFrame = 4<<20 + 64<<10
	streamSilence  = 20 * time.Second
	linkQueue      = 1024
)

// submitFrame takes format 1 transactions, or the calls of one bundle.
func submitFrame(flags byte, txs ...*sent) []byte {
	if txs[0].id.inBundle() {
		return append([]byte{kindBundle, flags}, txs[0].body...)
	}
	b := big.AppendUint32([]byte{kindSubmit, flags}, uint32(len(txs)))
	for _, tx := range txs {
		b = append(b, tx.body...)
	}
	return b
}

func watchFrame(ids []hash) []byte {
	b := big.AppendUint32([]byte{kindWatch}, uint32(len(ids)))
	for _, id := range ids {
		b = append(b, id[:]...)
	}
	return b
}

// stream is one WebSocket to an operator.
type stream struct {
	*record
	door
	quiet       bool
	inquiring   bool // it takes statements, and its refusals are of no submission
	kind        byte // of the last frame
	ready       bool // by the last Head
	socket      *websocket.Conn
	certificate *certificate
	advisee
}

// errorFrame is an Error from a node.
type errorFrame struct{ code, message string }

func (e *errorFrame) Error() string { return e.code + ": " + e.message }

func (r *record) dial(ctx context.Context, at door, query string) (*stream, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	url, operator := r.g.url(at)+"/v1/stream"+query, at.operator
	socket, _, err := websocket.Dial(ctx, url, nil) //nolint:bodyclose // the library closes it
	if err != nil {
		return nil, err
	}
	socket.SetReadLimit(maxServerFrame)
	s := &stream{record: r, door: at, quiet: query == quietQuery, inquiring: query == neverQuery, socket: socket}
	_, hello, err := socket.Read(ctx)
	if err == nil && !r.require(checkProofs, operator, string(hello) == string(append([]byte{kindHello, 1}, r.g.id[:]...)), "a wrong Hello, %x", hello) {
		err = errors.New("wrong Hello")
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *stream) close() { _ = s.socket.CloseNow() }

func (s *stream) write(ctx context.Context, frames ...[]byte) error {
	for _, frame := range frames {
		if err := s.socket.Write(ctx, websocket.MessageBinary, frame); err != nil {
			return err
		}
	}
	return nil
}

// next reads, verifies and records one frame. It returns a page if that was one.
func (s *stream) next(ctx context.Context) (*proven, error) {
	ctx, cancel := context.WithTimeout(ctx, streamSilence)
	defer cancel()
	_, frame, err := s.socket.Read(ctx)
	if err != nil {
		return nil, err
	}
	c := &cursor{rest: frame}
	var page *proven
	held := true
	kind := c.u8()
	switch s.kind = kind; kind {
	case kindCertificate:
		s.certificate = c.certificate()
		held = s.certified(s.operator, s.certificate)
	case kindReceipts, kindPage, kindBundleReceipts, kindBundlePage:
		p := s.g.proven(kind, c)
		p.Certificate = s.certificate
		if held = s.proved(s.operator, p); kind == kindPage || kind == kindBundlePage {
			page = p
		} else if held {
			s.claim(p.Entries, true)
		}
	case kindRefusals:
		for range c.count(33) {
			if id, code := c.hash(), codeName(c.u8()); !s.inquiring {
				s.refused(s.door, id, code)
			}
		}
	case kindNever:
		s.require(checkNever, s.operator, s.inquiring, "a statement came unasked")
		s.denied(s.operator, c.statement())
	case kindHead:
		height, size, _, clock := c.u64(), c.u64(), c.u64(), c.u64()
		s.ready = c.u8()&flagReady != 0
		s.heard(s.operator, head{height, size, s.ready, time.Now()}, time.Unix(0, int64(clock)*100))
		s.verdict.count(checkAdvice, 1)
	case kindAdvice:
		s.advised(math.Float32frombits(big.Uint32(c.take(4))))
	case kindAllowance:
		rate := math.Float32frombits(big.Uint32(c.take(4)))
		s.require(checkAdvice, s.operator, rate >= 0 && rate <= math.MaxFloat32, "it allows a rate of %v", rate)
	case kindCutback:
		s.require(checkAdvice, s.operator, s.inquiring, "a cutback came unasked")
		usual, rest := math.Float32frombits(big.Uint32(c.take(4))), math.Float32frombits(big.Uint32(c.take(4)))
		s.require(checkAdvice, s.operator, min(usual, rest) >= 0 && max(usual, rest) <= 1, "it asks for a cutback of %v and %v", usual, rest)
	case kindTally: // its quiet streams submit nothing
		submits := c.u64()
		s.require(checkQuiet, s.operator, s.quiet && submits == 0, "a tally of %d, on a stream that is quiet: %v", submits, s.quiet)
	case kindLate:
		c.take(32 * c.count(32))
		s.require(checkRefusals, s.operator, s.inquiring, "the names of late calls came unasked")
	case kindDoors:
		var urls []string
		for range c.count(4) {
			urls = append(urls, string(c.take(c.count(1))))
		}
		s.listed(urls)
	case kindError:
		return nil, &errorFrame{codeName(c.u8()), string(c.rest)}
	}
	s.afterHead = kind == kindHead || kind == kindAllowance // advice may come with either
	if err := c.finish(); !s.require(checkProofs, s.operator, err == nil, "%v", err) || !held {
		return nil, errors.New("a frame did not verify")
	}
	return page, nil
}

func (g *network) proven(kind byte, c *cursor) *proven {
	switch kind {
	case kindBundleReceipts:
		return c.bundleReceipts()
	case kindBundlePage:
		return g.bundlePage(c)
	}
	return c.proven()
}

// follow gives visit the feed's pages from a position, until it returns false.
func (r *record) follow(ctx context.Context, operator int, from uint64, visit func(*proven) bool) error {
	s, err := r.dial(ctx, door{operator, int(from % doorsEach)}, "")
	if err != nil {
		return err
	}
	defer s.close()
	if err := s.write(ctx, big.AppendUint64([]byte{kindFollow}, from)); err != nil {
		return err
	}
	for last := time.Now(); time.Since(last) < streamSilence; {
		page, err := s.next(ctx)
		if err != nil {
			return err
		}
		if page == nil {
			continue
		}
		count := len(page.Entries)
		whole := page.Entries[0].Position == from && page.Entries[count-1].Position == from+uint64(count-1) && len(page.Transactions) == count
		if !r.require(checkSame, operator, whole, "the page due at %d starts at %d, has a gap or lacks bodies", from, page.Entries[0].Position) {
			return errors.New("a broken page")
		}
		if !visit(page) {
			return nil
		}
		from, last = from+uint64(count), time.Now()
	}
	return fmt.Errorf("no page for %v", streamSilence)
}

// link keeps a stream to one door. What is sent while it is down is lost.
type link struct {
	door
	up    atomic.Bool
	queue chan [][]byte
}

func (l *link) send(frames ...[]byte) {
	if l.up.Load() {
		select {
		case l.queue <- frames:
		default:
		}
	}
}

func (l *link) run(ctx context.Context, r *record) {
	for sleep(ctx, 100*time.Millisecond) {
		s, err := r.dial(ctx, l.door, "")
		if err != nil {
			continue
		}
		s.counted = l.number == 0
		for len(l.queue) > 0 {
			<-l.queue
		}
		open, cancel := context.WithCancel(ctx)
		written := make(chan struct{})
		l.up.Store(true)
		go func() {
			defer close(written)
			rewatches := r.rewatches.Load()
			for err := s.write(open, r.watchFrames()...); err == nil; {
				select {
				case frames := <-l.queue:
					if now := r.rewatches.Load(); now > rewatches {
						rewatches, frames = now, slices.Concat(frames, r.watchFrames())
					}
					err = s.write(open, frames...)
				case <-open.Done():
					return
				}
			}
		}()
		for err == nil {
			_, err = s.next(open)
		}
		if refusal := new(errorFrame); errors.As(err, &refusal) {
			r.require(checkRefusals, l.operator, !isFinal(refusal.code), "a well-formed frame got %v", refusal)
		}
		l.up.Store(false)
		cancel()
		s.close()
		<-written
		s.setAdvice(0)
		if ctx.Err() == nil {
			r.with(func() { r.drops[l.door] = append(r.drops[l.door], time.Now()) })
		}
	}
}

// watchFrames asks for the receipts of all that is pending.
func (r *record) watchFrames() (frames [][]byte) {
	var ids []hash
	r.with(func() {
		for _, tx := range r.sent {
			if tx.valid && tx.receipted.IsZero() && time.Since(tx.at) < time.Minute {
				ids = append(ids, tx.id)
			}
		}
	})
	for part := range slices.Chunk(ids, maxFrameItems) {
		frames = append(frames, watchFrame(part))
	}
	return frames
}

// sleep reports whether ctx outlasted the pause.
func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-time.After(pause):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// await reports whether a condition came true in time.
func await(ctx context.Context, limit, poll time.Duration, condition func() bool) bool {
	for end := time.Now().Add(limit); !condition(); {
		if time.Now().After(end) || !sleep(ctx, poll) {
			return false
		}
	}
	return true
}
