package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

func TestTheFirstCallAfterTheWallClockJumpsGoesByTheOperators(t *testing.T) {
	for name, story := range map[string]struct {
		jump, slept time.Duration
		silent      []int
		wait        time.Duration
	}{
		"it is set forward":           {25 * time.Second, 0, nil, 100 * time.Millisecond},
		"it is set back":              {-25 * time.Second, 0, nil, 100 * time.Millisecond},
		"one operator is silent":      {25 * time.Second, 0, []int{4}, 100 * time.Millisecond},
		"it slept, and lost the line": {time.Hour, time.Hour, []int{0, 1, 2, 3, 4}, 1100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFakeNetwork(t, 5)
			synctest.Test(t, func(t *testing.T) {
				c := f.dialPipes(t, client.Config{}, nil)
				time.Sleep(2 * time.Second)
				for _, operator := range story.silent {
					f.set(conduct{frozen: true}, operator)
				}
				client.JumpWallClock(c, story.jump)
				for _, wait := range []time.Duration{story.wait, 0} {
					began := time.Now()
					tx, err := c.Sign(f.account, 1, nil)
					if err != nil {
						t.Fatal(err)
					}
					life := (tx.Expiry() - protocol.StampOf(time.Now().Add(story.slept))).Duration()
					if (life-10*time.Second).Abs() > 100*time.Millisecond || time.Since(began) > wait {
						t.Errorf("after %v it has %v to live", time.Since(began), life)
					}
				}
			})
		})
	}
}
