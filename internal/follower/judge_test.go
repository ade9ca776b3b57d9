package follower

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func posted(tx protocol.Tx) string { return fmt.Sprintf(`{"transaction": "%x"}`, []byte(tx)) }

func TestAWokenFollowerDeniesNothing(t *testing.T) {
	network := doortest.Start(t, nil)
	var slept atomic.Int64
	began := time.Now()
	f := start(t, Config{Genesis: network.Genesis, Now: func() time.Duration { return time.Since(began) + time.Duration(slept.Load()) }})
	doortest.Eventually(t, "the follower is ready", func() bool {
		network.Seal()
		return f.call(t, http.MethodGet, "/health/ready", "") == 0
	})
	// Whatever it hears now is from before its sleep.
	slept.Store(int64(time.Hour))
	for _, path := range []string{"/v1/positions/0", "/health/ready", "/v1/committees/1"} {
		if code := f.call(t, http.MethodGet, path, ""); code != protocol.CodeBehind {
			t.Errorf("%s is %v", path, code)
		}
	}
}

func TestItGoesByTheOperatorsClock(t *testing.T) {
	for _, offset := range []protocol.Stamp{-3600 * protocol.Second, 3600 * protocol.Second} {
		network := doortest.Start(t, nil)
		network.SetState(desk.State{Clock: offset})
		network.KeepSealing()
		for _, back := range network.Desks {
			back.SetDoors(nil) // which tells the doors the time
		}
		f := start(t, Config{Genesis: network.Genesis, Upstreams: []string{network.URL()}})
		f.awaitReady(t)
		if code := f.settled(t, http.MethodPost, "/v1/transactions", posted(network.Sign(1, 8))); code != 0 {
			t.Errorf("with the operators' clocks %v ahead: %v", offset.Duration(), code)
		}
	}
}

// Watches lapse by the time in a node's Heads.
func TestItsFinalTimeMovesOnAnIdleFeed(t *testing.T) {
	network := doortest.Start(t, nil)
	seal(network, 1)
	traded := network.State().Clock
	network.KeepSealing()
	f := start(t, Config{Genesis: network.Genesis})
	doortest.Eventually(t, "its final time is past the last trade", func() bool { return f.client.Status()[0].Head.Time > traded })
}

func TestItLearnsOfAHandoverOnAnIdleFeed(t *testing.T) {
	network := doortest.Start(t, nil)
	f := start(t, Config{Genesis: network.Genesis.Keeping(nil)})
	f.expectFeed(t, 0, seal(network, 1))
	network.Rotate()
	doortest.Eventually(t, "it has the handover", func() bool { return f.call(t, http.MethodGet, "/v1/committees/1", "") == 0 })
}

func TestAnUpstreamThatWithholdsTheFeedMakesItDenyNothing(t *testing.T) {
	network := doortest.Start(t, nil)
	network.Settle()
	f := start(t, Config{Genesis: network.Genesis, Upstreams: []string{network.URL()}})
	doortest.Eventually(t, "the follower has a position, and is ready", func() bool {
		seal(network, 1)
		return f.call(t, http.MethodGet, "/v1/positions/0", "") == 0 && f.call(t, http.MethodGet, "/health/ready", "") == 0
	})
	doortest.Eventually(t, "it stops believing the Heads", func() bool {
		network.SetState(desk.State{Final: protocol.StampOf(time.Now())})
		return f.call(t, http.MethodGet, "/v1/positions/1000000", "") == protocol.CodeBehind
	})
}

func TestAnUpstreamThatGivesNoCertificateMakesItDenyNothing(t *testing.T) {
	network := doortest.Start(t, nil)
	f := start(t, Config{Genesis: network.Genesis, Upstreams: []string{network.URL()}})
	doortest.Eventually(t, "it does not believe the Heads", func() bool {
		network.SetState(desk.State{Final: protocol.StampOf(time.Now())})
		return f.lacksCertificates(t)
	})
}

func (r *running) lacksCertificates(t *testing.T) bool {
	var status struct{ Reason string }
	r.ask(t, http.MethodGet, "/v1/status", "", &status)
	return strings.Contains(status.Reason, noCertificate)
}

// After a pause, questions that have waited are answered before the judge runs.
func TestAFreshClaimLapsesWithTheCertificateThatBacksIt(t *testing.T) {
	v := verdict{met: &claim{asOf: time.Minute}, backedUntil: time.Minute + time.Second, doubt: noCertificate}
	for after, want := range map[time.Duration]string{time.Second: "", 2 * time.Second: noCertificate} {
		if got := v.state(time.Minute + after).Behind; got != want {
			t.Errorf("%v later, it is behind by %q", after, got)
		}
	}
}
