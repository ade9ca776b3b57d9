package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"

	"tidewater/protocol"
)

// sender writes one stream. It works in turns: all that is due goes out in one
// system call, with at most one page of the feed, so receipts and heartbeats never
// wait behind a long replay.
type sender struct {
	*stream
	err         error
	certificate *protocol.Certificate // the last one sent
	following   bool
	next        uint64        // the next position of the feed
	stuck       time.Duration // how long it has been certified but not held
	beat        *time.Ticker
	period      time.Duration // of beat
	advises     bool          // the client asked for advice
	advice      float32       // the last sent
	scratch     *scratch
	outbox      Outbox // nil outside tests
}

// scratch is lent to a sender for one turn.
type scratch struct {
	frame   []byte
	entries []protocol.Entry
	proof   []protocol.Hash
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (s *sender) run(ctx context.Context) error {
	if s.server.newOutbox != nil {
		s.outbox = s.server.newOutbox()
	}
	s.turn(func() {
		s.send(&protocol.Hello{Version: protocol.Version, Network: s.server.network})
		s.send(s.server.heartbeat())
		s.sendAdvice()
	})
	s.beat, s.period = time.NewTicker(protocol.Heartbeat), protocol.Heartbeat
	defer s.beat.Stop()
	for s.err == nil {
		var page <-chan struct{}
		if s.following {
			page = s.server.await(s.next)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-s.beat.C:
			s.turn(s.sendHeartbeat)
		case <-page:
			if s.server.held(s.next) {
				s.turn(s.sendPage)
			}
		case <-s.box.wake:
			m := s.box.take()
			s.turn(func() { s.deliver(m) })
			if m.farewell != nil {
				_ = s.socket.Close(websocket.StatusPolicyViolation, m.farewell.Code.String())
				return m.farewell
			}
		}
	}
	return s.err
}

func (s *sender) turn(write func()) {
	s.scratch = scratches.Get().(*scratch)
	_ = s.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
	s.conn.Cork()
	write()
	if err := s.conn.Uncork(); s.err == nil {
		s.err = err
	}
	scratches.Put(s.scratch)
	s.scratch = nil
}

func (s *sender) write(frame []byte) {
	if s.outbox != nil {
		s.outbox.Write(frame, s.writeSocket)
	} else {
		s.writeSocket(frame)
	}
}

func (s *sender) writeSocket(frame []byte) {
	if s.err == nil {
		s.err = s.socket.Write(context.Background(), websocket.MessageBinary, frame)
	}
}

func (s *sender) send(frame protocol.Frame) {
	s.scratch.frame = frame.AppendFrame(s.scratch.frame[:0])
	s.write(s.scratch.frame)
}

// certify makes c the stream's certificate.
func (s *sender) certify(c *protocol.Certificate) {
	if s.certificate == nil || s.certificate.Commit != c.Commit {
		s.certificate = c
		s.send(c)
	}
}

func (s *sender) deliver(m mail) {
	if m.follow != nil {
		s.following, s.next = true, m.follow.From
		if s.next < s.server.archive.First() {
			s.sendPage() // which says that it is pruned
		}
	}
	s.sendReceipts(m.positions)
	for _, l := range m.lookups {
		if s.outbox != nil && !s.outbox.Delivers(l.id) {
			continue
		}
		if found, code := s.server.resolve(s.box, l); found != nil {
			s.certify(found.Certificate)
			s.send(&protocol.Receipts{Proven: protocol.Proven{Entries: found.Entries, Proof: found.Proof}})
		} else if code != 0 {
			m.refusals = append(m.refusals, protocol.Refusal{ID: l.id, Code: code})
		}
	}
	for items := range slices.Chunk(m.refusals, protocol.MaxFrameItems) {
		s.send(&protocol.Refusals{Items: items})
	}
	for _, err := range m.errors {
		s.send(err)
	}
	if m.farewell != nil {
		s.send(m.farewell)
	}
}

// sendReceipts sends one proof for each page that holds any of positions.
func (s *sender) sendReceipts(positions []uint64) {
	slices.Sort(positions)
	for positions = slices.Compact(positions); len(positions) > 0 && s.err == nil; {
		page, err := s.server.archive.Around(positions[0])
		if err != nil {
			s.err = err // the client will ask elsewhere for what it lacks
			return
		}
		count, _ := slices.BinarySearch(positions, page.Span.End())
		count = min(count, receiptsPerFrame)
		entries, proved := s.scratch.entries[:0], positions[:0]
		for _, position := range positions[:count] {
			if entry := &page.Entries[position-page.Span.Start()]; s.outbox == nil || s.outbox.Delivers(entry.ID) {
				entries, proved = append(entries, *entry), append(proved, position)
			}
		}
		if positions = positions[count:]; len(proved) == 0 {
			continue
		}
		s.scratch.entries, s.scratch.proof = entries, page.Span.AppendProof(s.scratch.proof[:0], proved)
		s.certify(page.Certificate)
		s.send(&protocol.Receipts{Proven: protocol.Proven{Entries: entries, Proof: s.scratch.proof}})
	}
}

func (s *sender) sendHeartbeat() {
	head := s.server.recentHeartbeat()
	// Whoever opens a crowd of streams cannot slow the heartbeats of a busy client.
	busy := time.Duration(s.frames.Swap(0))*protocol.Heartbeat >= s.period
	head.Slow = !busy && !s.following && s.server.streams.Load() > crowdedStreams
	if s.send(&head); head.Period() != s.period {
		s.period = head.Period()
		s.beat.Reset(s.period)
	}
	if s.sendAdvice(); !s.following || s.next >= head.Size {
		s.stuck = 0
	} else if s.stuck += protocol.Heartbeat; s.stuck > holePatience {
		s.sendPage() // which says why it cannot
	}
}

func (s *sender) sendAdvice() {
	if advice := s.server.advice.Load(); s.advises && advice.Rate != s.advice {
		s.advice = advice.Rate
		s.send(advice)
	}
}

func (s *sender) sendPage() {
	s.stuck = 0
	page := s.server.page(s.next)
	if page.err != nil {
		s.following = false
		s.send(s.server.readFailure(s.server.backend.State(), page.err))
		return
	}
	s.certify(page.certificate)
	s.write(page.frame)
	s.next = page.end
}
