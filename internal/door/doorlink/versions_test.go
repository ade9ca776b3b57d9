package doorlink

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/net/mutual"
)

func TestALinkHasTheNewestVersionThatBothEndsSpeak(t *testing.T) {
	core := startCore(t, nil)
	core.config.Versions = mutual.Versions{Oldest: 6, Newest: 7}
	if err := core.SetKey(keyOf(0)); err != nil {
		t.Fatal(err)
	}
	speaking := func(oldest, newest uint8) *testDoor {
		return startDoor(t, core, func(c *DialerConfig) {
			c.URL, c.Versions = fmt.Sprint("http://", newest), mutual.Versions{Oldest: oldest, Newest: newest}
		})
	}
	eventually(t, "an earlier door links", speaking(5, 6).linked)
	eventually(t, "a later door links", speaking(6, 8).linked)
	eventually(t, "a door that is too old says so", speaking(5, 5).downFor("shares no version"))
	if doors := core.Doors(); len(doors) != 2 || doors[0].Version != 6 || doors[1].Version != 7 {
		t.Errorf("the core has %+v", doors)
	}
}

func TestOnlyOptionalMessagesAreSkipped(t *testing.T) {
	want := times{now: 1}
	after := func(k kind, size int) (any, error) {
		b, start := begin(nil, k)
		b = end(append(b, make([]byte, size)...), start)
		got, _, err := decodeOne(genesisOf(t, "test"), want.append(slices.Repeat(b, 2)))
		return got, err
	}
	if got, err := after(mutual.FirstOptional, maxOptional); err != nil || got != want {
		t.Errorf("after optional messages came %v, %v", got, err)
	}
	if _, err := after(mutual.FirstOptional, maxOptional+1); !strings.Contains(fmt.Sprint(err), "the limit is") {
		t.Errorf("a long one gave %v", err)
	}
	if _, err := after(mutual.FirstOptional-1, 0); !strings.Contains(fmt.Sprint(err), "out of place") {
		t.Errorf("one that is not optional gave %v", err)
	}
}

func TestADoorWithNoCoreBacksOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dials := 0
		door := startDoor(t, new(testCore), func(c *DialerConfig) {
			c.Dial = func(context.Context, string, string) (net.Conn, error) { dials++; return nil, errors.New("refused") }
		})
		time.Sleep(100 * maxRedialGap)
		if door.stop(); dials < 100 || dials > 205 {
			t.Errorf("it dialled %d times", dials)
		}
	})
}

// deafConn reads nothing while deaf is locked.
type deafConn struct {
	net.Conn
	deaf *sync.RWMutex
}

func (c deafConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.deaf.RLock()
	defer c.deaf.RUnlock()
	return n, err
}

// A door that cannot hear its core refuses every cancel. The test's door never says so, like one of release 0.6.0.
func TestACoreSeesForItselfThatADoorCannotHearIt(t *testing.T) {
	var deaf sync.RWMutex
	core := startCore(t, nil)
	startDoor(t, core, func(c *DialerConfig) {
		c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return deafConn{conn, &deaf}, err
		}
	})
	line := <-core.lines
	hears := func() bool {
		line.door.Renew(deskapi.Lease{Heard: 1})
		return !line.lapsed.Load()
	}
	eventually(t, "a round trip is measured", func() bool { return hears() && line.delay.Load() > 0 })
	func() {
		deaf.Lock()
		defer deaf.Unlock()
		eventually(t, "its lease counts as lapsed", func() bool { return !hears() })
	}()
	eventually(t, "it counts again", hears)
}
