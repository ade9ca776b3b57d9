package client

import (
	"testing"
	"time"

	"tidewater/protocol"
)

func TestANodeIsJudgedByTheHeartbeatThatItAnnounced(t *testing.T) {
	heard := time.Unix(100, 0)
	for _, c := range []struct {
		slow    bool
		after   time.Duration
		healthy bool
	}{{false, 300 * time.Millisecond, true}, {false, time.Second, false}, {true, time.Second, true}, {true, 2 * time.Second, false}} {
		h := health{up: true, heard: heard, head: protocol.Head{Time: protocol.StampOf(heard), Ready: true, Slow: c.slow}}
		if now := heard.Add(c.after); h.healthy(now, view{time: protocol.StampOf(now)}) != c.healthy {
			t.Errorf("%+v is not so", c)
		}
	}
}
