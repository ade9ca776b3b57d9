package recency

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
)

func TestAReaderWhoseNodesSignTooFewClocksHasThemPassTheNonceOn(t *testing.T) {
	for name, c := range map[string]struct{ own, hops []int }{
		"operators":    {own: []int{0, 1, 2, 3, 4}, hops: []int{0}},
		"one operator": {own: []int{0}, hops: []int{0, protocol.MaxClockHops}},
		"followers":    {hops: []int{0, protocol.MaxClockHops}},
	} {
		v := newVenue(t)
		var asked []int
		var source Source = func(_ context.Context, nonce protocol.Hash, hops int) ([]protocol.SignedClock, error) {
			switch asked = append(asked, hops); {
			case hops > 0:
				return v.sign(nonce, v.time(), 0, 1, 2, 3, 4), nil
			case len(c.own) == 0:
				return nil, errors.New("a follower signs no clock")
			}
			return v.sign(nonce, v.time(), c.own...), nil
		}
		clock := New(Config{Genesis: v.genesis, Nodes: Nodes{Sources: func() []Source { return []Source{source} }},
			Limit: time.Hour, Stopwatch: v.at, Certified: v.time, Logger: slog.New(slog.DiscardHandler)})
		clock.Check(t.Context())
		if _, known := clock.Now(); !known || !slices.Equal(asked, c.hops) {
			t.Errorf("with %s, known is %v after asking with hops %v", name, known, asked)
		}
	}
}
