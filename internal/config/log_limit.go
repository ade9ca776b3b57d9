package config

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tidewater/protocol"
)

const (
	// A message may be logged logBurst times at once, which is twice for each peer, and then once in logEvery.
	logBurst = 2 * protocol.MaxOperators
	logEvery = 10 * time.Second
	// maxMessages bounds the table, in case a library's messages vary.
	maxMessages = 1024
)

// logLimit keeps a condition that lasts from flooding the log. The next line of a message says how many were left out.
type logLimit struct {
	slog.Handler
	mutex    *sync.Mutex
	messages map[string]*logAllowance
}

type logAllowance struct {
	*rate.Limiter
	skipped int
}

func limitLog(h slog.Handler) slog.Handler {
	return logLimit{h, new(sync.Mutex), map[string]*logAllowance{}}
}

func (l logLimit) Handle(ctx context.Context, record slog.Record) error {
	if record.Level > slog.LevelDebug {
		skipped, allowed := l.allow(record)
		if !allowed {
			return nil
		}
		if skipped > 0 {
			record = record.Clone()
			record.AddAttrs(slog.Int("skipped_lines", skipped))
		}
	}
	return l.Handler.Handle(ctx, record)
}

func (l logLimit) allow(record slog.Record) (skipped int, allowed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a := l.messages[record.Message]
	if a == nil {
		if len(l.messages) >= maxMessages {
			clear(l.messages)
		}
		a = &logAllowance{Limiter: rate.NewLimiter(rate.Every(logEvery), logBurst)}
		l.messages[record.Message] = a
	}
	if !a.Allow() {
		a.skipped++
		return 0, false
	}
	skipped, a.skipped = a.skipped, 0
	return skipped, true
}

func (l logLimit) WithAttrs(attributes []slog.Attr) slog.Handler {
	l.Handler = l.Handler.WithAttrs(attributes)
	return l
}

func (l logLimit) WithGroup(name string) slog.Handler {
	l.Handler = l.Handler.WithGroup(name)
	return l
}
