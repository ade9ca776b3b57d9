package client

import (
	"testing"
	"time"

	"tidewater/protocol"
)

func TestAReceiptForALaterFlightCutsTheBlindWaitShort(t *testing.T) {
	draft := protocol.Genesis{Name: "fake"}
	for i := range 5 {
		draft.Operators = append(draft.Operators, protocol.Operator{Name: string(rune('a' + i)), Key: protocol.KeyFromSeed([32]byte{byte(i)}).Public()})
	}
	genesis, err := protocol.NewGenesis(draft)
	if err != nil {
		t.Fatal(err)
	}
	sent := time.Unix(100, 0)
	for _, c := range []struct {
		answered, after time.Duration // since the flight was sent
		asks            bool
	}{{time.Millisecond, doubtBackoff, true}, {-time.Millisecond, doubtBackoff, false}, {-time.Millisecond, blindWait, true}} {
		source := &link{health: health{up: true, answered: sent.Add(c.answered)}}
		other := &link{number: 1, health: health{up: true}}
		f := &flight{sent: sent}
		f.watchAt(source, sent)
		client := &Client{genesis: genesis, source: source}
		// In the empty view, the heartbeats show no receipt to be due.
		if client.chase(f, []*link{source, other}, view{}, sent.Add(c.after)); (f.watcher == other) != c.asks {
			t.Errorf("%+v is not so", c)
		}
	}
}
