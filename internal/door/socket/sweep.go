package socket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/net/budget"
	"tidewater/internal/wait"
)

// quota bounds the bytes that all streams hold for one purpose.
type quota struct {
	limit     int64
	total     atomic.Int64
	overdrawn chan<- struct{}
	process   *atomic.Int64 // unless nil, the total of all servers
}

// charge sets what one stream holds. Calls for one stream must not overlap.
func (b *quota) charge(held *atomic.Int64, bytes int) {
	change := int64(bytes) - held.Load()
	if change == 0 {
		return
	}
	if held.Store(int64(bytes)); b.process != nil {
		b.process.Add(change)
	}
	if b.total.Add(change) > b.limit && change > 0 {
		wait.Wake(b.overdrawn)
	}
}

var (
	errSlowMessage    = fmt.Errorf("%w, and has taken too long", ErrUnfinished)
	errManyUnfinished = fmt.Errorf("%w, and the server holds too many such bytes", ErrUnfinished)
	errManyUnread     = errors.New("the stream is paused, and the kernel holds too much for such streams")
)

// sweep keeps every stream's deadlines, and the quotas. Looking at each stream
// once a second costs less than giving it timers.
func (s *Server) sweep(ctx context.Context) {
	ticker := time.NewTicker(s.patience.sweep)
	defer ticker.Stop()
	var streams []*Conn
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-s.overdrawn:
		}
		streams = s.table.listStreams(streams[:0])
		now := time.Since(epoch)
		for _, c := range streams {
			c.inspect(now)
		}
		s.relieve(&s.backlog, streams, func(c *Conn) int64 { return c.backlogHeld.Load() }, func(c *Conn) { c.end(errBacklog) })
		s.relieve(&s.unfinished, streams, func(c *Conn) int64 { return c.unfinishedHeld.Load() }, func(c *Conn) { c.interrupt(errManyUnfinished) })
		s.relieveKernel(streams)
		clear(streams)
	}
}

// relieveKernel resets paused streams whose windows hold too much, since peers' sockets share that memory.
func (s *Server) relieveKernel(streams []*Conn) {
	unread := quota{limit: int64(s.config.MaxUnreadTotal)}
	for _, c := range streams {
		if c.unread = 0; c.paused.Load() {
			c.unread = int64(c.wire.unread())
			unread.total.Add(c.unread)
		}
	}
	s.relieve(&unread, streams, func(c *Conn) int64 { return c.unread }, func(c *Conn) { c.end(errManyUnread) })
}

func (c *Conn) inspect(now time.Duration) {
	switch {
	case c.writeDue.passed(now):
		if !c.closing.Load() {
			c.server.overdue.Add(1)
		}
		c.end(errBacklog)
	case !c.paused.Load() && c.messageDue.passed(now) && !c.closing.Load():
		c.server.overdue.Add(1)
		c.interrupt(errSlowMessage)
	case c.unseen.Load() > unseenBytes:
		// The kernel takes half a megabyte from a stream before there is any backlog.
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.inKernel = c.wire.unsent(); c.inKernel <= unseenBytes {
			c.unseen.Store(int64(c.inKernel))
			c.inKernel = 0
		}
		c.chargeBacklog()
	}
}

func (c *Conn) interrupt(cause error) {
	c.loop.mu.Lock()
	defer c.loop.mu.Unlock()
	c.refuse(PolicyViolation, cause)
}

// relieve closes streams if b is overdrawn, until an eighth of it is free. Each is
// the heaviest stream of the heaviest source, so that many small hoards from one
// address do not cost an honest reader its stream.
func (s *Server) relieve(b *quota, streams []*Conn, held func(*Conn) int64, shed func(*Conn)) {
	if b.total.Load() <= b.limit {
		return
	}
	type holder struct {
		*Conn
		bytes int64
		rank  int64 // what its source holds once the heavier streams there are gone
	}
	var holders []holder
	var total int64
	for _, c := range streams {
		if bytes := held(c); bytes > 0 && !c.ended.Load() {
			holders, total = append(holders, holder{Conn: c, bytes: bytes}), total+bytes
		}
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(a.bytes, b.bytes) })
	bySource := map[netip.Addr]int64{}
	for i, h := range holders {
		source := budget.Source(h.address)
		bySource[source] += h.bytes
		holders[i].rank = bySource[source]
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(b.rank, a.rank) })
	for _, h := range holders {
		if total <= b.limit-b.limit/8 {
			return
		}
		total -= h.bytes
		s.shed.Add(1)
		shed(h.Conn)
	}
}
