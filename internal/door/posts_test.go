package door_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func stopStopwatch(c *door.Config, _ *desk.Config) { c.Now = func() time.Duration { return 0 } }

func takingBundles(t *testing.T, configure func(*door.Config, *desk.Config)) *sequencer {
	network := doortest.Start(t, configure)
	network.Desks[0].SetDoors(nil) // which tells the door
	network.KeepSealing()
	return network
}

func longPost(network *sequencer, nonce uint64) string {
	bundle := network.SignBundle(nonce, protocol.MaxBundleCalls, network.State().Clock+20*protocol.Second, protocol.ID{})
	return fmt.Sprintf(`{"bundle": "%x"}`, []byte(bundle))
}

// postBundle returns the code of the answer's error.
func postBundle(t *testing.T, network *sequencer, body string) protocol.Code {
	var answer struct{ Error struct{ Code protocol.Code } }
	do(t, http.MethodPost, network.URL()+"/v1/bundles", body, &answer)
	return answer.Error.Code
}

func TestPostsThatHaveHungUpAreBounded(t *testing.T) {
	const places = 64
	network := doortest.Start(t, func(c *door.Config, _ *desk.Config) { c.Memory = places << 20 })
	body, statuses := bodyOf(network.Sign(1, 8)), make(chan string, 2*places)
	for range cap(statuses) {
		answer := postAndShut(t, network, body, 0)
		go func() {
			status, _ := answer.ReadString('\n')
			statuses <- status
		}()
	}
	for _, want := range []string{" 504 ", " 200 "} {
		for range places {
			if status := <-statuses; !strings.Contains(status, want) {
				t.Fatalf("a caller got %q, not%s", status, want)
			}
		}
		doortest.Eventually(t, "it is admitted", func() bool { return want == " 200 " || len(network.Pending()) > 0 })
		network.Seal()
	}
}

func TestAnAddressPaysForTheBundlesThatItPostsAgain(t *testing.T) {
	network := takingBundles(t, stopStopwatch) // so that no meter refills, however slowly this posts
	body := longPost(network, 1)
	for left := 10 * runtime.GOMAXPROCS(0); postBundle(t, network, body[:len(body)-4]+`"}`) != protocol.CodeLimit; left-- {
		if left == 0 {
			t.Fatal("no repeat is refused")
		}
	}
	if status, _ := do(t, http.MethodPost, network.URL()+"/v1/bundles", longPost(network, 2), nil); status != http.StatusOK {
		t.Errorf("a new bundle from that address got status %d", status)
	}
	get(t, network.URL()+"/v1/status", new(any))
}

func TestASlowReaderOfReceiptsKeepsLittleMemory(t *testing.T) {
	const readers = 16
	network := takingBundles(t, nil)
	body := longPost(network, 1)
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	begin := func() bool {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(network.URL(), "http://"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		_ = conn.(*net.TCPConn).SetReadBuffer(4 << 10)
		fmt.Fprintf(conn, "POST /v1/bundles HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		status, _ := bufio.NewReader(conn).ReadString('\n')
		time.Sleep(50 * time.Millisecond) // repeats have a rate
		return strings.Contains(status, " 200 ")
	}
	doortest.Eventually(t, "the bundle is ordered", begin)
	before := live()
	for range readers {
		doortest.Eventually(t, "an answer begins", begin)
	}
	if each := (live() - before) / readers; each > 512<<10 {
		t.Errorf("each reader keeps %d bytes", each)
	}
}

func TestAnAddressPaysForLongBodiesBeforeTheyAreParsed(t *testing.T) {
	network := doortest.Start(t, stopStopwatch)
	body := "!" + strings.Repeat("0", 2*protocol.MaxBundleSize)
	for left := 100 * runtime.GOMAXPROCS(0); postBundle(t, network, body) != protocol.CodeLimit; left-- {
		if left == 0 {
			t.Fatal("none is refused")
		}
	}
	if code := postBundle(t, network, "!"); code != protocol.CodeMalformed {
		t.Errorf("a short body from that address got %v", code)
	}
}
