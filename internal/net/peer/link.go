package peer

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/wait"
)

// reconnectGap is the least time between two connections of a link. It bounds
// the resending that a peer can provoke by reconnecting. Failed dials back off
// from it to maxRedialGap, which is short because operators are few.
const (
	reconnectGap = 50 * time.Millisecond
	maxRedialGap = 250 * time.Millisecond
)

var errReplaced = errors.New("replaced by a newer connection")

// link is the succession of connections for one peer and class.
type link struct {
	mesh   *Mesh
	peer   int
	class  Class
	limits Limits

	// The allowances outlive connections, so reconnecting does not refill them.
	messageAllowance, byteAllowance *rate.Limiter

	session  atomic.Pointer[session]
	accepted chan *session

	rtt                                        atomic.Int64
	bytesIn, bytesOut, messagesIn, messagesOut atomic.Uint64
	connections, overflows                     atomic.Uint64
}

func newLink(m *Mesh, peer int, class Class) *link {
	limits := m.config.Limits[class]
	return &link{
		mesh: m, peer: peer, class: class, limits: limits,
		messageAllowance: rate.NewLimiter(rate.Limit(limits.MessagesPerSecond), 2*limits.MessagesPerSecond),
		byteAllowance:    rate.NewLimiter(rate.Limit(limits.BytesPerSecond), max(2*limits.BytesPerSecond, limits.Message)),
		accepted:         make(chan *session),
	}
}

func (l *link) run(ctx context.Context) {
	for s := l.next(ctx); s != nil; {
		began := time.Now()
		l.log(slog.LevelInfo, "peer connected")
		l.session.Store(s)
		err := s.run(ctx)
		l.session.Store(nil)
		if s = s.successor; s != nil {
			l.log(slog.LevelInfo, "peer disconnected", "cause", err)
			continue // s.run ends at once if ctx has ended
		}
		if !wait.Sleep(ctx, reconnectGap-time.Since(began)) {
			return
		}
		l.log(slog.LevelInfo, "peer disconnected", "cause", err)
		s = l.next(ctx)
	}
}

// leads says that this end has the lower number, and so is the one to dial.
func (l *link) leads() bool { return l.mesh.self < l.peer }

// next waits for an authenticated connection. It returns nil when ctx ends.
func (l *link) next(ctx context.Context) *session {
	dialling, stop := context.WithCancel(ctx)
	defer stop()
	dialled := make(chan *session)
	go func() { dialled <- l.redial(dialling) }()
	select {
	case s := <-dialled:
		return s
	case s := <-l.accepted:
		stop()
		if spare := <-dialled; spare != nil {
			spare.wire.Close()
		}
		return s
	}
}

// redial dials until it is connected, or ctx ends. The end that does not lead
// waits to be called, but not for long, since the peer may have its old address.
func (l *link) redial(ctx context.Context) *session {
	if !l.leads() && !wait.Sleep(ctx, l.mesh.config.DeadAfter) {
		return nil
	}
	warning := rate.Sometimes{Interval: 30 * time.Second}
	began := time.Now()
	for backoff := (wait.Backoff{Least: reconnectGap, Most: maxRedialGap}); ; {
		s, err := l.dial(ctx)
		if err == nil {
			return s
		}
		if !backoff.Sleep(ctx) {
			return nil
		}
		// Operators never start at the same instant, so a brief absence is no news.
		if time.Since(began) > l.mesh.config.DeadAfter {
			warning.Do(func() { l.log(slog.LevelWarn, "peer unreachable", "cause", err) })
		}
	}
}

// adopt hands an accepted connection to the link, and ends the old connection,
// since the peer would not have dialled if that still worked. But both ends may
// dial at once, so the end that leads keeps its old connection instead.
func (l *link) adopt(ctx context.Context, s *session) {
	for ctx.Err() == nil {
		if old := l.session.Load(); old != nil {
			if l.leads() {
				break
			}
			old.fail(errReplaced)
		}
		select {
		case l.accepted <- s:
			return
		case <-time.After(reconnectGap): // the link may have dialled meanwhile
		case <-ctx.Done():
		}
	}
	s.wire.Close()
}

// throttle holds the reader until the peer's allowance covers a frame.
func (l *link) throttle(ctx context.Context, size int) bool {
	now := time.Now()
	delay := max(l.messageAllowance.ReserveN(now, 1).DelayFrom(now), l.byteAllowance.ReserveN(now, size).DelayFrom(now))
	return wait.Sleep(ctx, delay)
}

func (l *link) measure(rtt time.Duration) {
	if last := time.Duration(l.rtt.Load()); last != 0 {
		rtt = last + (rtt-last)/4
	}
	l.rtt.Store(int64(rtt))
}

// log speaks at the given level for the urgent class only, since the classes
// nearly always rise and fall together.
func (l *link) log(level slog.Level, message string, details ...any) {
	if l.class != Urgent {
		level = slog.LevelDebug
	}
	l.mesh.config.Logger.Log(context.Background(), level, message, append([]any{"peer", l.peer, "class", l.class}, details...)...)
}
