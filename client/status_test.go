package client_test

import (
	"testing"
	"time"

	"tidewater/client"
)

func TestStatusKeepsTheRoundTripCurrent(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.simulate(t, map[int]route{0: {perByte: time.Millisecond}}, func(t *testing.T, c *client.Client) {
		var trips []time.Duration
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			c.Status()
			trips = append(trips, client.LastTrip(c, 0))
		}
		// The handshake has more bytes than a pong, so it took longer.
		if first, last := trips[10], trips[len(trips)-1]; last >= first {
			t.Fatalf("it went by %v at first, and by %v after 10 s", first, last)
		}
	})
}
